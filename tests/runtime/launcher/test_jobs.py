from unittest.mock import Mock

import pytest
from prometheus_client import generate_latest

from gact.runtime.launcher import metrics
from gact.runtime.launcher.experiment import run_live
from gact.transport.membership import Endpoint
from tests.runtime.launcher.runs import assert_promises_pass, build_fast_spec


@pytest.mark.live
def test_live_run_takes_an_option_of_more_than_64_bits(tmp_path):
    run_live(build_fast_spec(2, advisor={"kind": "good", "options": {"key": 2**80}}), tmp_path)
    assert_promises_pass(tmp_path)


def test_metrics_can_be_selected_by_name(monkeypatch):
    monkeypatch.setattr(metrics, "start_http_server", start_server := Mock())
    monkeypatch.setattr(metrics, "inspect_nodes", lambda *_: [Mock(node=2)])
    monkeypatch.setattr(metrics, "_measure_node", lambda _: {"up": 1, "round": 9})
    metrics.start_metrics_server(Mock(), [2], Endpoint("127.0.0.1", 1))
    text = generate_latest(start_server.call_args.args[2].restricted_registry(["gact_node_up"]))
    assert b'gact_node_up{node="2"} 1' in text
    assert b"gact_node_round" not in text
