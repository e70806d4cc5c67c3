"""A specification determines its trace, so any change to a simulated run fails this test.

After an intended change, `python -m tests.runtime.sim.test_digests` rewrites digests.json.
"""

import json
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from tests.runtime.sim.runs import build_spec, compute_digest

DIGESTS_PATH = Path(__file__).with_name("digests.json")
CASES = {
    "default-load": {"duration_s": 10, "cluster": {"node_count": 16}, "load": {}},
    "advised-wan": {
        "cluster": {"node_count": 31, "direct_broadcast_bytes": 0},
        "network": {"preset": "wan", "jitter_ms": 10, "loss_fraction": 0.002},
        "advisor": {"kind": "good"},
        "faults": [{"kind": "slow_disk", "nodes": "0-2", "delay_ms": 600, "window_s": [8, 14]}],
    },
    "restarts-on-shared-hosts": {
        "cluster": {"node_count": 16, "snapshot_interval_block_count": 8},
        "hardware": {"host_count": 4},
        "advisor": {"kind": "flapping"},
        "faults": [
            {"kind": "crash", "nodes": "leader", "window_s": [3, 9], "restart_disk": "empty"},
            {"kind": "power_loss", "nodes": "all", "window_s": [13, 14]},
        ],
    },
    "equivocation": {
        "cluster": {"node_count": 10},
        "advisor": {"kind": "faulty-leaders"},
        "byzantine": [{"behavior": "equivocate", "nodes": "f", "window_s": [2, 16]}],
    },
}


def compute_case_digest(name):
    with TemporaryDirectory() as directory:
        return compute_digest(build_spec(**CASES[name]), Path(directory))


@pytest.mark.parametrize("name", CASES)
def test_trace_digest_is_unchanged(name):
    assert compute_case_digest(name) == json.loads(DIGESTS_PATH.read_text())[name], __doc__


if __name__ == "__main__":
    digests = {name: compute_case_digest(name) for name in CASES}
    DIGESTS_PATH.write_text(json.dumps(digests, indent=2) + "\n")
