"""Pins an advisor: `OUTPUT/advisors/DIGEST/` is the copy that its runs use."""

import logging
import os
import re
import shutil
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from gact.advisors.answers import ANSWERS_FILE, find_recorded_run
from gact.errors import GactError, InputError
from gact.evidence.advisor_status import ADVISOR_DIRECTORY
from gact.evidence.integrity import require_intact_file
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.pinning.copies import Copier, Pin
from gact.pinning.differences import Difference, iterate_differences
from gact.pinning.index import find_copy_root, read_index
from gact.pinning.installations import SOURCE_SUFFIXES, is_installed_program
from gact.pinning.packages import PYTHON_PATH, SEARCH_PATH_VARIABLES
from gact.pinning.program import Program
from gact.pinning.sources import (
    FILES_DIRECTORY,
    Sources,
    find_sources,
    require_pinned_parameters,
    translate_path,
)
from gact.spec.advisor import COPY_NAME_LENGTH, AdvisorSpec, encode_directory
from gact.spec.advisor_consent import grant_advisor_consent
from gact.spec.loading import FILE_ADVISOR_KINDS

COPIES_DIRECTORY = "advisors"
_RECORDED_SOURCE = "recorded"  # the value of `advisor.source` in the copy of a "recorded" advisor
_PLAIN_PATH = re.compile(r"[\w./][\w./ +@-]*")  # neither a flag nor inline code
_logger = logging.getLogger(__name__)


class AdvisorCopier:
    """Specifications that name the same files get the same version of them."""

    def __init__(self) -> None:
        self._copier = Copier()
        self._pins: dict[bytes, Pin] = {}
        self._resumed_roots: set[Path] = set()

    def compute_digest(self, spec: AdvisorSpec, output_directory: Path | None = None) -> str:
        """Return "" for a kind without files. Raise InputError if a file is missing."""
        if spec.kind not in FILE_ADVISOR_KINDS:
            return ""
        return self._get_pin(spec, output_directory).index.compute_digest()

    def copy_files(self, spec: AdvisorSpec, output_directory: Path) -> AdvisorSpec:
        """Return the specification that runs the copy. An existing copy is verified or repaired."""
        if spec.kind not in FILE_ADVISOR_KINDS:
            return spec
        pin = self._get_pin(spec, output_directory)
        root = self._copier.write_copy(pin, output_directory.resolve() / COPIES_DIRECTORY)
        copy = replace(
            _resolve_uncopied_paths(spec),
            directory=encode_directory(root / pin.index.working_directory),
            source=_RECORDED_SOURCE if spec.kind == "recorded" else spec.source,
            digest=pin.index.compute_digest(),
        )
        grant_advisor_consent(copy)
        return copy

    def resume_copy(self, spec: AdvisorSpec, digest: str, output_directory: Path) -> None:
        """Use the copy that earlier runs of `spec` used, unless the advisor itself was edited."""
        if not spec.is_external or self.compute_digest(spec, output_directory) == digest:
            return
        differences = self.list_differences(spec, digest, output_directory)
        if differences and differences[0].is_relevant:
            return
        root = _get_root(output_directory, digest)
        with suppress(InputError, OSError):  # a damaged copy cannot be resumed
            program = describe_program(spec)
            pin = self._copier.open_copy(program, root, digest)
            require_pinned_parameters(program, pin.sources)
            self._pins[_build_key(spec)] = pin
            if differences and root not in self._resumed_roots:
                self._resumed_roots.add(root)
                message = "warning: the advisor resumes from its copy in %r, although %r"
                _logger.warning(message, str(root), differences[0].description)

    def list_differences(
        self, spec: AdvisorSpec, digest: str, output_directory: Path
    ) -> list[Difference]:
        """Compare the advisor's files with the copy `digest`. Relevant differences come first."""
        root = _get_root(output_directory, digest)
        try:
            differences = list(iterate_differences(root, self._get_pin(spec, output_directory)))
        except InputError as error:
            return [Difference(str(error), True)]
        return sorted(differences, key=lambda item: not item.is_relevant)

    def _get_pin(self, spec: AdvisorSpec, output_directory: Path | None) -> Pin:
        if (key := _build_key(spec)) not in self._pins:
            program = describe_program(spec)
            try:
                if root := get_copy_root(spec):
                    _require_copied_files(spec, root)
                    pin = self._copier.open_copy(program, root, spec.digest or "")
                elif spec.kind == "recorded":
                    pin = self._copier.build_pin(program, _find_recorded_sources(spec))
                else:
                    pin = self._copier.build_pin(program, find_sources(program, output_directory))
                require_pinned_parameters(program, pin.sources)
                pin.index.compute_digest()  # fails if a name below the directory is not UTF-8
            except UnicodeEncodeError as error:
                raise InputError(
                    f"the advisor uses {error.object!r}; expected a UTF-8 name"
                ) from None
            except OSError as error:
                raise InputError(f"cannot read the advisor's files: {error}") from error
            self._pins[key] = pin
        return self._pins[key]


