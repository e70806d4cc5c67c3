"""Tabulates the advisor calls of one recorded run. docs/guide/training.md describes the columns."""

from bisect import bisect_right
from collections import Counter, defaultdict
from functools import lru_cache
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import polars as pl
from msgspec.structs import asdict, replace

from gact.advisors.answers import Answer, count_repeats, merge_parts, read_answers
from gact.advisors.observation_log import get_log_path, read_observations
from gact.arrays import FloatArray, IntArray
from gact.checks.guard.evaluation_groups import EvaluationGroup, iterate_evaluation_groups
from gact.checks.metrics.latency import Latencies
from gact.core.hint import Hint
from gact.core.hint_fields import NODE_LIST_FIELDS, NUMBER_FIELDS
from gact.evidence.advisor_status import ADVISOR_DIRECTORY, STATUS_FILE, AdvisorStatus
from gact.evidence.clients import read_client_evidence
from gact.evidence.documents import read_document
from gact.evidence.manifest import Manifest
from gact.experiment.reward import compute_default_reward
from gact.experiment.upgrades import rebuild_observations
from gact.guard.array_hints import read_array_hint
from gact.guard.hint_compaction import compact_hint
from gact.guard.hints import TRACED_PREFIX_BYTES, decode_hint, split_original
from gact.load.outcomes import read_request_outcomes
from gact.load.upgrades import build_recorded_workload
from gact.load.workload import list_schedules
from gact.spec.experiment import ExperimentSpec
from gact.transport.client_status import ClientStatus

Row = dict[str, Any]
_INTEGERS, _TEXTS = pl.List(pl.Int64), pl.List(pl.String)
_VIEW_TYPE = pl.Struct(
    {
        "view": pl.Int64,
        "leader": pl.Int64,
        "was_advised": pl.Boolean,
        "has_failed": pl.Boolean,
        "duration_us": pl.Int64,
    }
)
_BITMAP_COLUMNS = ("live_nodes", "voters")
_OBSERVATION_SCHEMA: dict[str, Any] = {
    **dict.fromkeys(("time_us", "round", "node_count", "leader"), pl.Int64),
    **dict.fromkeys(("trigger", "mode"), pl.String),
    **dict.fromkeys(("committed_height", "committed_command_count"), pl.Int64),
    **dict.fromkeys(("block_command_count", "block_bytes", "previous_round_us"), pl.Int64),
    **dict.fromkeys(("timeout_ms", "baseline_timeout_ms", "min_timeout_ms"), pl.Int64),
    **dict.fromkeys(("batch_limit", "baseline_batch_limit", "min_batch_limit"), pl.Int64),
    **dict.fromkeys(("backlog_count", "oldest_pending_age_us"), pl.Int64),
    "is_block_full": pl.Boolean,
    **dict.fromkeys(("recent_leaders", "block_session_counts"), _INTEGERS),
    "leader_outcomes": pl.List(_VIEW_TYPE),
    "clients": pl.Struct(dict.fromkeys(ClientStatus.__struct_fields__, pl.Int64)),
}
_ANSWER_SCHEMA: dict[str, Any] = {
    "hints": _TEXTS,
    **dict.fromkeys(("hint_count", "answer_latency_us"), pl.Int64),
    **{f"hint_{field.name}": pl.Int64 for field in NUMBER_FIELDS},
    **{f"hint_{field.name}": _INTEGERS for field in NODE_LIST_FIELDS},
}
_VERDICTS = ("applied", "rejected", "shadow_accepted", "superseded")
_APPLIED_COLUMNS = [f"applied_{field.name}" for field in NUMBER_FIELDS]
_GUARD_SCHEMA: dict[str, Any] = {
    **{f"{verdict}_count": pl.Int64 for verdict in _VERDICTS},
    **dict.fromkeys(("rejection_rules", "limits"), _TEXTS),
    **dict.fromkeys(_APPLIED_COLUMNS, pl.Int64),
}


def tabulate_calls(run_directory: Path, manifest: Manifest) -> pl.DataFrame:
    answers = merge_parts(read_answers(run_directory))
    if get_log_path(run_directory).exists():
        observations = list(read_observations(run_directory))
        if manifest.runtime != "sim":
            answers = _align_answers(answers, observations)
    else:
        observations = rebuild_observations(run_directory, manifest, answers, _OBSERVATION_SCHEMA)
    if manifest.runtime == "sim":  # its logs continue with empty answers after the advisor fails
        status = read_document(run_directory / ADVISOR_DIRECTORY / STATUS_FILE, AdvisorStatus)
        del answers[status.call_count :], observations[status.call_count :]
    _move_late_hints(answers)
    times_us = np.maximum.accumulate(np.array([answer.time_us for answer in answers], np.int64))
    tables = (
        _tabulate_observations(observations),
        _build_table([_describe_answer(item, manifest.spec) for item in answers], _ANSWER_SCHEMA),
        _build_table(_list_decisions(run_directory, manifest, answers, times_us), _GUARD_SCHEMA),
        _tabulate_clients(run_directory, manifest, times_us),
    )
    columns = [column for table in tables for column in table]
    return pl.DataFrame([pl.Series("call_index", range(len(answers)), pl.Int64), *columns])


