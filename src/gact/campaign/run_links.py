"""Links each experiment to its shared runs and advisor, and deletes unused replicate runs."""

import os
import re
import shutil
from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from pathlib import Path
from uuid import uuid4

from msgspec.structs import replace

from gact.advisors.hosting.copies import COPIES_DIRECTORY, get_copy_root, rebase_copy
from gact.campaign.layout import (
    CONTROLS_DIRECTORY,
    DAMAGED_INFIX,
    EXPERIMENTS_DIRECTORY,
    REPLICATE_NAME,
)
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.run_summaries import find_stored_summary
from gact.durable_files import sync_path, write_durably
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    MANIFEST_FILE,
    REPLICATES_DIRECTORY,
    SPEC_FILE,
    VERDICT_FILE,
    get_pair_paths,
)
from gact.experiment.integrity import describe_exchanged_run
from gact.experiment.trials import delete_checkpoints
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import format_experiment


def link_runs(directory: Path, root_directory: Path, targets: Mapping[str, str]) -> None:
    for name, target in targets.items():
        if not os.path.lexists(link := directory / name):
            link.parent.mkdir(exist_ok=True)
            link.symlink_to(os.path.relpath(root_directory / target, link.parent))
            sync_path(link.parent)


def follow_link(path: Path) -> Path:
    """Unlike `resolve`, keep a campaign's own directories, which may link to another disk."""
    return Path(os.path.normpath(path.parent / path.readlink() if path.is_symlink() else path))


def list_deleted_runs(root_directory: Path) -> set[str]:
    """Return the relative paths of the missing runs that an experiment with a verdict links."""
    return {
        os.path.relpath(follow_link(link), root_directory)
        for path in root_directory.glob(f"{EXPERIMENTS_DIRECTORY}/*/{VERDICT_FILE}")
        for link in (
            path.with_name(CONTROL_DIRECTORY),
            *path.parent.glob(f"{REPLICATES_DIRECTORY}/*"),
        )
        if link.is_symlink() and not link.exists()
    }


def list_linked_replicates(root_directory: Path) -> set[str]:
    """Return the relative paths of the replicate runs that any experiment links."""
    links = root_directory.glob(f"{EXPERIMENTS_DIRECTORY}/*/{REPLICATES_DIRECTORY}/*")
    return {os.path.relpath(follow_link(link), root_directory) for link in links}


def list_replicate_owners(root_directory: Path) -> set[str]:
    """Return the ids of the experiments and controls that have a replicate run."""
    paths = root_directory.glob(f"{REPLICATES_DIRECTORY}/*")
    return {name["owner"] for path in paths if (name := REPLICATE_NAME.fullmatch(path.name))}


def list_replicate_runs(root_directory: Path, owners: Container[str]) -> list[Path]:
    """`owners` are ids of experiments and controls."""
    paths = root_directory.glob(f"{REPLICATES_DIRECTORY}/*")
    return [
        x for x in paths if (name := REPLICATE_NAME.fullmatch(x.name)) and name["owner"] in owners
    ]


def store_spec_file(directory: Path, root_directory: Path, spec: ExperimentSpec) -> None:
    """Write `experiment.toml`, unless it is intact.

    It names the advisor's copy through a link in `directory`, so that `cp -rL` includes the copy.
    """
    text = format_experiment(replace(spec, advisor=rebase_copy(spec.advisor, directory)), directory)
    path = directory / SPEC_FILE
    if (stored := path.read_bytes() if path.exists() else b"") != text.encode():
        if stored:  # a user may have edited it
            write_durably(path.with_name(SPEC_FILE + DAMAGED_INFIX + uuid4().hex[:8]), stored)
        write_durably(path, text.encode())
    if copy_root := get_copy_root(spec.advisor):
        name = f"{COPIES_DIRECTORY}/{copy_root.name}"
        link_runs(directory, root_directory, {name: name})


