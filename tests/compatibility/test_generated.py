"""A sample of `benchmarks/stored_compatibility.py`. Never regenerate these fixtures.

Each archive has four cases, and 200 specifications from `random_specifications.py --extreme`.
Those of 99cec7e have a WAN preset, rules that compare different units, and rules with the names
of later built-in ones. Those of 3562ee88 have a crash, a harm with its explanation, and neither
`gact.zip` nor `report.html`. That of 1d686f08 has only two results and a campaign, without those.
"""

import json

import msgspec
import pytest

import gact
from gact.campaign.plan import read_plan
from gact.evidence.manifest import read_manifest
from gact.spec.experiment import ExperimentSpec
from gact.spec.schema import list_keys, list_types
from gact.standing.directory import read_settings
from gact.transport.membership import ClusterDirectory
from tests.compatibility.opening import export_result, open_case, unpack_release
from tests.compatibility.specifications import open_specification
from tests.runtime.sim.runs import build_spec

RESULTS = {
    "99cec7e": ["003-sim", "020-live", "020-campaign"],
    "66a7e1c": ["011-sim", "005-live", "032-campaign"],
    "3562ee88": ["002-sim", "crash-live", "harmed-campaign"],
    "1d686f08": ["crash-sim", "steady-live", "crash-campaign"],
}


@pytest.mark.parametrize(
    ("release", "name"), [(release, name) for release in RESULTS for name in RESULTS[release]]
)
def test_every_command_opens_the_stored_result(tmp_path, release, name):
    unpack_release(release, tmp_path)
    open_case(tmp_path / name)


def test_export_refuses_a_result_without_an_advisor(tmp_path):
    spec = build_spec(duration_s=3, advisor={"kind": "none"})
    gact.run_experiment(spec, tmp_path / "result", "sim")
    export_result(tmp_path / "result", tmp_path / "calls.parquet")


@pytest.mark.parametrize("release", ["99cec7e", "66a7e1c", "3562ee88"])
def test_stored_specifications_keep_every_value(tmp_path, release):
    unpack_release(release, tmp_path)
    lines = (tmp_path / "specifications.jsonl").read_text().splitlines()
    assert len(lines) == 200
    for line in lines:
        open_specification(json.loads(line))


def test_results_campaigns_and_clusters_keep_the_behavior_of_their_release(tmp_path):
    unpack_release("3562ee88", tmp_path)
    specs = [
        read_manifest(tmp_path / "crash-live/result/advised").spec,
        read_plan(tmp_path / "harmed-campaign/campaign").experiments[0].spec,
        read_settings(ClusterDirectory(tmp_path / "002-cluster/cluster")).spec,
    ]
    assert ExperimentSpec().network.congestion_control != "none"
    assert [spec.network.congestion_control for spec in specs] == ["none"] * 3
    assert ExperimentSpec().cluster.leader_schedule == "reputation"
    assert [spec.cluster.leader_schedule for spec in specs] == ["round-robin"] * 3
    assert ExperimentSpec().hardware.cpu.parallel_verify_speedup > 1
    assert [spec.hardware.cpu.parallel_verify_speedup for spec in specs] == [1] * 3


def test_decoding_a_specification_runs_no_validation():
    """A check in `__post_init__` would also judge what earlier versions stored."""
    paths = {path[:-1] for path in list_keys(ExperimentSpec)}
    types = [info for path in paths for info in list_types(ExperimentSpec, path)]
    structs = {info.cls for info in types if isinstance(info, msgspec.inspect.StructType)}
    assert len(structs) > 20
    assert [struct for struct in structs if hasattr(struct, "__post_init__")] == []
