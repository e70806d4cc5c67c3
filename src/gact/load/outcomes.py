"""Joins the offered load with the recorded answers: one row for each offered request."""

from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from gact.arrays import IntArray
from gact.evidence.clients import SessionEvidence, read_client_evidence
from gact.load.arrivals import RequestSchedule
from gact.load.upgrades import build_recorded_workload
from gact.load.workload import Workload, list_schedules
from gact.spec.experiment import ExperimentSpec


class RequestOutcomes(Struct, frozen=True):
    """An advised run and its control have the same rows, apart from the last three columns."""

    session: IntArray
    command_count: IntArray
    first_command_index: IntArray  # in the session's offered commands
    first_scheduled_us: IntArray
    last_scheduled_us: IntArray
    sequence: IntArray  # 0: the request was never sent
    acknowledged_us: IntArray  # -1: never
    acknowledged_height: IntArray  # of the block in the commit certificate; -1: never


def _iterate_request_outcomes(
    run_directory: Path, spec: ExperimentSpec
) -> Iterator[RequestOutcomes]:
    """Yield the rows of each session in turn, in scheduled order."""
    evidence = read_client_evidence(run_directory, spec.load.session_count)
    tables = _list_offered_tables(build_recorded_workload(spec, evidence))
    for session, session_evidence in enumerate(evidence.sessions):
        offered = tables[session]
        row_count = offered.shape[1]
        answers = _tabulate_answers(session_evidence, row_count)
        yield RequestOutcomes(np.full(row_count, session), *offered, *answers)


def read_request_outcomes(run_directory: Path, spec: ExperimentSpec) -> RequestOutcomes:
    parts = map(astuple, _iterate_request_outcomes(run_directory, spec))
    return RequestOutcomes(*(np.concatenate(column) for column in zip(*parts, strict=True)))


@lru_cache(1)  # each fork of a run has the run's workload
def _list_offered_tables(workload: Workload) -> list[IntArray]:
    return list(map(_tabulate_offered_requests, list_schedules(workload)))


def _tabulate_offered_requests(schedules: list[RequestSchedule]) -> IntArray:
    parts = [np.empty((4, 0), np.int64)]
    for schedule in schedules:
        starts, stops = schedule.bounds[:-1], schedule.bounds[1:]
        first_indexes = starts + schedule.first_command_index
        times_us = (schedule.first_scheduled_us, schedule.last_scheduled_us)
        parts.append(np.array((stops - starts, first_indexes, *times_us)))
    return np.concatenate(parts, axis=1)


def _tabulate_answers(evidence: SessionEvidence, row_count: int) -> IntArray:
    sequences = np.arange(1, evidence.signed_count + 1)
    rows = evidence.compute_request_indexes(sequences)
    sequences, rows = sequences[rows < row_count], rows[rows < row_count]
    table = np.full((3, row_count), -1)
    table[0] = 0
    table[0, rows] = sequences

    acknowledgements = evidence.acknowledgements
    indexes = acknowledgements["sequence"].searchsorted(sequences)
    table[1, rows] = np.append(acknowledgements["time_us"], -1)[indexes]
    table[2, rows] = np.append(acknowledgements["height"], -1)[indexes]
    return table
