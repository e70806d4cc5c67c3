"""Hides a disturbed run's measured times from plug-in checkers."""

from collections.abc import Iterator
from typing import Any

from gact.checks.guard.evaluation_groups import EvaluationGroup
from gact.checks.plugins import Requests, RunEvidence, UnavailableEvidenceError


def _reject_access(*_arguments: object) -> Any:
    raise UnavailableEvidenceError("it reads a time, which the host's disturbance has changed")


class _UntimedRequests(Requests):
    def __getattribute__(self, name: str) -> Any:
        if name in ("latency_us", "is_acknowledged", "__dict__"):
            _reject_access(self)
        return super().__getattribute__(name)


class _UntimedGroup(EvaluationGroup):
    time_us = arrival_us = previous_round_us = property(_reject_access)
    __iter__ = __getitem__ = _reject_access


class UntimedEvidence(RunEvidence):
    """A checker ends at its first access to a time. Its earlier violations stand."""

    def get_requests(self) -> Requests:
        return _UntimedRequests(**vars(super().get_requests()))

    def iterate_decisions(self) -> Iterator[EvaluationGroup]:
        return (_UntimedGroup(*group) for group in super().iterate_decisions())
