"""Builds, reads and rewrites traces as plain lists of [entry, value] per node."""

from collections import defaultdict

import numpy as np
from msgspec.structs import asdict, replace

from gact.core.parameters import NodeObservation
from gact.evidence.entries import Arrival, Delivery, HintRecord, Observation, RecordedOutcome
from gact.evidence.manifest import read_manifest, write_manifest
from gact.evidence.reader import iterate_segments
from gact.faults.episodes import plan_forks
from gact.runtime.sim.experiment import run_sim
from gact.spec.experiment import build_control_spec
from gact.spec.loading import build_experiment
from gact.trace.archive import ArchiveRecorder

OBSERVATION = Observation("qc", 1, 0, False, 0, False, True, 0, True, 0, 0, 0, 0, False, ())
OUTCOME = RecordedOutcome(
    (), 0, "baseline", "start", 2000, 50_000, -1, (), 2000, 50_000, (), 500, 1000
)


def build_node_observation(node, time_us, **changes):
    fields = asdict(OBSERVATION) | {"voters": b"", "leader_outcome": None, "peer_delays": ()}
    fields |= {"node": node, "time_us": time_us, "previous_round_us": 0}
    return NodeObservation(**fields | {"backlog_count": 0, "oldest_pending_age_us": 0} | changes)


def build_evaluation(round_number, time_us, raw=b'{"observed_round": 1}'):
    outcome = replace(OUTCOME, hints=(HintRecord(raw, "shadow_accepted", ()),))
    return [
        [Delivery(raw), time_us - 7],
        [Arrival(), time_us - 7],
        [replace(OBSERVATION, round=round_number), time_us],
        [outcome, 400_000],
    ]


def simulate_experiment(directory, has_control=True, **tables):
    spec = build_experiment({"load": {"rate_per_s": 200, "session_count": 2}} | tables)
    arms = {"advised": spec} | ({"control": build_control_spec(spec)} if has_control else {})
    for name, arm_spec in arms.items():
        (directory / name).mkdir(parents=True)
        run_sim(arm_spec, directory / name, None, plan_forks(arm_spec) if has_control else ())
    return directory


def read_records(run_directory):
    records = defaultdict(list)
    for segment in iterate_segments(run_directory):
        for node, entry, value in segment.iterate_records(np.arange(len(segment.indexes))):
            records[node].append([entry, value])
    return dict(records)


def write_records(run_directory, records, node_count, window_us=10**12):
    """Start a segment at each multiple of `window_us` in the observations' times."""
    windows = defaultdict(list)
    for node, node_records in records.items():
        window = next_window = 0
        for entry, value in node_records:
            windows[window].append((node, entry, value))
            if isinstance(entry, Observation):
                next_window = max(window, value // window_us)
            elif isinstance(entry, RecordedOutcome):
                window = next_window
    recorder = ArchiveRecorder(run_directory, node_count)
    for window in sorted(windows):
        for record in windows[window]:
            recorder.record_entry(*record)
        recorder.flush()
    return recorder.close()


def update_manifest(run_directory, **changes):
    write_manifest(run_directory, replace(read_manifest(run_directory), **changes))
