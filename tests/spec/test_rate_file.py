import tomllib

import pytest

from gact.errors import InputError
from gact.experiment.identity import compute_input_digest
from gact.spec.data.urls import decode_data_url
from gact.spec.loading import build_experiment, format_experiment
from gact.spec.rate_trace import RateTrace
from gact.verdict.phases import list_phases

RATES = "time_s,rate\n0,1000\n1,3000\n2,0\n3,4000\n"
BLOCK_COUNTS = """number,timestamp,transaction_count
1,1700000000,12
2,1700000012,300
3,1700000036,24
"""
ACCESS_LOG = "".join(
    f'host - - [17/May/2015:10:05:0{second} +0000] "GET / HTTP/1.1" 200 512 "-" "A (b; c, d)"\n'
    for second in (1, 1, 3)
)
REQUEST_TIMES_S = (0.5, 1.1, 1.2, 1.2, 3.9, 3, 3.25, 3.5)


def format_rates(times, header="time,rate"):
    rows = zip(times, (1, 3, 0, 4), strict=True)
    return "\n".join([header, *(f"{time},{rate}" for time, rate in rows)])


def list_midnight_times(first_date, second_date):
    return [f"{first_date}23:59:59", *(f"{second_date}00:00:0{second}" for second in range(3))]


@pytest.fixture
def load_file(tmp_path):
    def load_content(content, duration_s=4, **keys):
        (tmp_path / "rates.csv").write_text(content, "utf-8")
        table = {"duration_s": duration_s, "load": {"rate_file": "rates.csv", **keys}}
        return build_experiment(table, "test", tmp_path)

    return load_content


@pytest.mark.parametrize(
    "content",
    [
        RATES,
        "3 4\n2 0\n1 3\n0 1\n",
        "\ufeffTraffic;\r\nTime;Load\r\n0;0,5\r\n1;1,5\r\n;\r\n2;0\r\n3;2\r\nTotal;4\r\n",
        RATES.replace("1000", '"1,000"'),
        ",count,bytes,time (ms)\n0,1,9,0\n1,3,9,1000\n2,0,9,2000\n3,4,9,3000",
        format_rates(range(0, 4000, 1000), "# time_ms,rate"),
        format_rates(range(1_700_000_000_000, 1_700_000_004_000, 1000), ""),
        format_rates(list_midnight_times("1998-04-30 ", "1998-05-01 "), "period,count"),
        format_rates(list_midnight_times("30.04.1998,", "01.05.1998,"), "date,time,requests"),
        format_rates(list_midnight_times("4/30/98 ", "5/1/98 ")),
        format_rates(list_midnight_times("", "")),
        format_rates(["11:59:58 AM", "11:59:59 AM", "12:00:00 PM", "12:00:01 PM"]),
        format_rates(
            ["2024-03-31T01:59:59+01:00", *(f"2024-03-31T03:00:0{s}+02:00" for s in "012")]
        ),
        "\n".join(str(1_700_000_000 + time_s) for time_s in REQUEST_TIMES_S),
        "\n".join(
            f'host - - [01/Jul/1995:00:00:0{int(time_s)} -0400] "GET / HTTP/1.0" 200 6245'
            for time_s in REQUEST_TIMES_S
        ),
        "TIMESTAMP,ContextTokens,Request tokens\n"
        + "\n".join(f"2023-11-16 18:15:4{time_s:.7f},374,44" for time_s in REQUEST_TIMES_S),
    ],
)
def test_every_form_gives_the_same_rates(load_file, content):
    assert load_file(content).load.list_rate_segments(4) == ([0, 1, 2, 3, 4], [0.5, 1.5, 0, 2])


@pytest.mark.parametrize(
    ("duration_s", "keys", "expected_times_s", "expected_multipliers"),
    [
        (1.5, {}, [0, 1, 1.5], [0.6, 1.8]),
        (3, {"rate_start_s": 2}, [0, 1, 2, 3], [0, 2.4, 0.6]),
        (1, {"rate_speedup": 4}, [0, 0.25, 0.5, 0.75, 1], [0.5, 1.5, 0, 2]),
        (2, {"bursts": [{"window_s": [0.5, 1.5]}]}, [0, 0.5, 1, 1.5, 2], [0.5, 1, 3, 1.5]),
    ],
)
def test_trace_is_fitted_to_the_run(
    load_file, duration_s, keys, expected_times_s, expected_multipliers
):
    times_s, multipliers = load_file(RATES, duration_s, **keys).load.list_rate_segments(duration_s)
    assert (times_s, multipliers) == (expected_times_s, pytest.approx(expected_multipliers))


