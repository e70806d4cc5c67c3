import tomllib
from math import inf

import pytest
from msgspec.structs import astuple

from gact.errors import InputError
from gact.spec.loading import build_experiment, format_experiment

NODES = """node,region,bandwidth_mbit_per_s,ingress_mbit_per_s,cpu_time_factor
0,asia,300,300,2.5
1,europe,,,
2,asia,1000,-,1
3,us-east,10000,,0.5
4,asia,50,,
"""
HEADER, *ROWS = NODES.splitlines(keepends=True)


@pytest.fixture
def load_file(tmp_path):
    def load_content(content, network=(), **tables):
        (tmp_path / "nodes.csv").write_bytes(content.encode("utf-8-sig"))
        network = {"preset": "wan", "node_file": "nodes.csv", **dict(network)}
        return build_experiment({"network": network, **tables}, "test", tmp_path)

    return load_content


@pytest.mark.parametrize(
    "content",
    [
        NODES,
        "Validators\n\n" + NODES.replace("\n", "\r\n").upper(),
        NODES.replace(",", ";").replace(".", ","),
        HEADER + "".join(reversed(ROWS)),
        HEADER + "".join(row.replace(",", ".0,", 1) for row in reversed(ROWS)),
        HEADER + "".join(row.replace(",", ".000e+00,", 1) for row in reversed(ROWS)),
        HEADER + ",,,,\n".join(ROWS),
        HEADER + "".join(f"validator-{row}" for row in ROWS),
        "Host,Region,Bandwidth (Mbit/s),Ingress Mbps,CPU factor\n" + "".join(ROWS),
    ],
)
def test_file_describes_each_node_and_is_embedded(load_file, content):
    spec = build_experiment(tomllib.loads(format_experiment(load_file(content))))
    assert spec.cluster.node_count == 5
    assert spec.list_address_regions()[:5] == [3, 2, 3, 0, 3]
    assert spec.resolve_nodes("region:asia") == (0, 2, 4)
    links = [astuple(link) for link in spec.list_address_links()[:6]]
    assert links == [(300, 300), (2500, inf), (1000, inf), (10_000, inf), (50, inf), (2500, inf)]
    assert [node.cpu_time_factor for node in spec.list_node_hardware()] == [2.5, 1, 1, 0.5, 1]


@pytest.mark.parametrize(
    "content",
    [
        "\ncpu_time_factor\n1\n# a comment\n-\n1\n2\n\n\n",
        ",\nbandwidth_mbit_per_s,cpu_time_factor\n5,1\n\n-,\n5,\n,2\n\n",
    ],
)
def test_lines_that_cannot_be_nodes_are_skipped(load_file, content):
    assert [node.cpu_time_factor for node in load_file(content).list_node_hardware()] == [
        1,
        1,
        1,
        2,
    ]


def test_overrides_replace_the_values_of_the_file(load_file):
    spec = load_file(
        NODES,
        network={"overrides": [{"nodes": "region:asia", "bandwidth_mbit_per_s": 7}]},
        hardware={"overrides": [{"nodes": "0", "cpu_time_factor": 4}]},
    )
    assert astuple(spec.list_address_links()[0]) == (7, 300)
    assert [node.cpu_time_factor for node in spec.list_node_hardware()] == [4, 1, 1, 0.5, 1]


@pytest.mark.parametrize(
    ("content", "tables", "expected"),
    [
        (NODES.replace("europe", "eruope"), {}, "'eruope' for node 1; did you mean 'europe'"),
        (NODES.replace("europe", ""), {}, "row 3, column 2: .* expected a region"),
        (NODES.replace("4,asia", "5,asia"), {}, "row 6, column 1: .* id from 0 to 4 once"),
        (NODES.replace("4,asia", "3,asia"), {}, "row 6, column 1: .* id from 0 to 4 once"),
        (HEADER + "".join(x.replace(",", ".5,", 1) for x in ROWS), {}, "row 2, .* id from 0"),
        ("bandwidth_mbit_per_s,cpu_time_factor\n5,1\n,\n5,\n5,1\n5,1\n", {}, "row 3: .* empty row"),
        ("bandwidth_mbit_per_s,cpu_time_factor\n" + "5,1\n" * 4 + ",\n", {}, "row 6: .* empty row"),
        ("cpu_time_factor\n1\n\n1\n1\n2\n", {}, "row 3: .* empty row"),
        (NODES.replace(",50,", ",0,"), {}, "row 6, column 3: .* at least 0.001"),
        (NODES.replace(",50,", ",fast,"), {}, "row 6, column 3: found 'fast'"),
        (NODES.replace("h_mbit", "h_gbit"), {}, "expected the name 'bandwidth_mbit_per_s'"),
        (NODES.replace("h_mbit_per_s", "h_MBps"), {}, "expected the name 'bandwidth_mbit_per_s'"),
        (NODES.replace("bandwidth", "uplink"), {}, "found 'uplink_mbit_per_s'; expected one of"),
        (NODES.replace("ingress_mbit_per_s", "rx Gbps"), {}, "found 'rx Gbps'; expected one of"),
        (NODES.replace("region", "regoin"), {}, "found 'regoin'; expected one of"),
        (NODES.replace("ingress", "bandwidth"), {}, "a second column of bandwidth"),
        ("".join(ROWS), {}, "expected a header"),
        (NODES, {"cluster": {"node_count": 7}}, "has 5 nodes; expected cluster.node_count = 5"),
        (NODES, {"network": {"node_regions": [{"region": "asia"}]}}, "expected no node_regions"),
        (NODES, {"network": {"jitter_ms": [[1]]}}, "jitter_ms has 1 rows"),
        (NODES, {"network": {"overrides": [{"nodes": "0"}]}}, r"overrides\[0\]: expected band"),
        (
            NODES,
            {"network": {"overrides": [{"nodes": "9", "ingress_mbit_per_s": 1}]}},
            r"network.overrides\[0\].nodes = '9': unknown node id",
        ),
    ],
)
def test_invalid_description_of_nodes_is_refused(load_file, content, tables, expected):
    with pytest.raises(InputError, match=expected):
        load_file(content, **tables)
