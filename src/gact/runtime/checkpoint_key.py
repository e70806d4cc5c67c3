"""The secret that authenticates this user's checkpoints. It is never stored with the results."""

import os
import secrets
from contextlib import suppress
from pathlib import Path

from gact.crypto.hashing import hash_fields
from gact.durable_files import write_durably
from gact.system import get_state_directory

_KEY_VARIABLE = "GACT_CHECKPOINT_KEY"


def get_checkpoint_key() -> str:
    """If the state directory is not writable, only this process and its children share the key."""
    if not os.environ.get(_KEY_VARIABLE):
        path, key = get_state_directory() / "checkpoint-key", secrets.token_hex()
        with suppress(OSError, UnicodeError):
            if not (path.exists() and path.stat().st_size):
                path.parent.mkdir(0o700, parents=True, exist_ok=True)
                write_durably(path, key.encode(), 0o600)
            key = path.read_text() or key
        os.environ[_KEY_VARIABLE] = key
    return os.environ[_KEY_VARIABLE]


def build_key_variables(campaign_directory: Path) -> dict[str, str]:
    """Return the environment of a worker on any host. Its key signs nothing of another campaign."""
    labels = get_checkpoint_key(), bytes(campaign_directory.resolve())
    return {_KEY_VARIABLE: hash_fields("checkpoint-key", *labels).hex()}
