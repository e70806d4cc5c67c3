"""Explains why an external advisor never started."""

import os
from codecs import BOM_UTF8
from pathlib import Path

from gact.spec.advisor import AdvisorSpec

_ACCESS_ERRORS = (
    "No such file",
    "not found",
    "NotFound",
    "Read-only",
    "denied",
    "permitted",
    "unreachable",
)
_SANDBOX_NOTE = (
    ". Under advisor.sandbox it has only its modules, advisor.files, advisor.read_paths and "
    "advisor.environment, writes only to $TMPDIR, and needs advisor.allow_network to connect"
)
_MAX_SHEBANG_BYTES = 256


def describe_start_failure(spec: AdvisorSpec, message: str) -> str:
    """`message` describes how the process ended."""
    may_be_denied = spec.sandbox and "advisor.sandbox" not in message
    if cause := _find_program_defect(spec):
        message += f". advisor.argv[0] = {spec.argv[0]!r} {cause}"
    elif may_be_denied and any(text in message for text in _ACCESS_ERRORS):
        message += _SANDBOX_NOTE
    return f"the advisor never started: {message.removeprefix('the advisor ')}"


def _find_program_defect(spec: AdvisorSpec) -> str:
    """The kernel's errors for these defects look like those of the sandbox."""
    if spec.kind != "command" or "/" not in spec.argv[0]:
        return ""
    path = Path(spec.directory_path, spec.argv[0])
    if not (os.path.isfile(path) and os.access(path, os.R_OK)):
        return ""
    if not os.access(path, os.X_OK):
        return "is not executable; run `chmod +x`, or put its interpreter first"
    with path.open("rb") as file:
        line = file.readline(_MAX_SHEBANG_BYTES)
    if line.startswith(BOM_UTF8 + b"#!"):
        return "has a byte-order mark before its #! line; remove it, or put its interpreter first"
    if line.startswith(b"#!") and line.endswith(b"\r\n"):
        return "has CRLF after its #! line; save it with LF, or put its interpreter first"
    return ""
