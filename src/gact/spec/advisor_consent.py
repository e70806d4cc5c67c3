"""An advisor that a result names runs outside the sandbox, or with the network or a GPU, only with
consent.

Consent is checked when the file is loaded, so workers need none. A standing cluster's is checked
when its advisor starts, so its nodes need none.
"""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict

from gact.crypto.hashing import hash_fields
from gact.errors import InputError
from gact.spec.advisor import COPY_NAME_LENGTH, AdvisorSpec
from gact.spec.plugins.consent import CONSENT_VARIABLE, has_consent, store_consent

# The keys that select the code, its input and its permissions.
_COVERED_KEYS = (
    *("kind", "digest", "target", "argv", "python", "files", "options"),
    *("sandbox", "allow_network", "environment", "read_paths"),
)
_DEFAULTS = asdict(AdvisorSpec())


def grant_advisor_consent(spec: AdvisorSpec) -> None:
    """`spec` runs a copy that this user has made."""
    if spec.is_external and _is_unconfined(asdict(spec)):
        store_consent(_compute_digest(asdict(spec), Path()))


def grant_disabled_advisor_consent(spec: AdvisorSpec, directory: Path) -> None:
    """This user chose `spec` for `directory`. An override of `kind` may run its program later."""
    if not spec.is_external and _is_unconfined(asdict(spec)):
        store_consent(_compute_digest(asdict(spec), directory))


def require_advisor_consent(spec: AdvisorSpec, stored: Mapping[str, Any], path: Path) -> None:
    """`stored` is the `[advisor]` table of the result at `path`, without the user's overrides."""
    table = _DEFAULTS | dict(stored)
    if not _is_unconfined(asdict(spec)):
        return
    if not _is_unconfined(table) or has_consent(digest := _compute_digest(table, path.parent)):
        grant_disabled_advisor_consent(spec, path.parent)
    elif spec.is_external:
        key = "allow_network = true" if spec.allow_network else f"gpu_count = {spec.gpu_count}"
        key = key if spec.sandbox else "sandbox = false"
        raise InputError(
            f"{path} has advisor.{key}, and its advisor was not loaded from your own "
            f"files. Read its settings and the files in {spec.directory}, and set "
            f"{CONSENT_VARIABLE}={digest} to run it; or confine it with "
            "--set advisor.sandbox=true --set advisor.allow_network=false --set advisor.gpu_count=0"
        )


def require_cluster_consent(spec: AdvisorSpec, stored: AdvisorSpec, cluster_path: Path) -> None:
    """`spec` is the advisor that is `stored` in a standing cluster, with the user's overrides."""
    require_advisor_consent(spec, asdict(stored), cluster_path / "standing.json")


def _is_unconfined(table: Mapping[str, Any]) -> bool:
    return (
        table["sandbox"] is not True
        or table["allow_network"] is not False
        or table["gpu_count"] != 0
    )


def _compute_digest(table: Mapping[str, Any], base_directory: Path) -> str:
    """A copy is named after `digest` and is verified against it, so it may have been moved."""
    directory = AdvisorSpec(directory=str(table["directory"])).directory_path
    parts = (base_directory / directory).resolve().parts
    for index, name in enumerate(parts[:-1]):
        if table["digest"] and str(table["digest"])[:COPY_NAME_LENGTH] == name:
            parts = parts[index:]
            break
    values = [parts, *(table[key] for key in _COVERED_KEYS)]
    values += filter(None, [table["gpu_count"]])  # stored consents without a GPU stay valid
    text = json.dumps(msgspec.to_builtins(values, str_keys=True), sort_keys=True)
    return hash_fields("advisor", text).hex()
