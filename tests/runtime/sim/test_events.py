import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gact.runtime.sim.kernel import layout, loop
from gact.runtime.sim.kernel.machine import Kernel

# The wheel has buckets of 2**10 µs, and turns in 2**22 µs.
TIMES_US = st.builds(
    lambda turn, offset_us: (turn << 22) + offset_us, st.integers(0, 2), st.integers(0, 3_000)
)
CLIENT_ADDRESS = 1


class EventQueue:
    """The kernel returns each event that is addressed to a client."""

    def __init__(self):
        self.kernel, self.scheduled = Kernel(1, 3, 1), []
        self.kernel.replace_array("link_bytes_per_us", np.ones(3))
        self.kernel.run["max_queue_us"] = 1

    def push_event(self, time_us):
        """Send an empty message on an idle connection without delay."""
        kernel, object_id = self.kernel, len(self.scheduled)
        kernel.grow_array("objects", object_id + 1)
        kernel.arrays.processes["busy_until_us"] = kernel.arrays.last_arrivals_us[:] = 0
        kernel.write_effects([CLIENT_ADDRESS + 1, CLIENT_ADDRESS, object_id, 0, 0, 0, 0, 0])
        kernel.call(loop.SEND_SUBMITS, time_us, 1)
        self.scheduled.append((time_us, object_id))

    def pop_events(self, end_us):
        while (event := self.kernel.call(loop.RUN, end_us))[0] != layout.FINISHED:
            yield tuple(event[2:4])


@given(st.lists(st.tuples(TIMES_US, TIMES_US)), st.integers(1, 30), st.lists(TIMES_US))
def test_order_equals_that_of_a_stable_sort(events, copy_count, stops_us):
    queue, executed, events = EventQueue(), [], events * copy_count
    for time_us, _ in events:
        queue.push_event(time_us)
    for stop_us in [*sorted(stops_us), 1 << 25]:
        for time_us, index in queue.pop_events(stop_us):
            executed.append((time_us, index))
            if index < len(events):
                queue.push_event(time_us + events[index][1])
        assert executed == sorted(key for key in queue.scheduled if key[0] < stop_us)


def test_event_in_the_past_raises():
    queue = EventQueue()
    queue.push_event(10_000)
    assert list(queue.pop_events(20_000)) == [(10_000, 0)]
    with pytest.raises(RuntimeError, match="in the past"):
        queue.push_event(0)
