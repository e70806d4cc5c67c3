import gzip
from collections import Counter

import numpy as np
import pytest

from gact.errors import InputError
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment

REGIONS = ("Zürich", "Washington, DC", "Tokyo")
MATRIX_MS = ((2, 95.5, 1240), (95.5, 2, 170.125), (1240, 170.125, 2))
MATRIX = """,Zürich,"Washington, DC",Tokyo
Zürich,2,95.5,1240
"Washington, DC",95.5,2,170.125
Tokyo,1240,170.125,2
"""
SEMICOLON_MATRIX = MATRIX.replace(",", ";").replace("; DC", ", DC").replace(".", ",")
PAIRS = 'Zürich,"Washington, DC",95.5\nTokyo,Zürich,1240\nTokyo,"Washington, DC",170.125\n'


@pytest.fixture
def load_file(tmp_path):
    def load_content(content, name="round trips.csv", **keys):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return build_experiment({"network": {"round_trip_file": name, **keys}}, "test", tmp_path)

    return load_content


@pytest.mark.parametrize(
    "content",
    [
        MATRIX,
        MATRIX.replace("\n", ",\r\n").encode("utf-8-sig"),
        MATRIX.replace(",", "\t").replace("\t DC", ", DC").encode("utf-16"),
        "Median round trips,,,\n,,,\n# measured in May\nSource" + MATRIX + ",,,\n",
        "".join(f",{line}" for line in MATRIX.splitlines(keepends=True)),
        "sep=;\n" + SEMICOLON_MATRIX.replace("1240", "1.240"),
        MATRIX.replace(",2", ",-").replace("1240", '"1,240 ms"'),
        MATRIX.replace("Zürich", "ZU\u0308RICH", 2).replace("ZU\u0308RICH", "Zu\u0308rich", 1),
        ',Zürich,"Washington, DC",Tokyo\nTokyo,1240,170.125\n"Washington, DC",95.5\nZürich\n',
        PAIRS,
        MATRIX.replace("95.5,2", "0,2").replace("Tokyo,1240,170.125", "Tokyo,0,0"),
        "source,destination,rtt_ms,avg_loss\n" + PAIRS.replace("\n", ",0.1\n"),
        "source,destination,rtt_seconds_avg\n"
        + PAIRS.replace("95.5", ".0955").replace("1240", "1.24").replace("170.125", ".170125"),
        "from,to,ms\n" + PAIRS + "Tokyo,Zürich,1239\nTokyo,Zürich,9000\n",
        'timestamp,min,avg_us,destination,source\nx,1,95500,"Washington, DC",Zürich\n'
        'x,1,1240000,Tokyo,Zürich\nx,1,170125,"Washington, DC",Tokyo\n',
    ],
)
def test_every_form_gives_the_same_matrix_and_specification(load_file, content):
    spec = load_file(content)
    settings = spec.network.resolve_settings()
    assert (settings.regions, settings.round_trip_ms) == (REGIONS, MATRIX_MS)
    assert spec == load_file(gzip.compress(MATRIX.encode()), "other.csv.gz")
    assert spec.resolve_nodes("region:Washington, DC") == (1,)


def test_regions_select_a_part_and_each_direction_keeps_its_time(load_file):
    content = MATRIX.replace("Tokyo,1240,170.125", "Tokyo,1300,")
    settings = load_file(content, regions=["Tokyo", "Zürich"]).network.resolve_settings()
    assert settings.round_trip_ms == ((2, 1300), (1240, 2))


def test_columns_can_be_selected(load_file):
    spec = load_file("w,x,y,z\n7,a,b,9\n", round_trip_columns=["x", "y", "1"])
    assert spec.network.resolve_settings().round_trip_ms == ((2, 7), (7, 2))


def test_keys_give_the_names_the_unit_and_the_direction(load_file):
    keys = {"regions": ["a", "b"], "round_trip_unit": "s", "round_trip_one_way": True}
    settings = load_file("0,0.04\n0.05,0.001", **keys).network.resolve_settings()
    assert (settings.regions, settings.round_trip_ms) == (("a", "b"), ((0, 80), (100, 2)))


