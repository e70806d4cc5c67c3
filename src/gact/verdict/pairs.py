"""The runs of the replicate pairs that a verdict requests."""

from typing import NamedTuple

from msgspec.structs import replace

from gact.evidence.layout import get_pair_paths
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.verdict.phases import compute_min_phase_length_s, list_phases
from gact.verdict.results import ComparedStatistic
from gact.verdict.summary import ArmSummary


class PairRun(NamedTuple):
    path: str  # relative to the experiment directory
    spec: ExperimentSpec


class PairRequest(NamedTuple):
    """Pairs are numbered from 1. Running more than `needed_count` never changes the verdict."""

    needed_count: int  # the verdict is undecided until at least this many pairs are complete
    max_count: int  # it reads no pair beyond this one
    duration_s: float  # of each pair; it depends only on the screening pair


def list_pair_runs(spec: ExperimentSpec, index: int, duration_s: float) -> tuple[PairRun, PairRun]:
    """Return the advised run and the control of pair `index` of the experiment `spec`."""
    advised_path, control_path = get_pair_paths(index)
    # The screening pair's own value is skipped, because that pair is not a fresh sample.
    advised = replace(spec, replicate=index + (0 < spec.replicate <= index), duration_s=duration_s)
    return PairRun(advised_path, advised), PairRun(control_path, build_control_spec(advised))


def compute_pair_duration_s(advised: ArmSummary, item: ComparedStatistic) -> float:
    """Return the shortest run that measures `item` as the screening run `advised` did.

    The load continues for a phase of minimum length after the last one that `item` depends on.
    """
    spec = advised.manifest.spec
    # A rate trace is scaled to its mean over the run.
    if not (item.phase_s or item.table) or spec.load.rate_file:
        return spec.duration_s
    ends_s = [recovery.end_s for recovery in advised.recoveries if recovery.table == item.table]
    end_s = item.phase_s[1] if item.phase_s else max([item.window_s[1], *ends_s])
    phases = [phase for phase in advised.phases if phase.start_s < end_s] or advised.phases
    duration_s = min(phases[-1].end_s + compute_min_phase_length_s(spec), spec.duration_s)
    has_equal_phases = list_phases(replace(spec, duration_s=duration_s))[: len(phases)] == phases
    return float(duration_s) if has_equal_phases else spec.duration_s
