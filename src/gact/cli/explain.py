"""`gact explain`."""

import os
import sys
from collections.abc import Iterator
from contextlib import redirect_stdout
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gact.campaign.layout import EXPERIMENTS_DIRECTORY, is_campaign_directory
from gact.cli.options import RayOption, ResultsArgument, WorkersOption, reject_search
from gact.errors import InputError, RunError
from gact.report.formatting import escape_controls, format_bound, format_number

if TYPE_CHECKING:
    from gact.explain.results import Explanation
    from gact.verdict.results import Verdict


def explain_experiment(
    directory: ResultsArgument,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
    metric: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Explain this metric or promise, harmed or not."),
    ] = None,
    max_arm_count: Annotated[
        int | None,
        typer.Option(
            "--max-cost", min=1, metavar="N", help="Simulate at most N times the run. Default: 15."
        ),
    ] = None,
    count: Annotated[
        int | None,
        typer.Option(min=1, metavar="N", help="Of a campaign's worst cases. Default: all."),
    ] = None,
    worker_count: WorkersOption = None,
    ray_address: RayOption = None,
) -> None:
    """Find which hints caused the worst harm.

    It runs counterfactual simulations and writes explanation.json, which the report shows.
    For a campaign, it explains each worst case.
    """
    import msgspec

    from gact.cli.progress import show_progress
    from gact.evidence.layout import ADVISED_DIRECTORY
    from gact.evidence.manifest import read_manifest
    from gact.explain.runner import DEFAULT_MAX_ARM_COUNT, explain_harm
    from gact.explain.subjects import choose_subject
    from gact.report.ranking import rank_harms
    from gact.verdict.experiment import read_verdict

    reject_search(directory)
    arm_count = max_arm_count or DEFAULT_MAX_ARM_COUNT
    if is_campaign_directory(directory):
        if metric is not None:
            raise InputError(
                f"--metric {metric}: {directory} is a campaign; expected one experiment, "
                f"{directory / EXPERIMENTS_DIRECTORY}/ID"
            )
        _explain_campaign(directory, as_json, arm_count, count, worker_count, ray_address)
        return
    if count or worker_count or ray_address:
        raise InputError(
            f"{directory} is one experiment, whose trials depend on each other; expected a "
            "campaign with --count, --workers or --ray"
        )
    verdict = read_verdict(directory)
    spec = read_manifest(directory / ADVISED_DIRECTORY).spec
    harm = choose_subject(directory, spec, verdict, rank_harms(verdict, spec), metric)
    with show_progress("explaining") as display:
        explanation = explain_harm(directory, harm, arm_count, display)
    if as_json:
        print(msgspec.json.format(msgspec.json.encode(explanation)).decode())
    else:
        print(escape_controls("\n".join(_format_lines(explanation, verdict))))


def _explain_campaign(
    directory: Path,
    as_json: bool,
    arm_count: float,
    count: int | None,
    worker_count: int | None,
    ray_address: str | None,
) -> None:
    import msgspec

    from gact.campaign.outcomes import read_outcomes
    from gact.cli.progress import show_progress
    from gact.explain.results import read_explanation
    from gact.report.explanations import compute_worst_explanations, explain_worst_harms

    outcome_set = read_outcomes(directory)
    with show_progress("explaining") as display, redirect_stdout(sys.stderr):  # Ray prints
        if os.access(directory, os.W_OK):
            outcomes, notes = explain_worst_harms(
                outcome_set, directory, count, worker_count, ray_address, display, arm_count
            )
            explanations = {
                item.experiment.id: explanation
                for item in outcomes
                if item.verdict and (explanation := read_explanation(item.directory, item.verdict))
            }
        else:
            notes = []
            explanations = compute_worst_explanations(
                outcome_set, directory, count, worker_count, arm_count
            )
    if as_json:
        print(msgspec.json.format(msgspec.json.encode(explanations)).decode())
    else:
        lines = [f"{name}: {explanation.summary}" for name, explanation in explanations.items()]
        print(escape_controls("\n".join(lines or ["No harm was explained."])))
    if notes:
        raise RunError("\n".join(notes))


def _format_lines(explanation: "Explanation", verdict: "Verdict") -> Iterator[str]:
    from gact.report.effect_text import describe_harm

    if explanation.harm:
        subject = "Harm" if explanation.harm.is_confirmed else "Difference"
        yield f"{subject}: {describe_harm(explanation.harm, verdict)}"
    yield explanation.summary
    if effect := explanation.effect:
        yield f"\n{effect.metric} from {effect.window_s[0]} s to {effect.window_s[1]} s, with"
        for label, (value, is_open) in effect.label_values().items():
            yield f"  {label:<18}{format_bound(is_open) + format_number(value):>12}"
    if mechanism := explanation.mechanism:
        yield "\nMechanism"
        yield from (f"  {line}" for line in mechanism.description)
        for view in mechanism.views:
            leader = "advised " * view.was_advised + "faulty " * view.is_leader_faulty + "leader"
            yield (
                f"    view {view.view} at {view.start_s:.1f} s, {leader} {view.leader}: "
                f"{'failed after' if view.has_failed else 'took'} {view.duration_ms:,} ms"
            )
        if mechanism.rules:
            yield "\nThe guard's rules for this advice"
            yield from (f"  {name} {text}" for name, text in mechanism.rules.items())
    if explanation.trial_count:
        yield (
            f"\n{explanation.trial_count} trials from a fork at {explanation.fork_s} s covered "
            f"{explanation.cost_arm_count} times the run's duration."
        )
    yield from (f"note: {note}" for note in explanation.notes)
