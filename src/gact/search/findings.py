"""Judges small experiments by the ordinary verdict, and explains their harm."""

import shutil
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from gact.durable_files import write_durably
from gact.errors import GactError
from gact.experiment.identity import compute_input_digest
from gact.experiment.runner import run_experiment
from gact.explain.results import read_explanation
from gact.explain.runner import explain_harm
from gact.runtime.workers.pool import open_workers
from gact.search.results import FINDINGS_DIRECTORY, SHRUNK_FILE, Finding, SeedVerdict
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import format_experiment
from gact.verdict.experiment import read_verdict
from gact.verdict.results import DIMENSIONS, Harm, Verdict

_STATUS_ORDER = ("harmed", "baseline_defect", "inconclusive", "unharmed", "not_checked")


class Suspect(NamedTuple):
    trial_index: int
    spec: ExperimentSpec
    seeds: list[int]  # of its verdicts
    metric: str  # in which its trials show most harm
    description: list[str]
    has_violation: bool = False  # in its trials


def judge_suspects(
    suspects: Sequence[Suspect], directory: Path, worker_count: int
) -> list[Finding]:
    """Stored verdicts and explanations in `directory` are reused."""
    paths = [f"{FINDINGS_DIRECTORY}/{compute_input_digest(x.spec, 'sim')[:16]}" for x in suspects]
    tasks = [
        (suspect._replace(spec=replace(suspect.spec, seed=seed)), f"{path}/seed-{seed}")
        for suspect, path in zip(suspects, paths, strict=True)
        for seed in suspect.seeds
    ]
    for suspect, path in zip(suspects, paths, strict=True):
        (directory / path).mkdir(parents=True, exist_ok=True)
        text = format_experiment(suspect.spec, directory / path)
        write_durably(directory / path / SHRUNK_FILE, text.encode())
    with open_workers(min(worker_count, len(tasks))) as map_function:
        verdicts = iter(list(map_function(partial(_judge_suspect, directory), tasks)))
    return [
        Finding(
            file=f"{path}/{SHRUNK_FILE}",
            trial_index=suspect.trial_index,
            description=suspect.description,
            verdicts=[next(verdicts) for _ in suspect.seeds],
        )
        for suspect, path in zip(suspects, paths, strict=True)
    ]


def limit_verdict_trials(spec: ExperimentSpec, has_violation: bool) -> ExperimentSpec:
    """Return the experiment of a first verdict, which costs a fraction of the ordinary one.

    A failed promise needs no further trial. Forks serve a loss that only some leader orders have,
    and a few replicate pairs confirm one that most seeds have.
    """
    if has_violation:
        return replace(spec, verdict=replace(spec.verdict, max_replicate_count=0))
    return replace(spec, simulator=replace(spec.simulator, forks=()))


def describe_failed_promise(verdict: Verdict) -> str:
    """Describe one that fails under advice only. Some, such as `fallback`, have no dimension."""
    for name, result in verdict.promises.items():
        if result.status == "fail" != verdict.control_promises[name].status:
            violation = next(iter(result.violations), result.note)
            return f"{name} fails in the advised run only: {violation}"
    return ""


def _judge_suspect(root: Path, task: tuple[Suspect, str]) -> SeedVerdict:
    suspect, path = task
    limited = limit_verdict_trials(suspect.spec, suspect.has_violation)
    result = _judge_experiment(root, limited, f"{path}-without-forks", suspect.metric)
    if result.status == "harmed":
        return result
    return _judge_experiment(root, suspect.spec, path, suspect.metric)


def _judge_experiment(root: Path, spec: ExperimentSpec, path: str, metric: str) -> SeedVerdict:
    directory = root / path
    verdict = _read_finished_verdict(directory) or run_experiment(spec, directory, "sim")
    status = min((getattr(verdict, name) for name in DIMENSIONS), key=_STATUS_ORDER.index)
    result = SeedVerdict(spec.seed, path, status, verdict.list_failed_promises())
    if status != "harmed" or not verdict.harms:
        harm_text = describe_failed_promise(verdict)
        return replace(result, status="harmed", harm=harm_text) if harm_text else result

    def rank_harm(harm: Harm) -> tuple[bool, ...]:
        return harm.metric in verdict.promises, harm.is_confirmed, harm.metric == metric

    harm = max(verdict.harms, key=rank_harm)
    explanation = read_explanation(directory, verdict) or explain_harm(directory, harm)
    mechanism = explanation.mechanism.description if explanation.mechanism else ()
    return replace(result, harm=harm.description, explanation=[explanation.summary, *mechanism])


def _read_finished_verdict(directory: Path) -> Verdict | None:
    """An unfinished or damaged experiment is deleted."""
    with suppress(GactError):
        return read_verdict(directory)
    shutil.rmtree(directory, ignore_errors=True)
    return None
