"""Nights with real plans, whose verdicts are edited copies of one real verdict."""

from itertools import count

import pytest
import tomli_w
from msgspec.structs import replace

import gact
from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet
from gact.series.nights import summarize_night
from gact.spec.loading import build_experiment

SETTINGS = {"duration_s": 3, "load": {"rate_per_s": 50}, "verdict": {"max_replicate_count": 0}}
CONTROL = {
    "latency_mean_ms": 1000,
    "latency_p50_ms": 1000,
    "latency_p99_ms": 1000,
    "max_commit_gap_ms": 1000,
    "stall_time_ms": 0,
    "view_change_count": 0,
    "advised_mode_fraction": 1,
}


@pytest.fixture(scope="session")
def template_verdict(tmp_path_factory):
    verdict = gact.run_experiment(build_experiment(SETTINGS), tmp_path_factory.mktemp("run"), "sim")
    return replace(
        verdict,
        control=replace(verdict.control, **CONTROL),
        liveness="unharmed",
        differences=(),
        untested_reasons=(),
    )


@pytest.fixture
def build_outcomes(template_verdict, tmp_path):
    """`measure` maps a specification to None if it is pending, and else to what differs from the
    control: advised metrics and fields of the verdict. Each night has a new model file.
    """
    night_indexes = count()

    def build_outcome(experiment, measure):
        assert experiment.spec, experiment.error
        if (values := measure(experiment.spec)) is None:
            return ExperimentOutcome(experiment, tmp_path, "pending")
        metrics = {key: x for key, x in values.items() if hasattr(template_verdict.control, key)}
        fields = {key: x for key, x in values.items() if key not in metrics}
        advised = replace(template_verdict.control, **metrics)
        verdict = replace(template_verdict, advised=advised, **fields)
        return ExperimentOutcome(experiment, tmp_path, "finished", verdict)

    def build_night_outcomes(entries, measure=lambda spec: {}):
        directory = tmp_path / f"checkpoint-{next(night_indexes)}"
        directory.mkdir()
        (directory / "model.py").write_text(f"VERSION = {directory.name!r}")
        settings = SETTINGS | {"advisor": {"kind": "python", "target": "model.py:Model"}}
        campaign = {"runtime": "sim", "set": settings, "experiments": entries}
        (directory / "night.toml").write_text(tomli_w.dumps(campaign))
        plan = gact.load_campaign(directory / "night.toml")
        return [build_outcome(experiment, measure) for experiment in plan.experiments]

    return build_night_outcomes


@pytest.fixture
def build_night(build_outcomes, tmp_path):
    def summarize_outcomes(*arguments):
        return summarize_night(tmp_path, OutcomeSet("night", False, build_outcomes(*arguments)))

    return summarize_outcomes
