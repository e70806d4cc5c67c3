"""The faults of a run as they happened, for its manifest."""

from msgspec.structs import replace

from gact.evidence.manifest import FaultRecord
from gact.faults.schedule import FaultTransition


class FaultLog:
    def __init__(self) -> None:
        self._records: list[FaultRecord] = []
        self._open_indexes: dict[int, int] = {}  # in `_records`, by the fault's index

    def record_transition(self, transition: FaultTransition, time_us: int) -> None:
        fault = transition.fault
        if transition.phase == "start":
            self._open_indexes[fault.index] = len(self._records)
            record = FaultRecord(
                index=fault.spec_index,
                kind=fault.spec.kind,
                nodes=fault.nodes,
                start_us=time_us,
                end_us=None,
                restart_disk=fault.spec.restart_disk,
                is_continuation=fault.spec.follow_leader and transition.time_us > fault.start_us,
            )
            self._records.append(record)
        elif transition.phase == "end":
            index = self._open_indexes.pop(fault.index)
            self._records[index] = replace(self._records[index], end_us=time_us)

    def list_records(self) -> tuple[FaultRecord, ...]:
        return tuple(self._records)
