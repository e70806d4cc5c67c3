"""The base class of Python advisors. It needs only the standard library."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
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
