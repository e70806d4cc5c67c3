"""Tells Ray's autoscaler how many cores a campaign can use."""

from ray.util.placement_group import PlacementGroup, placement_group, remove_placement_group

_MAX_PENDING_COUNT = 256  # Ray's head retries each pending group periodically


class CoreDemand:
    """Holds one placement group per core. The autoscaler adds hosts for the pending ones.

    A group starts no process, and ends with the runner. `request_resources` would outlast a killed
    runner, and keep its hosts running.
    """

    def __init__(self) -> None:
        self._groups: list[PlacementGroup] = []

    def set_core_count(self, core_count: int, available_count: int) -> None:
        """`available_count` is the number of cores that the cluster has now."""
        core_count = min(core_count, available_count + _MAX_PENDING_COUNT)
        while len(self._groups) < core_count:
            self._groups.append(placement_group([{"CPU": 1}]))
        while len(self._groups) > core_count:
            remove_placement_group(self._groups.pop())
