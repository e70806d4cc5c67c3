"""The delay that each node's location adds to a command while that node leads."""

from collections.abc import Mapping, Sequence
from statistics import fmean

from gact.spec.network import NetworkSettings


def compute_leader_delays_us(
    network: NetworkSettings, client_weights: Mapping[int, float], node_count: int, quorum: int
) -> tuple[int, ...]:
    """Return each node's delay above the best node's, or nothing if all are equal.

    The delay is the mean round trip to the clients, plus the round trip to the nearest quorum.
    `client_weights` is by region index.
    """
    node_regions = network.list_node_regions(node_count)
    delays_us = {}
    for region, quorum_us in compute_quorum_round_trips_us(network, node_regions, quorum).items():
        client_us = [network.get_round_trip_us(region, other) for other in client_weights]
        delays_us[region] = quorum_us + round(fmean(client_us, list(client_weights.values())))
    lowest_us = min(delays_us.values())
    excesses_us = tuple(delays_us[region] - lowest_us for region in node_regions)
    return excesses_us if any(excesses_us) else ()


def compute_quorum_round_trips_us(
    network: NetworkSettings, node_regions: Sequence[int], quorum: int
) -> dict[int, int]:
    """Return the round trip to the nearest `quorum` nodes, by each region index that has nodes."""
    regions, results_us = set(node_regions), {}
    for region in regions:
        round_trips_us = {other: network.get_round_trip_us(region, other) for other in regions}
        results_us[region] = sorted(round_trips_us[other] for other in node_regions)[quorum - 1]
    return results_us
