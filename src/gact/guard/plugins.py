"""Calls a researcher's forbid rules and baseline, which are pure functions on plain values.

The simulator shares one call among many nodes and a replay repeats it, so an impure plug-in would
change results silently. Each call is therefore made twice, and the plug-ins' own variables are
compared with their first values from time to time.
"""

from collections.abc import Hashable
from types import FunctionType, ModuleType
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from gact.core.parameters import Parameters
from gact.errors import RunError
from gact.guard.facts import Facts
from gact.guard.hints import Hint
from gact.spec.guard import GuardSpec
from gact.spec.plugins.loading import PluginLoader
from gact.spec.plugins.table import PluginsSpec, get_plugin_name

_AUDIT_ROUND_COUNT = 16

PluginStates = tuple[Hashable, ...]
"""Those of the rules, then the baseline's. It is empty before the first evaluation."""


class _Plugin(Struct, frozen=True, eq=False):
    target: str
    instance: Any
    modules: tuple[ModuleType, ...]  # each plug-in has its own copies
    variables: str  # `_describe_variables` after its creation

    def call_method(self, name: str, *arguments: object) -> Any:
        """Raise RunError if two calls differ. An exception is returned as its result."""
        results = []
        for _ in range(2):
            try:
                results.append(getattr(self.instance, name)(*arguments))
            except Exception as error:
                results.append(_Failure(repr(error)))
        try:
            is_pure = len(set(results)) == 1
        except TypeError:
            raise self.build_error(f"{name} returned the mutable value {results[0]!r}") from None
        if not is_pure:
            raise self.build_error(f"{name} returned {results[0]!r}, and then {results[1]!r}")
        return results[0]

    def require_result(self, name: str, *arguments: object) -> Any:
        result = self.call_method(name, *arguments)
        if isinstance(result, _Failure):
            raise RunError(f"the plug-in {self.target!r} raised {result.description} in {name}")
        return result

    def build_error(self, problem: str) -> RunError:
        return RunError(f"the plug-in {self.target!r} is impure: {problem}")


class _Failure(Struct, frozen=True):
    description: str


class GuardPlugins(Struct, frozen=True, eq=False):
    guard: GuardSpec
    rules: tuple[_Plugin, ...]
    baseline: _Plugin | None

    def list_plugins(self) -> tuple[_Plugin, ...]:
        return self.rules if self.baseline is None else (*self.rules, self.baseline)

    def advance_baseline(
        self, states: PluginStates, facts: Facts, default: Parameters
    ) -> tuple[PluginStates, Parameters]:
        """Start an evaluation. `default` is the result of the built-in controller."""
        states = states or tuple([item.instance.initial_state for item in self.list_plugins()])
        if self.baseline is None:
            return states, default
        state = self.baseline.require_result("advance_state", states[-1], facts)
        chosen = self.baseline.require_result("get_parameters", state, default)
        if not (isinstance(chosen, tuple) and len(chosen) == 2 and all(map(_is_integer, chosen))):
            raise RunError(
                f"the plug-in {self.baseline.target!r} returned {chosen!r} from get_parameters; "
                "expected a tuple of two integers: timeout_ms and batch_limit"
            )
        (timeout_ms, batch_limit), (min_ms, max_ms) = chosen, self.guard.timeout_envelope_ms
        min_limit, max_limit = self.guard.batch_limit_envelope[0], default.batch_limit
        return (*states[:-1], state), replace(
            default,
            timeout_ms=int(min(max(timeout_ms, min_ms), max_ms)),
            batch_limit=int(min(max(batch_limit, min_limit), max_limit)),
        )

    def match_rules(
        self, states: PluginStates, facts: Facts, baseline: Parameters, hint: Hint
    ) -> list[str]:
        names = []
        for rule, state in zip(self.rules, states, strict=False):
            result = rule.call_method("is_forbidden", state, hint, facts, baseline)
            if isinstance(result, _Failure):
                names += [get_plugin_name(rule.target), "rule-error"]
            elif result:
                names.append(get_plugin_name(rule.target))
        return names

    def advance_rules(
        self, states: PluginStates, facts: Facts, parameters: Parameters
    ) -> PluginStates:
        """End an evaluation that has put `parameters` in force."""
        rule_states = [
            rule.require_result("advance_state", state, facts, parameters)
            for rule, state in zip(self.rules, states, strict=False)
        ]
        for plugin in self.list_plugins() if facts.round % _AUDIT_ROUND_COUNT == 1 else ():
            if _describe_variables(plugin.instance, plugin.modules) != plugin.variables:
                raise plugin.build_error("it has changed an attribute or a global variable")
        return (*rule_states, *states[len(rule_states) :])


def load_guard_plugins(plugins: PluginsSpec, guard: GuardSpec) -> GuardPlugins | None:
    """Return None if the guard has none. Like the operator's rules, they need the level "full"."""

    def load_plugin(target: str) -> _Plugin:
        loader = PluginLoader(plugins)
        instance = loader.create_plugin(target)
        modules = tuple(loader.modules.values())
        return _Plugin(target, instance, modules, _describe_variables(instance, modules))

    targets = plugins.rules if guard.level == "full" else ()
    rules = tuple([load_plugin(target) for target in targets])
    baseline = load_plugin(plugins.baseline) if plugins.baseline else None
    return GuardPlugins(guard, rules, baseline) if rules or baseline else None


def _is_integer(value: object) -> bool:
    return hasattr(value, "__index__")


def _describe_variables(instance: object, modules: tuple[ModuleType, ...]) -> str:
    values = [
        (name, getattr(owner, name, None))
        for owner in (instance, *modules)
        for name in dir(owner)
        if not name.startswith("__")
    ]
    return repr([item for item in values if not isinstance(item[1], ModuleType | FunctionType)])
