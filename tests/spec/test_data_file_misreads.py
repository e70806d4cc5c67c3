"""Files that have a plausible wrong reading: each gives its author's values, or is refused."""

import pytest

from gact.errors import InputError
from gact.spec.data import times
from gact.spec.data.urls import decode_data_url
from gact.spec.loading import build_experiment
from gact.spec.rate_trace import RateTrace

ROWS = ",a,b\na,0,70\nb,70,0\n"
SERIES = {"rate_layout": "series", "rate_columns": ["rps"]}


@pytest.fixture
def read_round_trip_ms(tmp_path):
    def read_content(content):
        (tmp_path / "data.csv").write_text(content, "utf-8")
        spec = build_experiment({"network": {"round_trip_file": "data.csv"}}, "test", tmp_path)
        return spec.network.resolve_settings().round_trip_ms[0][1]

    return read_content


@pytest.fixture
def read_trace(tmp_path):
    def read_content(content, **keys):
        (tmp_path / "data.csv").write_text(content, "utf-8")
        spec = build_experiment({"load": {"rate_file": "data.csv", **keys}}, "test", tmp_path)
        return decode_data_url(spec.load.rate_file, RateTrace, "rate_file")

    return read_content


def format_rates(name, cells):
    return f"{name},rps\n" + "".join(f"{cell},{index + 1}\n" for index, cell in enumerate(cells))


@pytest.mark.parametrize(
    ("expected_ms", "labels"),
    [
        (70, ["RTT (mS)", "RTT (mSec)", "rttMS", "milli-seconds", "Region(s)", "Source(s)"]),
        (70, ["Average", "USER", "Regions", "from/to", "Sections", "RTT (avg)"]),
        (0.07, ["RTT (usecs)", "RTT (\u00b5Sec)", "rttUs", "RTT_US", "Latency in MicroSeconds"]),
        (70_000, ["RTT(s)", "rtt_s", "from/to (seconds)"]),
    ],
)
def test_label_gives_its_unit(read_round_trip_ms, expected_ms, labels):
    assert {read_round_trip_ms(label + ROWS) for label in labels} == {expected_ms}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        *(
            (label + ROWS, "round_trip_unit")
            for label in (
                "US region",
                "US",
                "US latency",
                "us-east",
                "RTT (cs)",
                "Sekunden",
                "rttus",
            )
        ),
        (ROWS + "# in microseconds\n", "round_trip_unit"),
        ("rtt_us" + ROWS.replace("70", "70 ms"), "round_trip_unit"),
        ("from,to,rtt,unit\na,b,70,us\na,c,70,ms\nb,c,9,ms", "round_trip_unit"),
        ('source,destination,rtt_ms\na,b,"70,125"\n', "decimal mark"),
        (',a,b\na,0,"70,120"\nb,"70,120",0', "decimal mark"),
        (',a,b\na,2,"70,125"\nb,70,2', "decimal mark"),
        (",a,b,Mean\na,0,70,35\nb,70,0,35\nMean,35,35,35", "remove the summary"),
    ],
)
def test_doubtful_round_trips_are_refused(read_round_trip_ms, content, message):
    with pytest.raises(InputError, match=message):
        read_round_trip_ms(content)


@pytest.mark.parametrize(
    ("name", "cells", "step_s"),
    [
        ("time", ["24/03/09 23:00:00", "24/03/10 00:00:00"], 3600),
        ("time", ["31.01.24 23:00", "01.02.24 00:00"], 3600),
        ("time", ["2024-01-31 13:00:00-05:00", "2024-01-31T19:00Z"], 3600),
        ("time (hh:mm)", ["00:00", "00:30"], 1800),
        ("time (mSec)", [0, 1000], 1),
        ("time", [0, 100, 200, 300], 100),
        ("time", [100, 200, 300], 100),
        ("time_s", [235958, 235959], 1),
        ("hour", [0, 1, 2], 3600),
    ],
)
def test_times_give_their_step(read_trace, name, cells, step_s):
    trace = read_trace(format_rates(name, cells))
    assert (set(trace.lengths_us), trace.rates[:2]) == ({step_s * 10**6}, (1, 2))


