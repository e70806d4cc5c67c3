"""The `[plugins]` table. It embeds the plug-ins' code, so every copy of it has one version."""

import re
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

from gact.crypto.hashing import hash_fields

_TARGET = re.compile(r"(.+\.py|[A-Za-z_]\w*(\.[A-Za-z_]\w*)*):[A-Z]\w*", re.ASCII)
_Targets = Annotated[tuple[str, ...], Meta(max_length=64)]


class PluginSource(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    module: str  # a dotted name, or the path of a target's file
    text: str
    is_package: bool = False
    path: str | UnsetType = UNSET  # the value of `__file__`, if the text uses it


class PluginsSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    rules: _Targets = ()
    baseline: str | None = None
    checkers: _Targets = ()
    metrics: _Targets = ()
    sources: tuple[PluginSource, ...] = ()  # loading an experiment file fills them in

    def check_values(self) -> None:
        """A class name starts with a capital, so it differs from every built-in name."""
        targets = self.list_targets()
        for target in targets:
            if not _TARGET.fullmatch(target):
                raise ValueError(f"{target!r}: expected FILE.py:Class or package.module:Class")
        names = list(map(get_plugin_name, targets))
        for name in names:
            if names.count(name) > 1:
                raise ValueError(f"two targets have the class name {name}; expected distinct names")

    def list_interfaces(self) -> list[tuple[str, tuple[str, ...]]]:
        """Return each target, with the attributes that its class needs."""
        kinds = (
            (self.rules, ("initial_state", "advance_state", "is_forbidden")),
            (filter(None, [self.baseline]), ("initial_state", "advance_state", "get_parameters")),
            (self.checkers, ("check_run",)),
            (self.metrics, ("measure_run",)),
        )
        return [(target, attributes) for targets, attributes in kinds for target in targets]

    def list_targets(self) -> list[str]:
        return [target for target, _ in self.list_interfaces()]

    def list_unembedded_targets(self) -> list[str]:
        modules = {source.module for source in self.sources}
        return [item for item in self.list_targets() if item.rpartition(":")[0] not in modules]

    def list_metric_names(self) -> list[str]:
        return list(map(get_plugin_name, self.metrics))

    def compute_digest(self) -> str:
        return hash_fields("plugins", self.sources).hex()


def get_plugin_name(target: str) -> str:
    """Return the name of the rule, promise or metric in the results."""
    return target.rpartition(":")[2]
