"""The arguments of the advisor host process."""

from msgspec import Struct

from gact.core.config import ClusterConfig
from gact.spec.experiment import ExperimentSpec


class AdvisorLaunch(Struct, frozen=True, kw_only=True):
    """A standing cluster clears `is_recorded`, because its log of answers would have no bound.

    It has one advisor per machine, to which that machine's `reporter_count` nodes report.
    """

    spec: ExperimentSpec
    config: ClusterConfig
    cluster_directory: str
    run_directory: str
    bind_host: str = "127.0.0.1"
    is_recorded: bool = True
    reporter_count: int | None = None
