"""Adds a researcher's forbid rules and baseline to a policy, and checks each of their calls.

The simulator shares one call among many nodes and a replay repeats it, so an impure plug-in would
change results silently. Each call is therefore made twice, and the plug-ins' own variables are
compared with their first values from time to time.
"""

from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any, Self

from msgspec import Struct
from msgspec.structs import replace

from gact.core.facts import Facts
from gact.core.hint import Hint
from gact.core.parameters import Parameters
from gact.errors import RunError
from gact.guard.policy import Policy
from gact.guard.window import MIN_WINDOW_BYTES
from gact.spec.plugins.loading import PluginLoader
from gact.spec.plugins.table import PluginsSpec, get_plugin_name

_AUDIT_ROUND_COUNT = 16


class _Failure(Struct, frozen=True):
    description: str


class _Plugin(Struct, frozen=True, eq=False):
    target: str
    instance: Any
    modules: tuple[ModuleType, ...]  # each plug-in has its own copies
    variables: str  # `_describe_variables` after its creation

    @classmethod
    def load_target(cls, plugins: PluginsSpec, target: str, *fields: Any) -> Self:
        loader = PluginLoader(plugins)
        instance = loader.create_plugin(target)
        modules = tuple(loader.modules.values())
        return cls(target, instance, modules, _describe_variables(instance, modules), *fields)

    @property
    def initial_state(self) -> Any:
        return self.instance.initial_state

    def advance_state(self, state: Any, facts: Facts, *arguments: Parameters) -> Any:
        state = self._require_result("advance_state", state, facts, *arguments)
        try:
            _ = {state}
        except TypeError:
            raise self._build_error(f"advance_state returned the mutable value {state!r}") from None
        is_audited = facts.round % _AUDIT_ROUND_COUNT == 1
        if is_audited and _describe_variables(self.instance, self.modules) != self.variables:
            raise self._build_error("it has changed an attribute or a global variable")
        return state

    def _call_twice(self, name: str, function: Callable[..., Any], *arguments: object) -> Any:
        """Raise RunError if the calls differ. An exception is returned as its result."""
        results = []
        for _ in range(2):
            try:
                results.append(function(*arguments))
            except (Exception, SystemExit) as error:
                results.append(_Failure(repr(error)))
        try:
            is_pure = results[:1] == results[1:]
        except ValueError:  # arrays compare by element
            raise self._build_error(f"{name} returned the mutable value {results[0]!r}") from None
        if not is_pure and not _is_equal_with_nan(*results):
            raise self._build_error(f"{name} returned {results[0]!r}, and then {results[1]!r}")
        return results[0]

    def _require_result(self, name: str, *arguments: object) -> Any:
        result = self._call_twice(name, getattr(self.instance, name), *arguments)
        if isinstance(result, _Failure):
            raise RunError(f"the plug-in {self.target!r} raised {result.description} in {name}")
        return result

    def _build_error(self, problem: str) -> RunError:
        return RunError(f"the plug-in {self.target!r} is impure: {problem}")


class _PluginRule(_Plugin, frozen=True):
    def is_forbidden(self, state: Any, hint: Hint, facts: Facts, baseline: Parameters) -> bool:
        result: bool | _Failure = self._call_twice(
            "is_forbidden", lambda: bool(self.instance.is_forbidden(state, hint, facts, baseline))
        )
        if isinstance(result, _Failure):
            raise ValueError(result.description)
        return result


class _PluginBaseline(_Plugin, frozen=True):
    ranges: dict[str, tuple[int, int]]  # of the parameters that it may set

    def get_parameters(self, state: Any, default: Parameters) -> dict[str, int]:
        values = self._require_result("get_parameters", state, default)
        if not isinstance(values, dict) or not all(
            name in self.ranges and hasattr(value, "__index__") for name, value in values.items()
        ):
            raise RunError(
                f"the plug-in {self.target!r} returned {values!r} from get_parameters; expected a "
                f"dict with integers for any of {', '.join(self.ranges)}"
            )
        return {
            name: min(max(int(values[name]), minimum), maximum)
            for name, (minimum, maximum) in self.ranges.items()
            if name in values
        }


def add_plugins(policy: Policy, plugins: PluginsSpec) -> Policy:
    """Like the built-in rules, those of `plugins` need the level "full"."""
    for target in plugins.rules if policy.spec.level == "full" else ():
        rule = get_plugin_name(target), _PluginRule.load_target(plugins, target)
        policy = replace(policy, rules=(*policy.rules, rule), has_plugins=True)
    if plugins.baseline is not None:
        max_bytes = policy.window.max_bytes
        ranges = policy.spec.build_baseline_ranges()
        ranges["window_bytes"] = min(MIN_WINDOW_BYTES, max_bytes), max_bytes
        baseline = _PluginBaseline.load_target(plugins, plugins.baseline, ranges)
        policy = replace(policy, baselines=(*policy.baselines, baseline), has_plugins=True)
    return policy


def _is_equal_with_nan(first: object, second: object) -> bool:
    """NaN is unequal to itself, at any depth of a result."""
    return "nan" in repr(first).lower() and repr(first) == repr(second)


def _describe_variables(instance: object, modules: tuple[ModuleType, ...]) -> str:
    values = [
        (name, getattr(owner, name, None))
        for owner in (instance, *modules)
        for name in dir(owner)
        if not name.startswith("__")
    ]
    return repr([item for item in values if not isinstance(item[1], ModuleType | FunctionType)])