def create_run_copier(spec: AdvisorSpec, output_directory: Path) -> AdvisorCopier:
    """Return a copier that keeps the copy which a finished advised run has used."""
    copier = AdvisorCopier()
    if spec.is_external:
        with suppress(GactError):
            digest = read_manifest(output_directory / ADVISED_DIRECTORY).advisor_digest
            copier.resume_copy(spec, digest, output_directory)
    return copier


def describe_program(spec: AdvisorSpec) -> Program:
    if not spec.is_external:
        return Program(table="advisor", directory=spec.directory_path)
    inherited_names = (*spec.environment, *(() if spec.sandbox else (PYTHON_PATH, "NODE_PATH")))
    return Program(
        table="advisor",
        directory=spec.directory_path,
        scripts=(("target", spec.target_file),) if spec.kind == "python" else (),
        argv=(spec.python or sys.executable,) if spec.kind == "python" else spec.argv,
        files=spec.files,
        read_paths=spec.read_paths,
        parameters=tuple(_iterate_texts("options", spec.options)),
        variables=tuple(name for name in SEARCH_PATH_VARIABLES if name in inherited_names),
        is_confined=spec.sandbox,
    )


def get_copy_root(spec: AdvisorSpec) -> Path | None:
    """Return the self-contained directory of the copy that `spec` runs, if it runs one."""
    if spec.digest is None or spec.kind not in FILE_ADVISOR_KINDS:
        return None
    return find_copy_root(spec.directory_path, spec.digest)


def relocate_copy(spec: AdvisorSpec, root: Path) -> AdvisorSpec:
    """Return the specification that runs the same copy from `root`."""
    return replace(
        spec, directory=encode_directory(root.resolve() / read_index(root).working_directory)
    )


@contextmanager
def create_working_copy(spec: AdvisorSpec, root: Path, destination: Path) -> Iterator[AdvisorSpec]:
    """Yield the specification that runs a duplicate of the copy, which it may then write."""
    _remove_tree(destination)  # of a run that was killed
    try:
        ignore = shutil.ignore_patterns("__pycache__")  # the digest does not cover it
        yield relocate_copy(spec, shutil.copytree(root, destination, ignore=ignore))
    finally:
        _remove_tree(destination)


def rebase_copy(spec: AdvisorSpec, output_directory: Path) -> AdvisorSpec:
    """Return the specification that runs the same copy after its output directory has moved."""
    # A standing cluster keeps the copy of an advisor that another `kind` has replaced.
    root = find_copy_root(spec.directory_path, spec.digest) if spec.digest else None
    if root is None:
        return spec
    directory = Path(spec.directory_path).relative_to(root.parent)
    return replace(
        spec, directory=encode_directory(output_directory.resolve() / COPIES_DIRECTORY / directory)
    )


