"""What an advisor knows before time zero."""

from math import inf
from typing import Any

from msgspec import Struct

from gact.core.config import ClusterConfig
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.guard import GuardSpec

FORMAT_VERSION = 1
_MIN_LINE_LIMIT = 1024


class AdvisorContext(Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    seed: int
    node_count: int
    f: int
    quorum: int
    round_interval_ms: int
    base_timeout_ms: int
    baseline_batch_limit: int
    protocol: str = "jolteon"
    view_round_count: int = 4  # the consecutive rounds of one leader
    regions: tuple[str, ...]
    node_regions: tuple[int, ...]  # each node's index in `regions`
    # By node, as configured. They do not show faults.
    node_bandwidths_mbit_per_s: tuple[float, ...] = ()
    node_ingresses_mbit_per_s: tuple[float | None, ...] = ()  # None: no limit
    node_cpu_time_factors: tuple[float, ...] = ()
    byzantine_nodes: tuple[int, ...]  # empty unless advisor.knows_byzantine
    policy: GuardSpec
    options: dict[str, Any]

    @property
    def max_line_count(self) -> int:
        """The most lines that are decoded per call: enough to overfill every mailbox."""
        return max(_MIN_LINE_LIMIT, 2 * self.policy.max_hint_count * self.node_count)


def build_context(spec: ExperimentSpec, config: ClusterConfig) -> AdvisorContext:
    links = spec.list_address_links()[: config.node_count]
    return AdvisorContext(
        seed=spec.select_advisor_seed(),
        node_count=config.node_count,
        f=config.f,
        quorum=config.quorum,
        protocol=config.protocol,
        view_round_count=config.views.round_count,
        round_interval_ms=config.round_interval_us // 1000,
        base_timeout_ms=config.base_timeout_us // 1000,
        baseline_batch_limit=spec.guard.get_baseline_batch_limit(),
        regions=spec.network.resolve_settings().regions,
        node_regions=tuple(spec.list_address_regions()[: config.node_count]),
        node_bandwidths_mbit_per_s=tuple(float(link.bandwidth_mbit_per_s) for link in links),
        node_ingresses_mbit_per_s=tuple(
            link.ingress_mbit_per_s if link.ingress_mbit_per_s < inf else None for link in links
        ),
        node_cpu_time_factors=tuple(node.cpu_time_factor for node in spec.list_node_hardware()),
        byzantine_nodes=spec.list_byzantine_nodes() if _knows_byzantine(spec.advisor) else (),
        policy=spec.guard,
        options=spec.advisor.options,
    )


def _knows_byzantine(spec: AdvisorSpec) -> bool:
    if spec.knows_byzantine is None:
        return not spec.is_external
    return spec.knows_byzantine
