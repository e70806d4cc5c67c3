import pytest

from gact.errors import InputError
from gact.spec.faults import FaultSpec
from gact.spec.schema import convert_table


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"window_s": [5, 5]}, "start < end"),
        ({"window_s": [0, float("nan")]}, "window_s"),
        ({"kind": "pause", "restart_disk": "empty"}, "allowed with crash, power_loss"),
        ({"kind": "partition", "groups": ["0"]}, "at least two"),
        ({"kind": "partition", "groups": ["0", "1"], "nodes": "2"}, "not both"),
        ({"nodes": "leader", "rolling_interval_s": 1}, "needs a node set"),
        ({"kind": "packet_loss", "loss_fraction": 1}, "loss_fraction"),
    ],
)
def test_invalid_fault_is_refused(table, message):
    with pytest.raises(InputError, match=message):
        convert_table(table, FaultSpec, "fault")