class SharedRuns:
    """Verdicts decide which runs are in use, because a copy of a campaign may lack its links."""

    def __init__(self, directory: Path, outcomes: Sequence[ExperimentOutcome]) -> None:
        self._directory, self._outcomes = directory, outcomes
        self._names = defaultdict[str, list[re.Match[str]]](list)  # by experiment or control id
        for path in directory.glob(f"{REPLICATES_DIRECTORY}/*/{MANIFEST_FILE}"):
            if name := REPLICATE_NAME.fullmatch(path.parent.name):
                self._names[name["owner"]].append(name)

    def restore_links(self) -> None:
        for outcome in self._outcomes:
            digests = outcome.verdict.evidence_digests if outcome.verdict else {}
            targets: dict[str, str] = {}
            for link, path in self._list_used_runs(outcome):
                if describe_exchanged_run(self._directory / path, link, digests[link]):
                    continue
                # Several campaigns may have a run for one link behind a linked `replicates/`.
                if link not in targets or (
                    (summary := find_stored_summary(self._directory / path))
                    and summary.evidence_digest == digests[link]
                ):
                    targets[link] = path
            for link in targets:  # an extension may have ended between its links and its verdict
                run = outcome.directory / link
                is_pair = link != CONTROL_DIRECTORY and run.is_symlink()
                if is_pair and describe_exchanged_run(run, link, digests[link]):
                    run.unlink()
            link_runs(outcome.directory, self._directory, targets)

    def delete_unused_pairs(self) -> None:
        """Idle cores ran them in case a verdict needed them."""
        parent = self._directory / REPLICATES_DIRECTORY
        # Behind a link, another campaign with equal ids may use the runs.
        if parent.is_symlink() or any(x.status in ("failed", "pending") for x in self._outcomes):
            return
        paths = [path for item in self._outcomes for _, path in self._list_used_runs(item)]
        used = {Path(path).name for path in (*paths, *list_linked_replicates(self._directory))}
        experiments = (outcome.experiment for outcome in self._outcomes)
        for owner in {owner for item in experiments for owner in (item.id, item.control_id)}:
            for name in self._names[owner]:
                if name.string not in used:
                    shutil.rmtree(parent / name.string, ignore_errors=True)

    def delete_unused_checkpoints(self) -> None:
        """Only an experiment that a resumption continues has a use for them."""
        runs_by_need = defaultdict[bool, set[Path]](set)
        for outcome in self._outcomes:
            experiment, runs = outcome.experiment, runs_by_need[outcome.status == "pending"]
            runs.add(outcome.directory / ADVISED_DIRECTORY)
            runs.add(self._directory / CONTROLS_DIRECTORY / experiment.control_id)
            names = *self._names[experiment.id], *self._names[experiment.control_id]
            runs.update(self._directory / REPLICATES_DIRECTORY / name.string for name in names)
        delete_checkpoints(runs_by_need[False] - runs_by_need[True])

    def _list_used_runs(self, outcome: ExperimentOutcome) -> list[tuple[str, str]]:
        """Return the path of each link in the experiment, and of its run in the campaign."""
        experiment, verdict = outcome.experiment, outcome.verdict
        if verdict is None or verdict.control is None:
            return []
        runs = [(CONTROL_DIRECTORY, f"{CONTROLS_DIRECTORY}/{experiment.control_id}")]
        candidates = defaultdict[str, list[str]](list)
        for arm_index, owner in enumerate((experiment.id, experiment.control_id)):
            for name in self._names[owner]:
                link = get_pair_paths(int(name["index"]))[arm_index]
                if link in verdict.evidence_digests:
                    candidates[link].append(f"{REPLICATES_DIRECTORY}/{name.string}")
        # Other requests have runs with the same index. If none is the verdict's, all are kept.
        for link, paths in candidates.items():
            digest = verdict.evidence_digests[link]
            own = [
                x for x in paths if not describe_exchanged_run(self._directory / x, link, digest)
            ]
            runs += [(link, path) for path in own or paths]
        return runs