@pytest.mark.parametrize(
    ("content", "keys", "expected"),
    [
        (RATES.replace("3000", ""), {}, r"rates\.csv: row 3, column 2: found an empty cell"),
        (RATES.replace("3000", "-1"), {}, "row 3, column 2: found '-1'"),
        (RATES.replace("3000", "3,000"), {}, "row 3: found 3 cells; expected 2"),
        (RATES.replace("\n0,", "\n#DIV/0!,"), {}, "row 2, column 1: found '#DIV/0!'; it is not"),
        (RATES + "1,5", {}, "row 6, column 1: found '1'; row 3 has the same time"),
        ("time,bytes\n0,9\n1,9\n3,9", {}, "row 1: .* load.rate_columns"),
        ("1,17.5,200\n2,17.6,200", {}, "row 1: .* load.rate_columns"),
        ("time,east,west\n0,1,2\n1,1,2", {}, "row 1: .* load.rate_columns"),
        (format_rates(list_midnight_times("1/2/24 ", "1/3/24 ")), {}, "row 3, .* day or the month"),
        (
            format_rates(list_midnight_times("2023-02-28 ", "2023-02-29 ")),
            {},
            "row 3, .* known time",
        ),
        (
            format_rates([45322.1, 45322.2, 45322.3, 45322.4]),
            {},
            "row 2, column 1: .*_time_format",
        ),
        (format_rates(["10:00", "11:00", "99:00", "13:00x"]), {}, "row 4, column 1: found '99:00'"),
        ("time,api\n0,NaN\n1,10\n2,10", {}, "load.rate_columns"),
        ("hour_of_day,rate\n0,1\n1,5\n2,1", {}, "load.rate_columns"),
        ("hour_of_day,rate\n0,1\n1,5", {"rate_columns": ["1", "2"]}, "load.rate_time_format"),
        ("hour,rate\n22,1\n23,5\n0,1", {}, "load.rate_time_format"),
        ("# times in ms\n0,1\n1000,5\n2000,1", {}, "load.rate_time_format"),
        ("time,rate\n1998043012,1\n1998043013,5", {}, "load.rate_time_format"),
        ('time,path\n10:00:00,"/x\n10:00:01,/x\n10:00:01,"/y\n', {}, "row 2: a quotation mark"),
        ("5\n40\n40\n12\n7", {}, 'load.rate_layout = "series"'),
        (BLOCK_COUNTS, {}, "load.rate_layout"),
        (ACCESS_LOG + "truncated", {}, "row 4: expected a line of an access log"),
        ("time,rate\n", {}, "no values"),
        (RATES, {"rate_time_format": "%S%S"}, "row 2, column 1: .* known time"),
        ("0,0\n10,5", {}, "no commands from 0 s to 4 s"),
        (RATES, {"rate_columns": ["time_s", "rps"]}, "row 1: load.rate_columns has 'rps'"),
        (RATES, {"rate_start_s": 4}, "expected less than the 4 s"),
        (RATES, {"rate_speedup": 1e9}, "repeats 1000000000 times"),
        (RATES, {"rate_per_s": 6e6}, "peak rate of 12000000"),
    ],
)
def test_invalid_file_is_rejected(load_file, content, keys, expected):
    with pytest.raises(InputError, match=expected):
        load_file(content, **keys)


@pytest.mark.parametrize(
    ("content", "keys", "expected_lengths_s", "expected_rates"),
    [
        (ACCESS_LOG, {}, [1, 1, 1], [2, 0, 1]),
        ("timestamp,avg_rps,p99_ms\n0,10,5\n2,20,5\n3,30,5", {}, [2, 1, 1], [10, 20, 30]),
        (BLOCK_COUNTS, {"rate_layout": "trailing-counts"}, [12, 12, 24], [1, 25, 1]),
        (BLOCK_COUNTS, {"rate_layout": "counts"}, [12, 24, 24], [1, 12.5, 1]),
        ("5\n40\n12", {"rate_layout": "series", "rate_time_format": "min"}, [60] * 3, [5, 40, 12]),
        (
            "a,b\n0,1\n1,5",
            {"rate_columns": ["a", "b"], "rate_time_format": "h"},
            [3600] * 2,
            [1, 5],
        ),
        (
            "t,rate\n1998043023,1\n1998050100,5",
            {"rate_time_format": "%Y%m%d%H"},
            [3600] * 2,
            [1, 5],
        ),
    ],
)
def test_file_gives_its_rates(load_file, content, keys, expected_lengths_s, expected_rates):
    trace = decode_data_url(load_file(content, **keys).load.rate_file, RateTrace, "rate_file")
    assert [length_us / 1e6 for length_us in trace.lengths_us] == expected_lengths_s
    assert list(trace.rates) == expected_rates


def test_loading_logs_what_was_read(load_file, caplog):
    with caplog.at_level("INFO", "gact"):
        load_file(RATES)
    assert caplog.messages[0].endswith(
        "rates.csv: read 4 rates in column 'rate', times in column 'time_s' (s); "
        "4 s with rates from 0 to 4000"
    )


def test_identity_follows_the_content_and_survives_formatting(load_file):
    spec, changed = load_file(RATES), load_file(RATES.replace("4000", "4001"))
    assert compute_input_digest(spec, "sim") != compute_input_digest(changed, "sim")
    assert build_experiment(tomllib.loads(format_experiment(spec))) == spec


def test_only_the_peak_of_a_day_is_a_disturbed_phase(load_file):
    rates = [500 if 40_000 <= second < 43_000 else 90 + second % 21 for second in range(86_400)]
    spec = load_file("\n".join(f"{second},{rate}" for second, rate in enumerate(rates)), 86_400)
    phases = [(phase.start_s, phase.is_quiet) for phase in list_phases(spec)]
    assert phases == [(0, True), (39_998, False), (43_010, True)]
