"""Prints a Markdown table for each study of finished study campaigns."""

import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import polars as pl
import typer

from gact.campaign.outcomes import read_outcomes
from gact.campaign.results import list_statuses
from gact.verdict.results import DIMENSIONS


def describe_verdict(verdict):
    statuses = zip(DIMENSIONS, list_statuses(verdict), strict=True)
    parts = [
        f"{name} {status}" for name, status in statuses if status not in ("unharmed", "not_checked")
    ]
    parts += [f"`{name}` fails" for name in verdict.list_failed_promises()]
    return ", ".join(parts) or "unharmed"


def format_pair(verdict, metric):
    return f"{getattr(verdict.advised, metric):,.0f} / {getattr(verdict.control, metric):,.0f}"


def build_cost_row(outcome):
    spec, verdict = outcome.experiment.spec, outcome.verdict
    return {
        "Advisor": f"`{spec.advisor.kind}`",
        "Guard": spec.guard.level,
        "Throughput": f"{verdict.advised.throughput_per_s / verdict.control.throughput_per_s:.1%}",
        "p50, ms": format_pair(verdict, "latency_p50_ms"),
        "p99.9, ms": format_pair(verdict, "latency_p999_ms"),
        "View changes": format_pair(verdict, "view_change_count"),
    }


def count_max_switches(directory, evaluation_count):
    """Return the most mode switches of one node in `evaluation_count` consecutive evaluations."""
    command = [sys.executable, "-m", "gact", "trace", directory, "--format", "parquet"]
    columns = ["node", "evaluation_index", "mode"]
    modes = (
        pl.read_parquet(subprocess.check_output(command), columns=columns).unique().sort(columns)
    )
    is_switch = (pl.col("mode") != pl.col("mode").shift()).fill_null(False).cast(pl.Int32)
    return modes.select(is_switch.rolling_sum(evaluation_count).over("node").max()).item()


def build_flapping_row(outcome):
    spec, verdict = outcome.experiment.spec, outcome.verdict
    period_ms, streak = spec.advisor.phases[0].period_ms, spec.guard.success_streak_round_count
    return {
        "Advice": f"every {period_ms:,.0f} ms" if period_ms else "two bad, one good",
        "Streak, fallback count": f"{streak}, {spec.guard.fallback_round_count}",
        "Switches per node": f"{verdict.advised.mode_switch_count / spec.cluster.node_count:.1f}",
        "Most in streak + 1 rounds": count_max_switches(outcome.directory, streak + 1),
    }


def build_benefit_row(outcome):
    return {
        "Leader schedule": outcome.experiment.spec.cluster.leader_schedule,
        "Seed": outcome.experiment.spec.seed,
        "View changes": format_pair(outcome.verdict, "view_change_count"),
        "Time lost to them, s": format_pair(outcome.verdict, "view_change_time_s"),
        "p99, ms": format_pair(outcome.verdict, "latency_p99_ms"),
    }


def build_rows(study, outcomes):
    if study == "false-alarms":
        verdicts = [outcome.verdict for outcome in outcomes]
        advised_fraction = sum(item.advised.advised_mode_fraction for item in verdicts) / len(
            verdicts
        )
        return [
            {
                "Seeds": len(verdicts),
                "Harmed": sum("harmed" in list_statuses(item) for item in verdicts),
                "With a failed promise": sum(item.has_failed_promise for item in verdicts),
                "Advised mode": f"{advised_fraction:.0%}",
            }
        ]
    builders = {"flapping": build_flapping_row, "crashed-fifth": build_benefit_row}
    return [
        builders.get(study, build_cost_row)(outcome)
        | {
            "Advised mode": f"{outcome.verdict.advised.advised_mode_fraction:.0%}",
            "Verdict": describe_verdict(outcome.verdict),
        }
        for outcome in outcomes
    ]


def format_table(study, outcomes):
    experiment, rows = outcomes[0].experiment, build_rows(study, outcomes)
    spec = experiment.spec
    lines = [rows[0].keys(), ["---"] * len(rows[0]), *(row.values() for row in rows)]
    caption = (
        f"{experiment.runtime.title()}, {spec.cluster.node_count:,} nodes, {spec.duration_s:g} s"
    )
    return f"{caption}:\n\n" + "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)


def print_tables(campaign_directories: list[Path]) -> None:
    """Print each study's table. If several campaigns contain a study, the last one counts."""
    groups = {}
    for directory in campaign_directories:
        campaign_groups = defaultdict(list)
        for outcome in read_outcomes(directory).outcomes:
            if outcome.verdict is None:
                raise typer.BadParameter(f"{outcome.directory} has no verdict: {outcome.status}")
            study = outcome.experiment.spec.name.replace("two-bad-one-good", "flapping")
            campaign_groups[study, outcome.experiment.runtime].append(outcome)
        groups.update(campaign_groups)
    for (study, _), outcomes in groups.items():
        print(f"## {study}\n\n{format_table(study, outcomes)}")


if __name__ == "__main__":
    typer.run(print_tables)
