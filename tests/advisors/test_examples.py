"""The example models reach advised mode, and the batched ones are repeatable."""

import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from importlib.util import find_spec
from pathlib import Path

import pytest

import gact
from gact.advisors.answers import read_answers
from gact.spec.loading import build_experiment

EXAMPLES = Path(__file__).parents[2] / "examples"
NEEDS_TORCH = pytest.mark.skipif(not find_spec("torch"), reason="needs PyTorch")


def run_example(directory, target, **advisor):
    table = {
        "duration_s": 20,
        "cluster": {"node_count": 13},
        "load": {"rate_per_s": 200},
        "advisor": {"kind": "python", "target": target, "latency": {"p50_ms": 1}, **advisor},
    }
    spec = build_experiment(table, "test", EXAMPLES)
    verdict = gact.run_experiment(spec, directory, "sim", control=False)
    assert verdict.advisor["state"] == "ok" and verdict.advised.advised_mode_fraction > 0.5
    return verdict


@pytest.mark.parametrize(
    "target",
    [
        "per_node.py:PerNodeModel",
        "learner.py:HeadroomLearner",
        pytest.param("recurrent.py:RecurrentModel", marks=NEEDS_TORCH),
    ],
)
def test_batch_example_is_repeatable(tmp_path, target):
    assert run_example(tmp_path, f"advisors/{target}", max_batch_size=4).advisor["is_repeatable"]


@pytest.mark.parametrize(
    ("name", "variant"),
    [
        ("Network", "good"),
        ("Network", "stale"),
        ("Network", "adversarial"),
        ("OnlineLearner", "good"),
    ],
)
def test_model_of_the_night_gives_each_node_its_own_values(tmp_path, name, variant):
    keys = {"options": {"variant": variant}, "max_batch_size": 1}
    assert run_example(tmp_path, f"learned-night/models.py:{name}", **keys).advisor["is_repeatable"]
    hint = json.loads(list(read_answers(tmp_path / "advised"))[-1].lines[0])
    assert min(len(set(hint[key])) for key in ("timeout_ms", "batch_limit")) > 6
    assert [len(set(peers)) for peers in hint["peers"]] == [4] * 13


class ModelHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_body(b"v3")

    def do_POST(self):
        observation = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_body(b'{"timeout_ms": %d}' % observation["baseline_timeout_ms"])

    def send_body(self, body):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body)


def test_client_records_the_version_of_its_server(tmp_path, request):
    server = HTTPServer(("127.0.0.1", 0), ModelHandler)
    request.addfinalizer(server.server_close)
    threading.Thread(target=server.serve_forever, args=[0.01]).start()
    request.addfinalizer(server.shutdown)
    keys = {"options": {"url": f"http://127.0.0.1:{server.server_port}"}, "allow_network": True}
    verdict = run_example(tmp_path, "advisors/server_client.py:ServerClient", **keys)
    assert verdict.advisor["version"] == "v3"