@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("day", [20240130, 20240131, 20240201]),
        ("day", [240130, 240131, 240201]),
        ("hour", [2024013123, 2024020100]),
        ("hour", ["0000", "0100", "0200"]),
        ("time", [203558, 203559, 203600]),
        ("time", ["093000", "093100"]),
        ("time", [930, 945, 1000]),
        ("time", [0, 15, 30, 45, 100, 115]),
        ("time", [1300, 1315, 1330]),
        ("time_s", [1700000000000, 1700000001000]),
        ("time", ["2024-01-31 13.30", "2024-01-31 13.45"]),
        ("time", ["2024-01-31 09:00-10:00", "2024-01-31 10:00-11:00"]),
        ("time (mm:ss)", ["00:00", "00:30", "01:00"]),
        ("elapsed", ["0:00", "0:30"]),
    ],
)
def test_doubtful_times_are_refused(read_trace, name, cells):
    with pytest.raises(InputError, match=r"load\.rate_time_format"):
        read_trace(format_rates(name, cells))


@pytest.mark.parametrize(
    ("content", "keys", "message"),
    [
        (format_rates("time", ["11:00", "12:00", "1:00"]), {}, "row 4.*wrap"),
        (format_rates("t", ["59:58", "59:59", "00:00"]), {"rate_time_format": "%M:%S"}, "wrap"),
        (
            format_rates("t", ["12-30", "12-31", "01-01"]),
            {"rate_time_format": "%m-%d", "rate_columns": ["t", "rps"]},
            "wrap",
        ),
        ("timestamp,status_200\n0,100\n1.25,2000\n1.3,3", {}, "rate_columns"),
        ("timestamp,bytes\n0,100\n1.25,2000\n2.25,3", {}, "rate_columns"),
        ("timestamp,host,bytes\n0,a,1\n0,b,2\n1,a,3\n1,b,4", {}, "rate_columns"),
        ("slot,rps\na,5\nb,6\nGesamt,11", SERIES, "row 4.*summary"),
        ("slot,rps\na,5\nb,6\nDaily mean,5.5", SERIES, "row 4.*summary"),
        ("slot,rps\n1,5\n2,6\n,11", SERIES, "row 4.*summary"),
    ],
)
def test_doubtful_rows_are_refused(read_trace, content, keys, message):
    with pytest.raises(InputError, match=message):
        read_trace(content, **keys)


@pytest.mark.parametrize(
    "content", ["slot,rps\na,5\nb,6\nTotal:,11\n", ",slot,rps\n,a,5\n,b,6\n,Total,11\n"]
)
def test_row_of_totals_is_skipped(read_trace, content):
    assert read_trace(content, **SERIES).rates == (5, 6)


@pytest.mark.parametrize("content", ["rps\n5\n5\n10", "slot,rps\na,5\nb,5\nc,10"])
def test_rate_may_equal_the_sum_of_the_others(read_trace, content):
    assert read_trace(content, **SERIES).rates == (5, 5, 10)


def test_long_file_is_refused_before_its_times_are_parsed(read_trace, monkeypatch):
    monkeypatch.setattr("gact.spec.data.rate_file.MAX_INTERVAL_COUNT", 2)
    monkeypatch.setattr(times, "parse_block", None)
    with pytest.raises(InputError, match="row 4: expected at most 2"):
        read_trace(format_rates("time", ["10:00", "10:01", "10:02"]))


@pytest.mark.parametrize(
    ("title", "time_format"), [("", "2024-01-30 {:02}:00-05:00"), ("# req/s\n", "{:02}:00")]
)
def test_negative_zone_and_unit_of_the_rate_leave_hours_readable(read_trace, title, time_format):
    trace = read_trace(title + format_rates("time", map(time_format.format, range(24))))
    assert trace.lengths_us == (3_600_000_000,) * 24
