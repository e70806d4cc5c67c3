"""The base classes of Python advisors. It needs only the standard library."""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from typing import Any


class Record(dict[str, Any]):
    """A JSON object whose keys are also attributes."""

    def __getattr__(self, name: str) -> Any:
        try:
            return self[name]
        except KeyError:
            raise AttributeError(f"no field {name!r}; the fields are {', '.join(self)}") from None


class Advisor:
    """Each run creates one instance, without arguments, in a process of its own."""

    version: str | None = None
    """Set it in `setup` to identify a model that gact cannot copy, such as a server's."""

    def setup(self, context: Record) -> None:
        """Load models here. This finishes before time zero."""

    def advise(self, observation: Record) -> Mapping[str, Any] | Iterable[Mapping[str, Any]] | None:
        """Return one hint, several or None. `observed_round` defaults to `observation.round`."""
        raise NotImplementedError(f"{type(self).__name__} must define advise(observation)")


class BatchAdvisor:
    """A model that concurrent runs share. It keeps nothing of a run but that run's state.

    A state is any value that `pickle` accepts. In an observation, each field of `nodes` is a
    read-only NumPy array with one row per node.
    """

    version: str | None = None

    def setup(self, options: Record) -> None:
        """Load the model here, once per replica. `options` is the table `advisor.options`."""

    def create_state(self, context: Record) -> Any:
        """Return the first state of a run. Put any random generator in it."""
        return None

    def advise_batch(
        self, observations: list[Record], states: list[Any]
    ) -> tuple[Sequence[Any], Sequence[Any]]:
        """Return an answer, as `Advisor.advise` would, and the next state for each observation.

        Each may depend only on its own observation and state. A call may be repeated.
        """
        raise NotImplementedError(
            f"{type(self).__name__} must define advise_batch(observations, states)"
        )