def test_fill_uses_the_reverse_direction_and_then_a_detour(load_file):
    spec = load_file(MATRIX.replace("1240", "").replace("95.5", "", 1), round_trip_fill=True)
    assert spec.network.resolve_settings().round_trip_ms[0] == (2, 95.5, 265.625)


def test_fill_uses_the_shortest_path_of_a_sparse_topology(load_file):
    links = [(index, (index + 1) % 250, 10) for index in range(250)] + [(0, 2, 50)]
    content = "source,destination,rtt_ms\n" + "".join("r{},r{},{}\n".format(*x) for x in links)
    expected = [2, 10, 50] + [10 * min(index, 250 - index) for index in range(3, 250)]
    settings = load_file(content, round_trip_fill=True).network.resolve_settings()
    assert list(settings.round_trip_ms[0]) == expected
    with pytest.raises(InputError, match="no time from 'r0' to 'x'"):
        load_file(content + "x,y,5\n", round_trip_fill=True)


@pytest.mark.parametrize(
    "content",
    [
        ",a,b,Remarks\na,1,70,measured twice\nb,80,1,-\n",
        ",Notes,a,b\na,,1,70\nb,new in 2024,80,1\n",
        ",a,b,Notes\na,1,70,\nb,80,1,\n",
        ",a,b\na,1,70,over a VPN\nb,80,1\n",
    ],
)
def test_column_of_remarks_is_skipped(load_file, content):
    settings = load_file(content).network.resolve_settings()
    assert (settings.regions, settings.round_trip_ms) == (("a", "b"), ((1, 70), (80, 1)))


def test_row_that_has_shifted_into_the_remarks_is_rejected(load_file):
    with pytest.raises(InputError):
        load_file(",a,b,Remarks\na,1,70,5,ok\nb,80,1,ok\n")


@pytest.mark.parametrize(
    ("content", "keys", "expected"),
    [
        (MATRIX.replace("95.5,2", "slow,2"), {}, "row 3, column 2: found 'slow'"),
        (MATRIX.replace("95.5,2", "-3,2"), {}, "row 3, column 2: found '-3'"),
        (MATRIX.replace("95.5,2", "2"), {}, "row 3, column 4: .* time from 'Washington, DC' to"),
        (MATRIX.replace("95.5,2", "95,5,2"), {}, "row 3, column 5: .* no region"),
        (MATRIX + "Tokyo,1,1,1", {}, "row 5, column 1: found 'Tokyo'; it is repeated"),
        (MATRIX.encode("cp1252"), {}, "row 1, column 2: .* UTF-8"),
        (";a;b\na;2;1.240\nb;1.240;2", {}, "row 2, column 3: .* thousands separator"),
        (b"PK\x03\x04\x00\x00", {}, "binary data"),
        ("x" * 200_000, {}, "row 1: expected at most"),
        ("".join(f"a,b{index},1\n" for index in range(1000)), {}, "row 1000, .* 1000 regions"),
        ("\n", {}, "no rows"),
        ("0,90,150\n90,0,110\n150,110,0", {}, "expected network.regions to name the 3 rows"),
        ("One-way latency\n" + MATRIX, {}, "network.round_trip_one_way"),
        ("# microseconds\n" + MATRIX, {}, "network.round_trip_unit"),
        ("a,b,0.24", {}, "network.round_trip_unit"),
        ("from,to,km\n" + PAIRS, {}, "network.round_trip_columns"),
        (MATRIX.replace("95.5,2", "0,2"), {}, "row 3, column 2: found '0'; no time from"),
        (MATRIX, {"regions": ["Tokyo", "Tokyo"]}, "'Tokyo' more than once"),
        (MATRIX, {"regions": ["Tokio"]}, "did you mean 'Tokyo'"),
        (MATRIX, {"round_trip_ms": [[1]]}, "expected one"),
        (MATRIX, {"round_trip_file": "absent.csv"}, "absent.csv: no such file"),
        (MATRIX, {"round_trip_file": 5}, "round_trip_file = 5: expected a quoted string"),
        (MATRIX, {"round_trip_file": "data:application/zstd;version=1;base64,AA"}, "damaged"),
    ],
    ids=lambda value: str(value)[-30:],
)
def test_invalid_file_is_rejected(load_file, content, keys, expected):
    with pytest.raises(InputError, match=expected):
        load_file(content, **keys)


