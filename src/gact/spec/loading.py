"""Reads and writes experiment files."""

import math
import os
import re
import sys
import tomllib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec
import tomli_w
from msgspec.structs import fields, replace

from gact.errors import InputError
from gact.spec.advisor import AdvisorSpec, encode_directory
from gact.spec.advisor_consent import require_advisor_consent
from gact.spec.data.embedding import embed_data_files
from gact.spec.data.keys import require_effective_keys, require_embedded_keys
from gact.spec.experiment import ExperimentSpec
from gact.spec.output_directories import is_inside_result
from gact.spec.overrides import (
    MAX_NESTING_DEPTH,
    apply_overrides,
    convert_numpy_values,
    flatten_overrides,
    flatten_table,
    parse_toml,
)
from gact.spec.plugins.consent import describe_missing_consent, grant_consent
from gact.spec.plugins.loading import PluginLoader
from gact.spec.plugins.sources import embed_sources
from gact.spec.plugins.table import PluginsSpec
from gact.spec.schema import Table, convert_table, format_value, get_default

MAX_FILE_BYTES = 16 << 20
_MAX_EMBEDDED_BYTES = 64 << 20  # the two data files of a stored experiment do not count
_EMBEDDED_DATA = re.compile(rb'"data:application/zstd;[\w=;,+/]*')
FILE_ADVISOR_KINDS = ("python", "command", "recorded")
_KINDS_BY_PROGRAM_KEY = {"target": "python", "argv": "command", "source": "recorded"}


def load_experiment(path: str | Path, overrides: Mapping[str, Any] | None = None) -> ExperimentSpec:
    """Read an experiment file. `overrides` maps dotted keys to values. Raises InputError."""
    path = Path(path)
    stored = read_experiment_table(path)
    table = override_experiment_table(stored, [overrides], str(path))
    spec = build_experiment(table, str(path), path.parent)
    require_result_consent(spec, stored, path)
    return spec


def require_result_consent(spec: ExperimentSpec, stored: Table, path: Path) -> None:
    """`spec` was built from `stored`, the table of the file at `path`, and the user's overrides."""
    if isinstance(advisor := stored.get("advisor"), dict) and is_inside_result(path):
        require_advisor_consent(spec.advisor, advisor, path)


def override_experiment_table(
    table: Table, layers: Iterable[Mapping[str, Any] | None], source: str
) -> Table:
    """Apply the layers in order. Overrides that name an advisor's program must also select it."""
    overrides: Table = {}
    original = table
    for layer in filter(None, layers):
        table = apply_overrides(table, layer, source)
        overrides |= flatten_overrides(layer)
    require_embedded_keys(original, table, source)
    final_kind = flatten_table(table).get("advisor.kind")
    for key, kind in _KINDS_BY_PROGRAM_KEY.items():
        value = overrides.get(f"advisor.{key}")
        if value and "advisor.kind" not in overrides and final_kind != kind:
            raise _build_missing_kind_error(key, value, source)
    return table


def build_experiment(
    table: Table,
    source: str = "experiment",
    base_directory: Path = Path(),
    stored: ExperimentSpec | None = None,
    is_from_result: bool = False,
) -> ExperimentSpec:
    """Validate `table`, except where it equals `stored`. Paths start at `base_directory`.

    If `is_from_result`, the plug-ins that it names get no consent.
    """
    if "experiments" in table:
        raise InputError(
            f"{source}: [[experiments]] makes it a campaign file, for `gact campaign`; "
            "expected an experiment file"
        )
    table = convert_numpy_values(table)
    embedded = embed_data_files(table, source, base_directory)
    spec = convert_table(embedded, ExperimentSpec, source, stored)
    if spec.network.regions not in (None, spec.network.resolve_settings().regions):
        raise InputError(
            f"{source}: network.regions differs from the regions of the embedded "
            "network.round_trip_file; expected the path of the CSV file to select from"
        )
    require_effective_keys(embedded, _omit_defaults(stored) if stored else {}, source)
    if stored is None or spec.network.regions != stored.network.regions:
        try:
            spec.network.check_region_order()
        except ValueError as error:
            raise InputError(f"{source}: {error}") from None
    if stored is None or spec.advisor != stored.advisor:
        _check_advisor_keys(table.get("advisor", {}), spec.advisor, source)
    options = _normalize_option(spec.advisor.options, f"{source}: advisor.options")
    spec = replace(spec, advisor=replace(spec.advisor, options=options))
    plugins = _pin_plugins(spec.plugins, stored, source, base_directory, is_from_result)
    spec = replace(spec, plugins=plugins)
    if spec.advisor.kind not in FILE_ADVISOR_KINDS:
        return spec
    return resolve_advisor_directory(spec, base_directory)


def resolve_advisor_directory(spec: ExperimentSpec, base_directory: Path) -> ExperimentSpec:
    directory = (base_directory / spec.advisor.directory_path).resolve()
    return replace(spec, advisor=replace(spec.advisor, directory=encode_directory(directory)))


def override_stored_experiment(
    stored: ExperimentSpec, overrides: Mapping[str, Any], source: str, base_directory: Path = Path()
) -> ExperimentSpec:
    if not overrides:
        return stored
    table = override_experiment_table(tomllib.loads(format_experiment(stored)), [overrides], source)
    return build_experiment(table, source, base_directory, stored)


def read_experiment_table(path: Path) -> Table:
    """The plug-ins that a result names are its author's choice, so they get no consent."""
    table = read_table(path)
    if "plugins" in table and is_inside_result(path):
        plugins = convert_table(table["plugins"], PluginsSpec, f"{path}: plugins")
        if plugins.list_unembedded_targets():
            table["plugins"] = _omit_defaults(embed_sources(plugins, str(path), path.parent)[0])
    return table


