"""Runs the embedded code of plug-ins outside `sys.modules`, so a process can load two versions."""

import builtins
from collections.abc import Sequence
from importlib.util import resolve_name
from types import ModuleType
from typing import Any

from gact.errors import InputError
from gact.spec.plugins.consent import require_consent
from gact.spec.plugins.table import PluginsSpec

_NAMESPACE_MODULE = "gact.spec.plugins"


class PluginLoader:
    """Raises InputError unless the user has consented to the code."""

    def __init__(self, plugins: PluginsSpec) -> None:
        require_consent(plugins)
        self.modules: dict[str, ModuleType] = {}
        self._sources = {source.module: source for source in plugins.sources}
        self._attributes = dict(plugins.list_interfaces())
        self._builtins = vars(builtins) | {"__import__": self._import_name}

    def create_plugin(self, target: str) -> Any:
        """Return an instance of the target's class."""
        module, _, name = target.rpartition(":")
        if module not in self._sources:
            raise InputError(f"plugins.sources lacks the code of {target!r}")
        try:
            plugin = getattr(self._load_module(module), name)()
        except (Exception, SystemExit) as error:
            raise InputError(f"the plug-in {target!r} cannot be created: {error!r}") from error
        if missing := [item for item in self._attributes[target] if not hasattr(plugin, item)]:
            raise InputError(f"the plug-in {target!r} lacks {', '.join(missing)}")
        return plugin

    def _load_module(self, name: str) -> ModuleType:
        source, parent = self._sources[name], name.rpartition(".")[0]
        has_parent = not name.endswith(".py") and parent in self._sources
        package = self._load_module(parent) if has_parent else None
        if name not in self.modules:
            # `dataclasses` and `typing` look up a class's module in `sys.modules`.
            module = self.modules[name] = ModuleType(_NAMESPACE_MODULE)
            module.__package__ = name if source.is_package else parent * has_parent
            vars(module)["__builtins__"] = self._builtins
            if isinstance(source.path, str):
                module.__file__ = source.path
            exec(compile(source.text, f"<plug-in {name}>", "exec"), vars(module))
            if package is not None:
                setattr(package, name.rpartition(".")[2], module)
        return self.modules[name]

    def _import_name(
        self,
        name: str,
        scope: dict[str, Any] | None = None,
        _: object = None,
        fromlist: Sequence[str] | None = (),
        level: int = 0,
    ) -> ModuleType:
        name = resolve_name("." * level + name, (scope or {}).get("__package__"))
        if name not in self._sources:
            return builtins.__import__(name, fromlist=fromlist or ())
        module = self._load_module(name)
        for item in fromlist or ():
            if f"{name}.{item}" in self._sources:
                setattr(module, item, self._load_module(f"{name}.{item}"))
        return module if fromlist else self.modules[name.partition(".")[0]]