def build_cities():
    positions = np.random.default_rng(1).permutation(217)
    return [f"city {index}" for index in range(217)], abs(positions[:, None] - positions).tolist()


def test_missing_cell_among_217_cities_gets_a_short_error(load_file):
    names, rows = build_cities()
    del rows[100][-1]
    lines = [["", *names], *([name, *row] for name, row in zip(names, rows, strict=True))]
    with pytest.raises(InputError, match=r"round trips.csv: row 102, column 218: .{,200}$"):
        load_file("\n".join(",".join(map(str, line)) for line in lines))
    with pytest.raises(InputError, match=r"^.{,50}\[100\], the row of 'city 100', has 216.{,99}$"):
        build_experiment({"network": {"regions": names, "round_trip_ms": rows}})


@pytest.mark.parametrize("node_count", [150, 217, 1000])
def test_nearby_cities_share_the_groups_of_the_relay_tree(node_count):
    names, rows = build_cities()
    network = {"regions": names, "round_trip_ms": rows}
    spec = build_experiment({"network": network, "cluster": {"node_count": node_count}})
    config = build_cluster_config(spec)
    sizes = Counter(config.locations)
    assert max(sizes.values()) <= config.fan_out and len(sizes) <= 1.2 * config.fan_out
    times_ms = [rows[zone][node % 217] for node, (zone, _) in enumerate(config.locations)]
    assert np.mean(times_ms) < np.mean(rows) / 5


@pytest.mark.parametrize("keys", [{"round_trip_fill": True}, {"regions": ["a", "b"]}])
@pytest.mark.parametrize(
    "rows",
    [
        "a        70 200\nb    70     120\nc   200 120\n",
        "a     2  70 200\nb         2 120\nc             2\n",
        "a     2  70 200\nb         2 120\nc   200 120   2\n",
    ],
)
def test_empty_cell_between_spaces_is_rejected(load_file, rows, keys):
    with pytest.raises(InputError, match=r'row [23]: found 2 times; expected 3, with "-"'):
        load_file("rtt   a   b   c\n" + rows, **keys)


@pytest.mark.parametrize(
    "content",
    [
        "rtt a b c\na - 70 200\nb - - 120\nc - - 2\n",
        "rtt a b c\na - 70 200\nb - - 120\nc - - -\n",
        "rtt a b c\na - - -\nb 70 - -\nc 200 120 -\n",
        "rtt a b c\na 2\nb 70 2\nc 200 120 2\n",
        "2\n70 2\n200 120 2\n",
        "2 ms,70 ms,200 ms\n70 ms,2 ms,120 ms\n200 ms,120 ms,2 ms\n",
    ],
)
def test_unambiguous_matrix_with_spaces_is_read(load_file, content):
    settings = load_file(content, regions=["a", "b", "c"]).network.resolve_settings()
    assert settings.round_trip_ms == ((2, 70, 200), (70, 2, 120), (200, 120, 2))


@pytest.mark.parametrize(("cell", "expected_ms"), [("200 ms", 200), ("200ms", 200), ("N/A", 20)])
def test_first_pair_is_not_a_header(load_file, cell, expected_ms):
    spec = load_file(f"a,b,{cell}\nb,a,20 ms\n", round_trip_columns=["1", "2", "3"])
    settings = spec.network.resolve_settings()
    assert (settings.regions, settings.round_trip_ms) == (("a", "b"), ((2, expected_ms), (20, 2)))
