"""Replay of one run directory, whichever runtime recorded it."""

from collections.abc import Callable
from pathlib import Path

from gact.errors import EvidenceError, VersionError
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.manifest import (
    Manifest,
    ReplayResult,
    Versions,
    get_versions,
    read_manifest,
    read_replay_result,
    write_replay_result,
)
from gact.evidence.source import describe_recorded_command
from gact.system import suppress_read_only


def replay_run(
    run_directory: Path,
    report_progress: Callable[[float], None] | None = None,
    includes_trials: bool = True,
) -> ReplayResult:
    """Verify the evidence, re-execute the run, and store the result in `run_directory`.

    Changed evidence is returned as a difference, and not stored. A stored difference is final,
    because one identical re-execution does not show that the run is deterministic.

    Raise VersionError, and store nothing, if the re-execution differs under other versions than
    the recorded ones: such a difference says nothing about the run. Likewise raise EvidenceError
    if a live node's key has changed.
    """
    manifest = read_manifest(run_directory)
    digest = manifest.trace.digest
    if mismatches := list_run_mismatches(run_directory):
        return ReplayResult(trace_digest=digest, checked_count=0, difference=mismatches[0])
    previous = read_replay_result(run_directory)
    if (
        previous
        and previous.trace_digest == digest
        and previous.checked_count
        and previous.difference
    ):
        return previous
    if manifest.runtime == "live":
        _require_matching_keys(run_directory)
    try:
        arguments = run_directory, manifest, report_progress, includes_trials
        checked_count, difference = _execute_run(*arguments)
    except Exception as error:
        _require_versions(run_directory, manifest.versions, repr(error))
        raise
    if difference is not None:
        _require_versions(run_directory, manifest.versions, difference)
    result = ReplayResult(trace_digest=digest, checked_count=checked_count, difference=difference)
    with suppress_read_only(run_directory):
        write_replay_result(run_directory, result)
    return result


def _require_matching_keys(run_directory: Path) -> None:
    """Only their owner can read the private keys, so the manifest has no digests of them."""
    from gact.runtime.launcher.provisioning import CLUSTER_DIRECTORY
    from gact.transport.membership import ClusterDirectory, get_key_path

    cluster = ClusterDirectory(run_directory / CLUSTER_DIRECTORY)
    for node, expected in enumerate(cluster.membership.public_keys[: cluster.config.node_count]):
        if cluster.load_private_keys(node).derive_public_keys() != expected:
            path = get_key_path(cluster.path, node)
            raise EvidenceError(f"evidence mismatch: {path} is not the key of node {node}")


def _execute_run(
    run_directory: Path,
    manifest: Manifest,
    report_progress: Callable[[float], None] | None,
    includes_trials: bool,
) -> tuple[int, str | None]:
    if manifest.runtime == "sim":
        from gact.runtime.sim.replay import replay_sim

        result = replay_sim(run_directory, report_progress, includes_trials)
        return result.checked_count, result.difference
    from gact.runtime.replay.workers import replay_live

    return replay_live(run_directory, manifest.spec.cluster.node_count, report_progress)


def _require_versions(run_directory: Path, recorded: Versions, difference: str) -> None:
    installed = _list_versions(get_versions())
    changes = [
        f"{name} {version} (installed: {installed.get(name, 'none')})"
        for name, version in _list_versions(recorded).items()
        if installed.get(name) != version
    ]
    if changes:
        raise VersionError(
            f"{run_directory}: replay needs {', '.join(changes)}. "
            f"The first difference under the installed versions: {difference}\n"
            + describe_recorded_command("replay", run_directory.parent, recorded)
        )


def _list_versions(versions: Versions) -> dict[str, str]:
    source_version = f"{versions.gact}+{versions.code_digest[:12]}"
    return {"gact": source_version, "Python": versions.python, **versions.dependencies}
