"""The interfaces of forbid rules and baseline controllers, whether built-in or plug-ins.

Their methods are pure functions, and their states are immutable and hashable.
"""

from collections.abc import Mapping
from typing import Any, Protocol

from gact.core.facts import Facts
from gact.core.hint import Hint
from gact.core.parameters import Parameters


class Rule(Protocol):
    @property
    def initial_state(self) -> Any: ...

    def is_forbidden(self, state: Any, hint: Hint, facts: Facts, baseline: Parameters) -> bool:
        """A true result rejects the hint, and so does an exception."""

    def advance_state(self, state: Any, facts: Facts, parameters: Parameters) -> Any:
        """End an evaluation that has put `parameters` in force."""


class Baseline(Protocol):
    @property
    def initial_state(self) -> Any: ...

    def advance_state(self, state: Any, facts: Facts) -> Any:
        """Start an evaluation."""

    def get_parameters(self, state: Any, default: Parameters) -> Mapping[str, Any]:
        """Return the values, by name, that replace those of `default`."""
