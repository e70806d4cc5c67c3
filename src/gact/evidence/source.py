"""The copy of gact's source and requirements in an output directory, for later replays."""

import io
import logging
import re
import shlex
import sys
import zipfile
from contextlib import suppress
from importlib import metadata
from pathlib import Path

from gact.durable_files import write_durably
from gact.errors import VersionError
from gact.evidence.documents import hash_table
from gact.evidence.layout import SOURCE_DIRECTORY
from gact.evidence.manifest import PACKAGE_DIRECTORY, Manifest, Versions, get_versions

_ARCHIVE_FILE = "gact.zip"
_REQUIREMENTS_FILE = "requirements.txt"
# The releases that stored no source, by code digest.
_RELEASE_COMMITS = {"3438231b0714b97db566eebc9dd19a69fd740bf2b26971c5c7bf8d4f2733f524": "99cec7e"}
_logger = logging.getLogger(__name__)


def store_source(output_directory: Path) -> None:
    """Store the installed versions once. A failure is logged, because no result depends on it."""
    directory = _get_source_directory(output_directory, get_versions())
    if (directory / _ARCHIVE_FILE).exists():
        return
    try:
        directory.mkdir(parents=True, exist_ok=True)
        write_durably(directory / _REQUIREMENTS_FILE, _format_requirements().encode())
        write_durably(directory / _ARCHIVE_FILE, _pack_source())
    except OSError as error:
        _logger.warning("warning: cannot store the source in %s: %s", directory, error)


def require_current_rules(run_directory: Path, manifest: Manifest, command: str = "check") -> None:
    """Raise VersionError, with the `command` of its version, if an earlier release made the run."""
    if manifest.protocol is None:
        raise VersionError(
            f"{run_directory}: gact {manifest.versions.gact} recorded it, under other rules. "
            + describe_recorded_command(command, run_directory.parent, manifest.versions)
        )


def describe_recorded_command(name: str, experiment_directory: Path, recorded: Versions) -> str:
    """Return a sentence and, on its own line, a shell command for `gact NAME` of `recorded`."""
    directory = experiment_directory.resolve()
    arguments = f"{name} {_quote_path(directory)}"
    # In a campaign, the output directory is two levels above an experiment.
    for output_directory in (directory, directory.parent.parent):
        source = _get_source_directory(output_directory, recorded)
        if (source / _ARCHIVE_FILE).exists():
            *steps, command = _list_source_steps(source, recorded)
            return _format_command(name, "the stored source", *steps, f"{command} {arguments}")
    if commit := _RELEASE_COMMITS.get(recorded.code_digest):
        clone = PACKAGE_DIRECTORY.parent.parent
        is_clone = (clone / ".git").exists()
        return _format_command(
            name,
            f"commit {commit}" + ("" if is_clone else ", from a clone of gact"),
            f'git -C {_quote_path(clone) if is_clone else "."} archive {commit} | tar -xC "$d"',
            'make -sC "$d" install',
            f'"$d/.venv/bin/gact" {arguments}',
        )
    return f"The results have no copy of that source in {_get_source_directory(Path(), recorded)}."


def _list_source_steps(source: Path, recorded: Versions) -> list[str]:
    """A new environment is created only if the interpreter or a requirement differs."""
    steps, python = [], shlex.quote(sys.executable)
    requirements = source / _REQUIREMENTS_FILE
    is_installed = requirements.exists() and requirements.read_text() == _format_requirements()
    if not is_installed or recorded.python != get_versions().python:
        if recorded.python != get_versions().python:
            python = shlex.quote(f"python{recorded.python.rpartition('.')[0]}")
        steps = [
            f'{python} -m venv "$d/venv"',
            f'"$d/venv/bin/pip" install --quiet --no-deps -r {_quote_path(requirements)}',
        ]
        python = '"$d/venv/bin/python"'
    return [
        *steps,
        f'{python} -m zipfile -e {_quote_path(source / _ARCHIVE_FILE)} "$d/src"',
        f'PYTHONPATH="$d/src" {python} -P -m gact',
    ]


def _format_command(name: str, subject: str, *steps: str) -> str:
    return f"This command {name}s it with {subject}:\nd=$(mktemp -d) && {' && '.join(steps)}"


def _quote_path(path: Path) -> str:
    return shlex.quote(str(path))


def _get_source_directory(output_directory: Path, versions: Versions) -> Path:
    digest = hash_table([versions.code_digest, versions.python, versions.dependencies])
    return output_directory / SOURCE_DIRECTORY / digest[:12]


def _pack_source() -> bytes:
    buffer, version = io.BytesIO(), get_versions().gact
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED, strict_timestamps=False) as archive:
        for path in sorted(PACKAGE_DIRECTORY.rglob("*")):
            if path.is_file() and "__pycache__" not in path.parts:
                archive.write(path, path.relative_to(PACKAGE_DIRECTORY.parent))
        archive.writestr(
            f"gact-{version}.dist-info/METADATA",
            f"Metadata-Version: 2.1\nName: gact\nVersion: {version}\n",
        )
    return buffer.getvalue()


def _format_requirements() -> str:
    """Pin the installed version of each direct and indirect dependency, without extras."""
    versions: dict[str, str] = {}
    pending = list(metadata.requires("gact") or ())
    while pending:
        requirement = pending.pop()
        name = re.split(r"[^\w.-]", requirement)[0].lower().replace("_", "-")
        if name not in versions and not re.search(r"\bextra\s*==", requirement):
            with suppress(metadata.PackageNotFoundError):  # it is for another platform
                versions[name] = metadata.version(name)
                pending += metadata.requires(name) or ()
    return "".join(f"{name}=={version}\n" for name, version in sorted(versions.items()))
