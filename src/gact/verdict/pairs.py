"""The runs of the replicate pairs that a verdict requests."""

from msgspec import Struct
from msgspec.structs import replace

from gact.evidence.layout import get_pair_paths
from gact.spec.experiment import ExperimentSpec, build_control_spec


class PairRun(Struct, frozen=True):
    path: str  # relative to the experiment directory
    spec: ExperimentSpec
    # Experiments with the same control and suffix can share the run. None for the advised arm.
    shared_suffix: str | None


class PairRequest(Struct, frozen=True):
    """Pairs are numbered from 1. Running more than `needed_count` never changes the verdict."""

    needed_count: int  # the verdict is undecided until at least this many pairs are complete
    max_count: int  # it reads no pair beyond this one

    @staticmethod
    def list_runs(spec: ExperimentSpec, index: int) -> tuple[PairRun, PairRun]:
        """Return the advised run and the control of pair `index` of the experiment `spec`."""
        advised_path, control_path = get_pair_paths(index)
        # The screening pair's own value is skipped, because that pair is not a fresh sample.
        advised = replace(spec, replicate=index + (0 < spec.replicate <= index))
        return (
            PairRun(advised_path, advised, None),
            PairRun(control_path, build_control_spec(advised), str(index)),
        )
