"""Enumerate every schedule of a model up to a depth; check agreement and recovery for each."""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import product
from typing import get_args

from gact.checks.deadline import Deadlines
from gact.core.views import ProtocolName
from gact.replication.shared import SharedWork
from gact.runtime.protocol import describe_protocol
from gact.spec.cluster import ClusterSpec
from gact.spec.experiment import ExperimentSpec
from tests.verification.cluster import Phase, TwinsCluster, get_byzantine_node, get_fixtures
from tests.verification.models import MODELS, STANDING_MODELS


@cache
def compute_deadline_us(setup):
    """Return the deadline of the `progress` promise."""
    faulty_nodes = frozenset([get_byzantine_node(setup)])
    spec = ExperimentSpec(cluster=ClusterSpec(protocol=setup.protocol))
    deadlines = Deadlines(spec, describe_protocol(spec), view_count=32)
    return deadlines.compute_commit_deadline_us(faulty_nodes)


@dataclass
class Summary:
    schedule_count: int = 0
    max_recovery_us: int = 0
    coverage: Counter = field(default_factory=Counter)  # the schedules that reached each case

    def merge_with(self, other):
        self.schedule_count += other.schedule_count
        self.max_recovery_us = max(self.max_recovery_us, other.max_recovery_us)
        self.coverage += other.coverage


def check_schedule(setup, phases, shared=None):
    cluster = TwinsCluster(setup, shared or create_shared_work(setup))
    try:
        for phase in phases:
            cluster.run_phase(phase)
        return Summary(1, cluster.check_recovery(compute_deadline_us(setup)), cluster.coverage)
    except Exception as error:
        error.add_note(f"reproduce with check_schedule({setup}, {phases})")
        raise


def create_shared_work(setup):
    network = get_fixtures(setup.protocol)[0]
    return SharedWork(network.config, network.scheme)


def search_root(model, depth, root):
    setup, prefix_ms = root
    prefix = [Phase(prefix_ms)] if prefix_ms else []
    summary, shared = Summary(), create_shared_work(setup)
    for length in range(depth + 1):
        for phases in product(model.list_phases(setup), repeat=length):
            summary.merge_with(check_schedule(setup, [*prefix, *phases], shared))
    return summary


def search_model(name, depth, byzantine_views=range(4), map_roots=map, protocol="jolteon"):
    summary, model = Summary(), MODELS[name]
    for result in map_roots(
        partial(search_root, model, depth), model.list_roots(byzantine_views, protocol)
    ):
        summary.merge_with(result)
    return summary


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=MODELS, action="append", help="default: all")
    parser.add_argument("--protocol", choices=get_args(ProtocolName), default="jolteon")
    parser.add_argument("--depth", type=int, default=2)
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.workers) as executor:
        for name in options.model or MODELS:
            if options.protocol == "jolteon" or name not in STANDING_MODELS:
                summary = search_model(
                    name, options.depth, range(4), executor.map, options.protocol
                )
                print(name, summary, flush=True)


if __name__ == "__main__":
    main()
