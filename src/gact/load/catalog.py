"""Random access to the commands of a finished run, rebuilt from its specification."""

from bisect import bisect_right
from functools import lru_cache
from pathlib import Path

import numpy as np

from gact.evidence.clients import read_client_evidence
from gact.load.arrivals import RequestSchedule
from gact.load.upgrades import build_recorded_workload
from gact.load.workload import CommandChunk
from gact.spec.experiment import ExperimentSpec
from gact.state.commands import Commands

_CACHED_CHUNKS_PER_SESSION = 3


class RequestCatalog:
    def __init__(self, run_directory: Path, spec: ExperimentSpec) -> None:
        session_count = spec.load.session_count
        evidence = read_client_evidence(run_directory, session_count)
        self._workload, self._evidence = build_recorded_workload(spec, evidence), evidence.sessions
        self._iterators = list(map(self._workload.iterate_schedules, range(session_count)))
        self._schedules: list[list[RequestSchedule]] = [[] for _ in range(session_count)]
        self._get_chunk = lru_cache(_CACHED_CHUNKS_PER_SESSION * session_count)(self._build_chunk)

    def get_commands(self, session: int, sequence: int) -> Commands:
        """Raise KeyError if the load has no such request."""
        if not 0 <= session < len(self._schedules) or not 0 < sequence < 1 << 62:
            raise KeyError((session, sequence))
        request_index = int(
            self._evidence[session].compute_request_indexes(np.array([sequence]))[0]
        )
        schedules = self._schedules[session]
        while (
            not schedules
            or schedules[-1].first_request_index + len(schedules[-1].due_us) <= request_index
        ):
            schedule = next(self._iterators[session], None)
            if schedule is None:
                raise KeyError((session, sequence))
            schedules.append(schedule)
        index = (
            bisect_right(
                schedules, request_index, key=lambda schedule: schedule.first_request_index
            )
            - 1
        )
        chunk = self._get_chunk(session, index)
        return chunk.get_commands(request_index - schedules[index].first_request_index)

    def _build_chunk(self, session: int, chunk_index: int) -> CommandChunk:
        return self._workload.build_chunk(self._schedules[session][chunk_index])
