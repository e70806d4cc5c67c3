"""Plug-ins are trusted code, so only those that the user has chosen may run.

Consent is by the digest of their code. It is stored for later commands, and is in the environment
for child processes. On Ray, it is sent with each job and each agent.
"""

import os
from pathlib import Path

from gact.errors import InputError
from gact.spec.plugins.table import PluginsSpec
from gact.system import get_state_directory

CONSENT_VARIABLE = "GACT_TRUST_PLUGINS"


def grant_consent(plugins: PluginsSpec) -> None:
    digest = plugins.compute_digest()
    _export_consent(digest)
    store_consent(digest)


def store_consent(digest: str) -> None:
    """If the state directory is not writable, only this process and its children have consent."""
    try:
        _get_directory().mkdir(0o700, parents=True, exist_ok=True)
        (_get_directory() / digest).touch()
    except OSError:
        _export_consent(digest)


def _export_consent(digest: str) -> None:
    if digest not in (digests := _list_granted_digests()):
        os.environ[CONSENT_VARIABLE] = ",".join([*digests, digest])


def build_consent_variables(plugins: PluginsSpec) -> dict[str, str]:
    """Return the environment that gives a process on another host this one's consent."""
    digests = set(_list_granted_digests())
    if has_consent(digest := plugins.compute_digest()):
        digests.add(digest)
    return {CONSENT_VARIABLE: ",".join(sorted(digests))} if digests else {}


def has_consent(digest: str) -> bool:
    return digest in _list_granted_digests() or os.path.exists(_get_directory() / digest)


def describe_missing_consent(plugins: PluginsSpec) -> str:
    """Return an empty string if the plug-ins may run."""
    digest = plugins.compute_digest()
    if has_consent(digest):
        return ""
    return (
        f"the plug-ins {', '.join(plugins.list_targets())} were not loaded from your own files, "
        "and would run without a sandbox. Read plugins.sources in the specification, or else "
        f"their files, and set {CONSENT_VARIABLE}={digest} to run them"
    )


def require_consent(plugins: PluginsSpec) -> None:
    if plugins.list_targets() and (message := describe_missing_consent(plugins)):
        raise InputError(message)


def _list_granted_digests() -> list[str]:
    return [item for item in os.environ.get(CONSENT_VARIABLE, "").split(",") if item]


def _get_directory() -> Path:
    return get_state_directory() / "trusted-plugins"
