"""The outputs that a live node and its replay both write to a trace."""

from gact.core.effects import Effect, SourceSelection, TraceEvent
from gact.evidence.entries import SelectedSource
from gact.guard.records import Decision
from gact.replication.effects import Commit
from gact.trace.recorder import Recorder


def record_output(recorder: Recorder, node: int, time_us: int, effect: Effect) -> None:
    """Record `effect` if it is a decision, a commit, a trace event or a source selection."""
    if isinstance(effect, Decision):
        recorder.record_decision(node, effect)
    elif isinstance(effect, Commit):
        recorder.record_commit(node, time_us, effect)
    elif isinstance(effect, TraceEvent):
        recorder.record_trace_event(node, time_us, effect)
    elif isinstance(effect, SourceSelection):
        recorder.record_entry(node, SelectedSource(effect.voters, effect.scope), effect.peer)