def read_table(path: Path) -> Table:
    """Parse a UTF-8 TOML file, with or without a byte-order mark."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + _MAX_EMBEDDED_BYTES + 1)
        is_truncated = len(content) > MAX_FILE_BYTES + _MAX_EMBEDDED_BYTES
        if is_truncated or len(_EMBEDDED_DATA.sub(b"", content)) > MAX_FILE_BYTES:
            raise InputError(f"{path}: expected a file of at most {MAX_FILE_BYTES >> 20} MiB")
        table = parse_toml(content.decode("utf-8-sig"))
        _check_depth(table, MAX_NESTING_DEPTH)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}; expected a readable TOML file") from None
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: invalid byte at offset {error.start}; expected UTF-8") from None
    except RecursionError:
        raise InputError(f"{path}: expected at most {MAX_NESTING_DEPTH} nesting levels") from None
    except ValueError as error:
        raise InputError(f"{path}: invalid TOML: {error}{_quote_line(content, error)}") from None
    return table


def format_experiment(spec: ExperimentSpec, base_directory: Path | None = None) -> str:
    """Return the TOML text that loads as `spec`. Keys with default values are omitted.

    The path of an advisor's copy is relative to `base_directory`, so both can be moved together.
    """
    advisor = spec.advisor
    if base_directory is not None and advisor.digest and advisor.kind in FILE_ADVISOR_KINDS:
        directory = os.path.relpath(advisor.directory_path, base_directory.resolve())
        spec = replace(spec, advisor=replace(advisor, directory=encode_directory(directory)))
    return tomli_w.dumps(_omit_defaults(spec))


def _pin_plugins(
    plugins: PluginsSpec,
    stored: ExperimentSpec | None,
    source: str,
    base_directory: Path,
    is_from_result: bool,
) -> PluginsSpec:
    """Read the plug-ins' files, unless the table has their code or is a stored one."""
    if not plugins.list_targets():
        return PluginsSpec()
    targets = plugins.list_unembedded_targets()
    if not targets or (stored and stored.plugins == plugins):
        return plugins
    # Naming a file is consent to it, but not to the embedded targets that are read again with it.
    is_chosen = targets == plugins.list_targets() or not describe_missing_consent(plugins)
    plugins, paths = embed_sources(plugins, source, base_directory)
    if is_chosen and not is_from_result and not any(map(is_inside_result, paths)):
        grant_consent(plugins)
    loader = PluginLoader(plugins)
    for target in plugins.list_targets():
        loader.create_plugin(target)  # reports a wrong class before any run
    return plugins


def _check_advisor_keys(advisor: Table, spec: AdvisorSpec, source: str) -> None:
    """Reject keys that the kind ignores, because the verdict would be about other advice."""
    kind = spec.kind
    for key, value in advisor.items():
        if getattr(spec, key) == getattr(AdvisorSpec(), key):
            continue
        assignment = f"{source}: advisor.{key} = {format_value(value)}"
        # With an explicit kind they are allowed, so that one file can serve a sweep over kinds.
        if key in _KINDS_BY_PROGRAM_KEY and "kind" not in advisor:
            raise _build_missing_kind_error(key, value, source)
        if key in ("fields", "nodes", "window_s") and kind not in ("recorded", "none"):
            raise InputError(
                f'{assignment} has no effect with kind = {kind!r}; it is allowed with "recorded". '
                "A scripted kind takes [[advisor.phases]]"
            )
        if key == "phases" and kind in FILE_ADVISOR_KINDS:
            raise InputError(
                f"{assignment} has no effect with kind = {kind!r}; expected a scripted kind"
            )


def _build_missing_kind_error(key: str, value: object, source: str) -> InputError:
    return InputError(
        f"{source}: advisor.{key} = {format_value(value)}: "
        f'expected advisor.kind = "{_KINDS_BY_PROGRAM_KEY[key]}" too'
    )


def _normalize_option(value: Any, key: str) -> Any:
    """Return a value that JSON and TOML both preserve: the largest float stands for infinity."""
    if isinstance(value, dict):
        return {name: _normalize_option(item, f"{key}.{name}") for name, item in value.items()}
    if isinstance(value, list | tuple):
        return [_normalize_option(item, f"{key}[{index}]") for index, item in enumerate(value)]
    if not isinstance(value, float):
        return msgspec.to_builtins(value)
    if math.isnan(value):
        raise InputError(f"{key} = nan: JSON has no such value; expected a number or a string")
    return math.copysign(min(abs(value), sys.float_info.max), value)


def _quote_line(content: bytes, error: ValueError) -> str:
    """The quotation shows an invisible cause, such as a no-break space, as an escape sequence."""
    match = re.search(r"\(at line ([0-9]+), column [0-9]+\)$", str(error))
    lines = content.decode("utf-8-sig").split("\n")
    return f": {format_value(lines[int(match[1]) - 1])}" if match else ""


def _check_depth(value: object, remaining_depth: int) -> None:
    if isinstance(value, dict | list):
        if remaining_depth == 0:
            raise RecursionError
        for child in value.values() if isinstance(value, dict) else value:
            _check_depth(child, remaining_depth - 1)


def _omit_defaults(value: Any) -> Any:
    if value is None:  # in stored options; TOML has no null
        return "null"
    if isinstance(value, tuple | list):
        return [_omit_defaults(item) for item in value]
    if isinstance(value, dict):
        return {key: _omit_defaults(item) for key, item in value.items()}
    if not isinstance(value, msgspec.Struct):
        return value
    table = {}
    for field in fields(value):
        # These two keys identify their table, so a reader expects them.
        if getattr(value, field.name) != get_default(field) or field.name in ("kind", "behavior"):
            table[field.encode_name] = _omit_defaults(getattr(value, field.name))
    return table
