"""A generated data file gives the values from which it was written, or is refused."""

import csv
import io
from collections import Counter
from datetime import UTC, datetime, timedelta
from itertools import accumulate, combinations, product
from random import Random

import pytest

from gact.errors import InputError
from gact.spec.data.urls import decode_data_url
from gact.spec.loading import build_experiment
from gact.spec.rate_trace import RateTrace

SEED_COUNT = 1500
START = datetime(2024, 1, 2, 23, 59, tzinfo=UTC)
TIME_NAMES = ("time", "Timestamp", "t", "when", "Zeit", "created_at")
UNIT_SCALES = {"time_s": 1, "time (ms)": 1000, "ms_since_start": 1000, "elapsed_us": 10**6}
RATE_NAMES = ("rate", "rps", "avg_rps", "Requests per second", "api", "Last", "http.rate.1m")
COUNT_NAMES = ("count", "requests", "transaction_count", "Hits")
EXTRA_NAMES = ("p99_ms", "error_rate", "bytes", "response_time", "number", "requests_total", "cpu")


def format_file(rng, header, rows, titles):
    """Return the rows as a spreadsheet or a script might save them."""
    delimiter = rng.choice(",,,;\t|")
    if delimiter == ";":
        rows = [[str(x).replace(".", ",") if type(x) is float else x for x in row] for row in rows]
    rows = [header, *rows] if header else rows
    if rng.random() < 0.2:
        rows = [[*row, ""] for row in rows]
    if rng.random() < 0.2:
        rows.insert(rng.randrange(len(rows)), [""] * len(rows[0]))
    text = io.StringIO()
    quoting = rng.choice((csv.QUOTE_MINIMAL, csv.QUOTE_ALL))
    csv.writer(text, delimiter=delimiter, quoting=quoting).writerows(rows)
    content = "".join(f"{rng.choice(('', '# '))}{title}\n" for title in titles) + text.getvalue()
    return content.encode(rng.choice(("utf-8", "utf-8-sig", "utf-16")))


def draw_time_column(rng, times_s):
    """Return a name, and the cells."""
    form = rng.choice(("unit", "seconds", "unix", "text"))
    if form == "unit":
        name = rng.choice(list(UNIT_SCALES))
        return name, [time_s * UNIT_SCALES[name] for time_s in times_s]
    name = rng.choice(TIME_NAMES)
    if form == "seconds":
        return name, times_s
    if form == "unix":
        scale = rng.choice((1, 10**3, 10**6, 10**9))
        return name, [(int(START.timestamp()) + time_s) * scale for time_s in times_s]
    formats = ("%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%SZ", "%d.%m.%Y %H:%M:%S", "%H:%M:%S")
    time_format = rng.choice(
        (*formats, "%m/%d/%Y %I:%M:%S %p", "%d/%m/%y %H:%M:%S", "%Y%m%d%H%M%S")
    )
    return name, [f"{START + timedelta(seconds=time_s):{time_format}}" for time_s in times_s]


def add_columns(rng, columns, extra_names, row_count):
    for name in rng.sample(extra_names, rng.choice((0, 0, 1, 2))):
        columns.append((name, [rng.randrange(1, 900) for _ in range(row_count)]))
    if rng.random() < 0.2:
        columns.append(("comment", [rng.choice(("", "ok", "a, b; c")) for _ in range(row_count)]))
    rng.shuffle(columns)
    return [name for name, _ in columns], list(zip(*(cells for _, cells in columns), strict=True))


def generate_rate_file(rng):
    """Return the content, and the lengths in seconds and the rates of its intervals."""
    layout, titles = rng.choice(("rates", "counts", "requests")), ["Traffic"] * (rng.random() < 0.3)
    if layout == "requests":
        rates = [rng.randrange(2, 5), *(rng.randrange(5) for _ in range(80)), 3]
        lengths_s = [1] * len(rates)
        times_s = [second for second, count in enumerate(rates) for _ in range(count)]
        columns, extra_names = (
            [draw_time_column(rng, times_s)],
            ("status", "bytes", "user_id", "cpu"),
        )
    else:
        step_s, has_gaps = rng.choice((1, 5, 60)), rng.random() < 0.4
        lengths_s = [step_s * rng.choice((1, 1, 1, 1 + has_gaps)) for _ in range(30)]
        times_s = list(accumulate(lengths_s, initial=0))
        lengths_s.append(lengths_s[-1])
        cells = rates = [rng.randrange(1, 40_000) / 4 for _ in lengths_s]
        if layout == "counts":
            cells = [rate * length_s for rate, length_s in zip(rates, lengths_s, strict=True)]
        if rng.random() < 0.1:
            cells = [rng.choice(("NaN", "", "n/a")), *cells[1:]]
        name = rng.choice(RATE_NAMES if layout == "rates" else COUNT_NAMES)
        columns, extra_names = [draw_time_column(rng, times_s), (name, cells)], EXTRA_NAMES
    has_header = columns[0][0] in UNIT_SCALES or rng.random() < 0.8
    header, rows = add_columns(rng, columns, extra_names, len(times_s))
    rows = rows[:: rng.choice((1, 1, -1))]
    return format_file(rng, has_header and header, rows, titles), lengths_s, rates


