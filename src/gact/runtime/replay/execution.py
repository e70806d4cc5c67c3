"""Re-executes a group of live nodes in one process. They share all pure work."""

import heapq
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from gact.core.effects import Effect, Transmission
from gact.evidence.compare import NODE_OUTPUT_TYPES, find_first_difference
from gact.evidence.inputs import iterate_inputs
from gact.evidence.manifest import read_manifest
from gact.guard.hints import ReceivedHint, decode_hint_record
from gact.load.catalog import RequestCatalog
from gact.node.interface import NodeInterface
from gact.replication.shared import SharedWork
from gact.runtime.launcher.provisioning import CLUSTER_DIRECTORY
from gact.runtime.live.construction import create_node
from gact.runtime.replay.index import SharedIndex, decode_record
from gact.runtime.replay.outputs import record_output
from gact.runtime.replay.records import (
    FINGERPRINT_BYTES,
    EventInput,
    HintInput,
    MessageInput,
    StartInput,
    compute_fingerprint,
    get_destinations,
)
from gact.runtime.replay.restoration import InputRestorer, ReplayDifference
from gact.spec.experiment import ExperimentSpec
from gact.spec.node_sets import format_node_set
from gact.trace.archive import ArchiveRecorder
from gact.transport.membership import ClusterDirectory
from gact.transport.packets import encode_packet


class GroupResult(NamedTuple):
    event_count: int
    message_difference: tuple[int, str] | None  # with its time_us
    trace_difference: str | None


def replay_nodes(
    run_directory: Path,
    index_path: Path,
    nodes: Sequence[int],
    report_progress: Callable[[float], None],
) -> GroupResult:
    """Compare the sent messages, decisions, commits and trace events of `nodes` with the trace."""
    manifest = read_manifest(run_directory)
    output_directory = index_path.with_name(f"group-{nodes[0]}")
    output_directory.mkdir()
    recorder = ArchiveRecorder(output_directory, manifest.spec.cluster.node_count)
    event_count, message_difference = 0, None
    with closing(SharedIndex(index_path)) as index, closing(recorder):
        group = _NodeGroup(run_directory, manifest.spec, index)
        streams = (_iterate_events(run_directory, node) for node in nodes)
        for time_us, node, event_index, event in heapq.merge(*streams):
            try:
                effects = group.execute_event(node, event)
            except ReplayDifference as difference:
                position = f"node {node}, input {event_index} ({_describe_event(event)})"
                message_difference = time_us, f"{position}, time_us {time_us}: {difference}"
                break
            for effect in effects:
                record_output(recorder, node, time_us, effect)
            event_count += 1
            report_progress(min(time_us / max(manifest.end_us, 1), 1))
    if message_difference is not None:
        return GroupResult(event_count, message_difference, None)
    trace_difference = find_first_difference(
        run_directory, output_directory, NODE_OUTPUT_TYPES, nodes=nodes
    )
    return GroupResult(event_count, None, trace_difference)


class _NodeGroup:
    def __init__(self, run_directory: Path, spec: ExperimentSpec, index: SharedIndex) -> None:
        self._spec = spec
        self._directory = ClusterDirectory(run_directory / CLUSTER_DIRECTORY)
        scheme = self._directory.membership.create_scheme()
        self._shared = SharedWork(self._directory.config, scheme)
        catalog = RequestCatalog(run_directory, spec)
        self._restorer = InputRestorer(run_directory, index, catalog.get_commands)
        self._nodes: dict[int, NodeInterface] = {}

    def execute_event(self, node_id: int, event: EventInput) -> list[Effect]:
        if isinstance(event, HintInput):
            raw, error = event.raw, event.error
            hint = ReceivedHint(raw, None, error) if error else decode_hint_record(raw)
            self._nodes[node_id].deliver_hint(event.time_us, hint)
            return []
        if isinstance(event, StartInput):
            recovered = self._restorer.restore_recovered_state(event)
            self._nodes[node_id] = create_node(self._spec, self._directory, self._shared, node_id)
            effects = self._nodes[node_id].start(event.time_us, recovered, event.nonce)
        elif isinstance(event, MessageInput):
            message = self._restorer.restore_message(event.message)
            effects = self._nodes[node_id].handle_message(event.time_us, event.sender, message)
        else:
            effects = self._nodes[node_id].handle_timer(event.time_us)
        _compare_sent_messages(effects, event.fingerprints)
        return effects


def _iterate_events(run_directory: Path, node: int) -> Iterator[tuple[int, int, int, EventInput]]:
    records = map(decode_record, iterate_inputs(run_directory, node))
    events = (record for record in records if isinstance(record, EventInput))
    return ((event.time_us, node, index, event) for index, event in enumerate(events))


def _compare_sent_messages(effects: list[Effect], fingerprints: bytes) -> None:
    sent = [effect for effect in effects if isinstance(effect, Transmission)]
    offsets = range(0, len(fingerprints), FINGERPRINT_BYTES)
    expected = [fingerprints[offset : offset + FINGERPRINT_BYTES] for offset in offsets]
    for index, (effect, fingerprint) in enumerate(zip_longest(sent, expected)):
        if effect is None:
            raise ReplayDifference(f"replay sent {len(sent)} messages; expected {len(expected)}")
        if compute_fingerprint(effect, encode_packet(effect.message).digest) != fingerprint:
            destinations = get_destinations(effect)
            raise ReplayDifference(
                f"sent message {index}, a {type(effect.message).__name__} to "
                f"{'all' if destinations is None else format_node_set(destinations)}, "
                "is not the recorded one"
            )


def _describe_event(event: EventInput) -> str:
    if isinstance(event, MessageInput):
        return f"message from {event.sender}"
    return "start" if isinstance(event, StartInput) else "timer"