def _align_answers(answers: list[Answer], observations: list[Row]) -> list[Answer]:
    """Return one answer per observation, although an advisor that hung or died may have none.

    Lines that were logged with a skipped call belong to the call before it.
    """
    calls = [(row["time_us"], row["round"]) for row in observations]
    by_call = {call: Answer(*call, 0, []) for call in calls}
    target = next(iter(by_call.values()), Answer(0, 0, 0, []))
    for answer in answers:
        if (call := (answer.time_us, answer.round)) in by_call:
            target = by_call[call] = answer
        else:
            target.lines += answer.lines
    return [by_call[call] for call in calls]


def _move_late_hints(answers: list[Answer]) -> None:
    """Move each late hint to its own call.

    The log has it at the time of its delivery, which a replay needs.
    """
    for answer in answers:
        if not answer.late_call_ids:
            continue
        lines, answer.lines = answer.lines, []
        ready_us, answer.latency_us = answer.time_us + answer.latency_us, 0
        for index, line in enumerate(lines):
            call_id = answer.late_call_ids.get(index)
            target = answer if call_id is None else answers[call_id]
            if not target.lines:
                target.latency_us = ready_us - target.time_us
            target.lines.append(line)


def _build_table(rows: list[Row], schema: dict[str, Any]) -> pl.DataFrame:
    """Polars parses nested values from JSON much faster than it converts Python's."""
    lines = msgspec.json.Encoder().encode_lines(rows)
    return pl.read_ndjson(lines, schema=schema) if rows else pl.DataFrame(schema=schema)


def _tabulate_observations(rows: list[Row]) -> pl.DataFrame:
    def list_members(bitmap: bytes | None) -> pl.Series | None:
        if bitmap is None:
            return None
        bits = np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")
        return pl.Series(bits.nonzero()[0].astype(np.int32))

    for row in rows:
        if "block_session_counts" in row:
            row["block_session_counts"] = list(row["block_session_counts"])
    return _build_table(rows, _OBSERVATION_SCHEMA).with_columns(
        pl.Series(name, [list_members(row.get(name)) for row in rows], pl.List(pl.Int32))
        for name in _BITMAP_COLUMNS
    )


def _decode_last_hint(line: bytes, spec: ExperimentSpec) -> Hint | None:
    """Of a hint with arrays, return that of its last node."""
    if (hint := decode_hint(line).hint) is None and (array_hint := read_array_hint(line, spec)):
        return array_hint.build_hint(-1) if array_hint.nodes else None
    return hint


def _describe_answer(answer: Answer, spec: ExperimentSpec) -> Row:
    lines = [line for line, _ in count_repeats(answer.lines)]
    hint = next(filter(None, (_decode_last_hint(line, spec) for line in lines[::-1])), Hint(0))
    return {
        "hints": [line.decode(errors="backslashreplace") for line in lines],
        "hint_count": len(answer.lines),
        "answer_latency_us": answer.latency_us,
        **{f"hint_{name}": value for name, value in asdict(hint).items()},
    }