def generate_round_trip_file(rng):
    """Return the content, and the milliseconds by source and destination."""
    names = rng.sample(("Zürich", "Tokyo", "Lima", "São Paulo", "us-east-1", "Perth"), 4)
    times_ms = {pair: rng.randrange(20, 1200) / 4 for pair in combinations(names, 2)}
    times_ms |= {(b, a): value for (a, b), value in times_ms.items()}
    label, scale = rng.choice(
        [
            ("rtt_ms", 1),
            ("latency", 1),
            ("avg", 1),
            ("RTT (us)", 1000),
            ("rtt_seconds_avg", 0.001),
            ("one-way delay ms", 0.5),
            ("rtt", 1000),
            ("rtt", 0.001),
            ("ping_usec_p50", 1000),
        ]
    )
    cells = {pair: float(round(value * scale, 6)) for pair, value in times_ms.items()}
    if rng.random() < 0.5:
        filler, omits_triangle = rng.choice(("", "-", 0, "NaN")), rng.random() < 0.4
        for source, destination in product(names, names):
            is_lower = names.index(source) > names.index(destination)
            if source == destination or (is_lower and omits_triangle) or rng.random() < 0.02:
                cells[source, destination] = filler
        rows = [[source, *(cells[source, other] for other in names)] for source in names]
        if rng.random() < 0.1:
            return format_file(rng, None, [row[1:] for row in rows], [label]), times_ms
        rng.shuffle(rows)
        corner, titles = rng.choice(((label, []), ("", [label]), ("City", ["Times", label])))
        return format_file(rng, [corner, *names], rows, titles), times_ms
    pairs = list(cells)[: rng.choice((6, 12))]
    ends = rng.choice((("source", "destination"), ("From", "To"), ("src_region", "dst_region")))
    columns = [(name, [pair[index] for pair in pairs]) for index, name in enumerate(ends)]
    columns.append((label, [cells[pair] for pair in pairs]))
    extra_names = (
        "avg_loss",
        "rtt_max",
        "min",
        "time",
        "jitter_ms",
        "source_port",
        "km",
        "avg_hops",
    )
    return format_file(rng, *add_columns(rng, columns, extra_names, len(pairs)), []), times_ms


def load_or_refuse(path, content, table):
    path.write_bytes(content)
    try:
        return build_experiment(table, "test", path.parent)
    except InputError:
        return None


def test_rate_file_gives_its_rates_or_is_refused(tmp_path):
    counts = Counter()
    for seed in range(SEED_COUNT):
        content, lengths_s, rates = generate_rate_file(Random(seed))
        spec = load_or_refuse(tmp_path / "a.csv", content, {"load": {"rate_file": "a.csv"}})
        counts[spec is None] += 1
        if spec is not None:
            trace = decode_data_url(spec.load.rate_file, RateTrace, "rate_file")
            assert [length_us / 1e6 for length_us in trace.lengths_us] == lengths_s, seed
            scale = rates[0] / trace.rates[0]
            assert [rate * scale for rate in trace.rates] == pytest.approx(rates), seed
    assert min(counts[False], counts[True]) > SEED_COUNT / 5


def test_round_trip_file_gives_its_times_or_is_refused(tmp_path):
    counts = Counter()
    for seed in range(SEED_COUNT):
        content, times_ms = generate_round_trip_file(Random(seed))
        spec = load_or_refuse(
            tmp_path / "a.csv", content, {"network": {"round_trip_file": "a.csv"}}
        )
        counts[spec is None] += 1
        if spec is not None:
            settings = spec.network.resolve_settings()
            rows = dict(zip(settings.regions, settings.round_trip_ms, strict=True))
            actual = {(a, b): rows[a][settings.regions.index(b)] for a, b in times_ms}
            assert (len(rows), actual) == (4, pytest.approx(times_ms)), seed
    assert min(counts[False], counts[True]) > SEED_COUNT / 5
