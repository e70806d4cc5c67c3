"""Detects that a variable of `advisor.environment` has changed since the stored results ran.

Any value may be secret, so an output directory has only its HMAC, whose key stays with the user.
"""

import hmac
import logging
import os
import re
import secrets
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from msgspec import field

from gact.durable_files import write_durably
from gact.errors import GactError, InputError
from gact.evidence.documents import SealedDocument, read_document, write_document
from gact.system import get_state_directory

VARIABLES_FILE = "advisor-variables.json"
IGNORED_NAMES_VARIABLE = "GACT_IGNORE_VARIABLES"
RISK_VARIABLE = "GACT_RESUME_UNVERIFIED"
# They locate a host's own files. An advisor's search paths travel with its copy.
HOST_VARIABLES = {"HOME", "TMPDIR", "PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "XDG_CACHE_HOME"}
_CREDENTIAL_NAME = re.compile(r"(.*_)?(TOKEN|SECRET|PASSWORD|(API|ACCESS|SECRET)_KEY(_ID)?)")
_KEY_BYTES = 32
_logger = logging.getLogger(__name__)


class _VariableDigests(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION = 1

    # Equal values have unrelated digests in different results.
    salt: str = field(default_factory=secrets.token_hex)
    digests: dict[str, dict[str, str]] = field(default_factory=dict)  # by key id, then by name

    def compute_digest(self, key: bytes, name: str = "") -> str:
        """Without `name`, return the id of `key`."""
        message = ascii((self.salt, name, os.environ.get(name)))
        return hmac.digest(key, message.encode(), "sha256").hex()


def require_equal_variables(directory: Path, names: Collection[str]) -> None:
    """Raise InputError if one of `names` had another value for the results in `directory`."""
    names = _select_settings(names) - set(os.environ.get(IGNORED_NAMES_VARIABLE, "").split(","))
    if not names:
        return
    record, unverified_names, changed_names = _read_record(directory), set(names), set()
    for key in _read_keys():
        for name, digest in record.digests.get(record.compute_digest(key), {}).items():
            unverified_names.discard(name)
            if name in names and digest != record.compute_digest(key, name):
                changed_names.add(name)
    if text := ",".join(sorted(changed_names)):
        raise InputError(
            f"{directory}: cannot resume, because the value of {text} in advisor.environment "
            "changed; expected the original value, or a new output directory. If the change "
            f"cannot affect the advice, as with a credential, set {IGNORED_NAMES_VARIABLE}={text}"
        )
    if unverified_names:
        require_accepted_risk(
            directory,
            f"the value of {','.join(sorted(unverified_names))} in advisor.environment cannot be "
            f"verified without {VARIABLES_FILE} and its key in {_get_key_directory()}",
        )


def require_accepted_risk(directory: Path, cause: str) -> None:
    """`cause` says why the results in `directory` may be those of another advisor."""
    if os.environ.get(RISK_VARIABLE) != "1":
        raise InputError(
            f"{directory}: cannot resume, because {cause}; expected a new output directory, or "
            f"{RISK_VARIABLE}=1 to accept that the results may mix two advisors"
        )
    _logger.warning("warning: resuming although %r", cause)


def store_variables(directory: Path, names: Collection[str]) -> None:
    """Record the current values of `names`, which no advised run in `directory` may have used."""
    if not (names := _select_settings(names)):
        return
    if not _read_keys():
        with suppress(OSError):  # without a key, a resumption needs RISK_VARIABLE
            _get_key_directory().mkdir(0o700, parents=True, exist_ok=True)
            # Its name is unique, so that a concurrent command cannot replace it.
            path = _get_key_directory() / f"{secrets.token_hex(8)}.key"
            write_durably(path, secrets.token_bytes(_KEY_BYTES), 0o600)
    record = _read_record(directory)
    for digests in record.digests.values():  # other users' keys have digests of earlier values
        for name in names:
            digests.pop(name, None)
    for key in _read_keys():
        digests = record.digests.setdefault(record.compute_digest(key), {})
        digests.update({name: record.compute_digest(key, name) for name in sorted(names)})
    write_document(directory / VARIABLES_FILE, record)


def _select_settings(names: Collection[str]) -> set[str]:
    return {name for name in names if not _CREDENTIAL_NAME.fullmatch(name)} - HOST_VARIABLES


def _read_record(directory: Path) -> _VariableDigests:
    try:
        return read_document(directory / VARIABLES_FILE, _VariableDigests)
    except GactError:
        return _VariableDigests()


def _read_keys() -> list[bytes]:
    try:
        keys = [path.read_bytes() for path in _get_key_directory().glob("*.key")]
    except OSError:
        return []
    return [key for key in keys if len(key) == _KEY_BYTES]


def _get_key_directory() -> Path:
    return get_state_directory() / "variable-keys"