def _list_decisions(
    run_directory: Path, manifest: Manifest, answers: list[Answer], times_us: IntArray
) -> list[Row]:
    """A traced hint belongs to the latest call before its arrival that has an equal hint.

    One that comes from arrays is identified by its `observed_round`.
    """

    @lru_cache(1 << 16)
    def identify_hint(line: bytes) -> Hint | bytes | None:
        """Ignore what the advisor's host may have rewritten."""
        received = decode_hint(line)
        if received.hint is None:
            return split_original(line)[0][:TRACED_PREFIX_BYTES]
        hint = replace(received.hint, nodes="all", call_delay_ms=0, call_age_ms=0)
        received = replace(received, hint=hint)
        return compact_hint(manifest.spec, received).hint

    def identify_line(line: bytes) -> Hint | bytes | int | None:
        if decode_hint(line).hint is None and (array_hint := read_array_hint(line, manifest.spec)):
            return array_hint.shared.observed_round
        return identify_hint(line)

    calls_by_hint: dict[Hint | bytes | int | None, list[int]] = defaultdict(list)
    for index, answer in enumerate(answers):
        for hint in set(map(identify_line, set(answer.lines))):
            calls_by_hint[hint].append(index)
    verdicts, rules, limits = ([Counter[str]() for _ in answers] for _ in range(3))
    parameters = [[Counter[int]() for _ in NUMBER_FIELDS] for _ in answers]
    for group in iterate_evaluation_groups(run_directory, manifest, arrival_bounds_us=times_us):
        outcome = group.outcome
        latest_index = int(times_us.searchsorted(group.arrival_us, "right")) - 1
        if outcome.excess_count and answers:
            verdicts[max(0, latest_index)]["rejected"] += outcome.excess_count * len(group.nodes)
            rules[max(0, latest_index)].update(["rate"])
        for record in outcome.hints:
            if (hint := identify_hint(record.raw)) not in calls_by_hint and isinstance(hint, Hint):
                hint = hint.observed_round
            indexes = calls_by_hint.get(hint) or [max(0, latest_index)]
            index = indexes[max(0, bisect_right(indexes, latest_index) - 1)]
            verdicts[index][record.verdict] += len(group.nodes)
            rules[index].update(record.rules)
            if record.verdict == "applied":
                limits[index].update(outcome.limits)
                for field, counts in zip(NUMBER_FIELDS, parameters[index], strict=True):
                    value, count = _find_commonest_value(group, field.name)
                    counts[value] += count
    rows = []
    for index, counters in enumerate(parameters):
        values = [counts.most_common(1)[0][0] for counts in counters if counts]
        rows.append(
            {
                **{f"{verdict}_count": verdicts[index][verdict] for verdict in _VERDICTS},
                "rejection_rules": sorted(rules[index]),
                "limits": sorted(limits[index]),
                **dict(zip(_APPLIED_COLUMNS, values, strict=False)),
            }
        )
    return rows


def _find_commonest_value(group: EvaluationGroup, name: str) -> tuple[int, int]:
    """Return that of a parameter, and how many of the evaluations have it."""
    if isinstance(values := getattr(group.parameters, name), int):
        return values, len(group.nodes)
    return Counter[int](values.tolist()).most_common(1)[0]


def _read_due_times_us(run_directory: Path, manifest: Manifest) -> IntArray:
    """Return a time for each row of `read_request_outcomes`."""
    evidence = read_client_evidence(run_directory, manifest.spec.load.session_count)
    sessions = list_schedules(build_recorded_workload(manifest.spec, evidence))
    times_us = [schedule.due_us for schedules in sessions for schedule in schedules]
    return np.concatenate([np.empty(0, np.int64), *times_us])


def _tabulate_clients(run_directory: Path, manifest: Manifest, times_us: IntArray) -> pl.DataFrame:
    """A step lasts from its call to the next one, or to the end of the run.

    As in an observation's `clients`, a request and its wait so far count once it is due.
    """
    spec = manifest.spec
    outcomes = read_request_outcomes(run_directory, spec)
    latencies = Latencies(outcomes, manifest.end_us, 1000 * spec.load.timeout_ms)
    edges_us = np.append(times_us, times_us.max(initial=manifest.end_us))
    scheduled_us, finished_us = latencies.scheduled_us, latencies.finished_us
    due_us = _read_due_times_us(run_directory, manifest)
    counts = outcomes.command_count.astype(float)

    def sum_until_edges(event_times_us: IntArray, weights: FloatArray) -> FloatArray:
        sums = np.bincount(edges_us.searchsorted(event_times_us), weights, len(edges_us))
        return sums[: len(edges_us)].cumsum().astype(float)

    def integrate_count_s(event_times_us: IntArray) -> FloatArray:
        visible_us = np.maximum(event_times_us, due_us)
        totals = sum_until_edges(visible_us, counts)
        return (edges_us * totals - sum_until_edges(visible_us, counts * event_times_us)) / 1e6

    offered_counts = np.diff(sum_until_edges(due_us, counts))
    acknowledged = counts * latencies.is_acknowledged
    acknowledged_counts = np.diff(sum_until_edges(finished_us, acknowledged))
    sums_us = np.diff(sum_until_edges(finished_us, acknowledged * (finished_us - scheduled_us)))
    waits_s = np.diff(integrate_count_s(scheduled_us) - integrate_count_s(finished_us))
    rate_per_s, timeout_ms = spec.load.rate_per_s, spec.cluster.base_timeout_ms
    table = pl.DataFrame(
        {
            "step_duration_s": np.diff(edges_us) / 1e6,
            "step_offered_count": offered_counts.astype(np.int64),
            "step_acknowledged_count": acknowledged_counts.astype(np.int64),
            "step_latency_mean_ms": sums_us / 1000,
            "step_wait_s": waits_s,
            "reward": compute_default_reward(
                offered_counts, acknowledged_counts, waits_s, rate_per_s, timeout_ms
            ),
        }
    )
    mean_ms = pl.col("step_latency_mean_ms") / pl.col("step_acknowledged_count")
    return table.with_columns(mean_ms.fill_nan(None))