def _remove_tree(root: Path) -> None:
    """Remove read-only directories too. Symbolic links are not followed."""
    directories = [root]
    for directory in directories:  # grows by the subdirectories
        with suppress(OSError):
            if stat.S_ISDIR(directory.lstat().st_mode):
                directory.chmod(stat.S_IRWXU)
                directories += directory.iterdir()
    shutil.rmtree(root, ignore_errors=True)


def _get_root(output_directory: Path, digest: str) -> Path:
    return output_directory.resolve() / COPIES_DIRECTORY / digest[:COPY_NAME_LENGTH]


def _build_key(spec: AdvisorSpec) -> bytes:
    """A sweep over options that are not strings, and so name no file or module, shares one pin."""
    return ascii((spec.kind, spec.source, spec.digest, describe_program(spec))).encode()


def _iterate_texts(key: str, value: Any) -> Iterator[tuple[str, str]]:
    if isinstance(value, str):
        yield key, value
    elif isinstance(value, dict):
        for name, item in value.items():
            yield from _iterate_texts(f"{key}.{name}", item)
    elif isinstance(value, list | tuple):
        for index, item in enumerate(value):
            yield from _iterate_texts(f"{key}[{index}]", item)


def _find_recorded_sources(spec: AdvisorSpec) -> Sources:
    answers = Path(ADVISED_DIRECTORY, ADVISOR_DIRECTORY, ANSWERS_FILE)
    run_directory = find_recorded_run(Path(spec.directory_path, spec.source or "").absolute())
    path = run_directory / ADVISOR_DIRECTORY / ANSWERS_FILE
    if not path.is_file():
        raise InputError(f"advisor.source = {spec.source!r}: expected a file at {path}")
    require_intact_file(run_directory, f"{ADVISOR_DIRECTORY}/{ANSWERS_FILE}")
    return Sources(paths_by_name={f"{FILES_DIRECTORY}/{_RECORDED_SOURCE}/{answers}": path})


def _require_copied_files(spec: AdvisorSpec, root: Path) -> None:
    index = read_index(root)
    names = {"python": [spec.target_file, *spec.files], "recorded": [spec.source or ""]}
    for name in names.get(spec.kind, spec.files):
        path = Path(os.path.normpath(Path(spec.directory_path, name)))
        if name not in index.aliases and not (path.is_relative_to(root) and path.exists()):
            raise _build_missing_file_error(spec, root, name)


def require_copied_scripts(spec: AdvisorSpec) -> None:
    """Raise InputError if a command runs a copy that lacks a script in `argv`.

    An argument may only resemble a script's name, so call this only after the command has failed.
    """
    if spec.kind != "command" or (root := get_copy_root(spec)) is None:
        return
    aliases = read_index(root).aliases
    for index, name in enumerate(spec.argv):
        has_script_name = Path(name).suffix in SOURCE_SUFFIXES and _PLAIN_PATH.fullmatch(name)
        is_script = has_script_name if index else "/" in name
        path = Path(spec.directory_path, name)
        if is_script and not (os.path.exists(path) or translate_path(name, aliases)):
            raise _build_missing_file_error(spec, root, name)


def _build_missing_file_error(spec: AdvisorSpec, root: Path, name: str) -> InputError:
    return InputError(
        f"advisor.digest = {spec.digest!r}: the copy at {root} does not contain {name!r}; "
        "set advisor.directory to use other files"
    )


def _resolve_uncopied_paths(spec: AdvisorSpec) -> AdvisorSpec:
    """An installed interpreter and `read_paths` stay in place, so their paths become absolute."""
    directory = Path(spec.directory_path).absolute()

    def resolve_path(name: str) -> str:
        return os.path.normpath(directory / name)

    if spec.python and "/" in spec.python:
        spec = replace(spec, python=resolve_path(spec.python))
    argv = [
        resolve_path(item) if "/" in item and is_installed_program(item, directory) else item
        for item in spec.argv
    ]
    return replace(spec, argv=tuple(argv), read_paths=tuple(map(resolve_path, spec.read_paths)))
