"""Builds the command line, the environment and the sandbox policy of an external advisor."""

import json
import os
import re
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.copies import describe_program
from gact.advisors.hosting.gpus import list_device_paths
from gact.advisors.hosting.protocol import SCRATCH_DIRECTORY, Command, SandboxPolicy
from gact.advisors.hosting.startup.sitecustomize import COUNTER_VARIABLE, SEED_VARIABLE
from gact.errors import InputError
from gact.evidence.advisor_status import SandboxMechanism
from gact.pinning.index import CopyIndex
from gact.pinning.installations import get_search_path as get_search_path
from gact.pinning.installations import get_user_base, list_installed_paths, list_system_paths
from gact.pinning.packages import PYTHON_PATH, has_own_package, list_own_packages
from gact.pinning.sources import translate_path
from gact.pinning.upgrades import list_uncopied_modules
from gact.spec.advisor import AdvisorSpec

_WORKER_PATH = Path(__file__).resolve().with_name("python_worker.py")
_STARTUP_DIRECTORY = _WORKER_PATH.with_name("startup")
_CONTEXT_VARIABLE = "GACT_ADVISOR_CONTEXT"
_MAX_VARIABLE_BYTES = (128 << 10) - len(_CONTEXT_VARIABLE) - 1  # Linux's MAX_ARG_STRLEN
_SEPARATOR = re.compile("[:;]")  # LD_LIBRARY_PATH has both
_NETWORK_FILES = ("/etc/hosts", "/etc/resolv.conf", "/etc/nsswitch.conf", "/etc/services")
_SANDBOX_ENVIRONMENT = {
    "USER": "advisor",
    "LANG": "C.UTF-8",
    # The thread count changes floating-point sums, so it must not follow the host's core count.
    "OMP_NUM_THREADS": "1",
}


def build_command(
    spec: AdvisorSpec,
    copy_root: Path,
    index: CopyIndex,
    context: AdvisorContext,
    run_directory: Path,
    create_directory: Callable[[], Path],
    mechanisms: tuple[SandboxMechanism, ...],
) -> Command:
    """Raise InputError if the sandbox could not hide `run_directory`."""
    program = describe_program(spec)
    aliases = {path: str(copy_root / name) for path, name in index.aliases.items()}
    argv = [_translate_argument(item, aliases) for item in spec.argv]
    if spec.kind == "python":
        target_file = _translate_value(spec.target_file, aliases)
        target = (spec.target or "").replace(spec.target_file, target_file, 1)
        argv = [*program.argv, "-u", str(_WORKER_PATH), target]
    options = _translate_value(context.options, aliases)
    scratch_directory = SCRATCH_DIRECTORY
    if "namespaces" not in mechanisms:
        scratch_directory = str(create_directory())
    environment = _select_environment(spec, scratch_directory) | {
        SEED_VARIABLE: str(context.seed),
        COUNTER_VARIABLE: f"{scratch_directory}/.interpreters",
        "PYTHONHASHSEED": "0",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    unpinned_paths = list_uncopied_modules(program, index, environment)
    unpinned_paths = unpinned_paths or list_own_packages(program, environment)
    temporary_paths: list[Path] = []
    link_entry = partial(_link_search_entry, create_directory, temporary_paths)
    environment |= _build_search_paths(copy_root, index, environment, link_entry)
    encoded_context = encode_context(replace(context, options=options))
    if len(encoded_context) < _MAX_VARIABLE_BYTES:
        environment[_CONTEXT_VARIABLE] = encoded_context.decode()
    else:
        temporary_paths.append(create_directory() / "context.json")
        temporary_paths[-1].write_bytes(encoded_context)
        environment[f"{_CONTEXT_VARIABLE}_FILE"] = str(temporary_paths[-1])
    entries = (str(_STARTUP_DIRECTORY), environment.get(PYTHON_PATH))
    environment[PYTHON_PATH] = os.pathsep.join(filter(None, entries))
    policy = None
    if spec.sandbox:
        paths = [*list_installed_paths(argv, Path(spec.directory_path)), *unpinned_paths]
        paths += map(Path, filter(os.path.exists, index.in_place_paths))
        policy = _build_policy(
            spec,
            [*paths, *temporary_paths, copy_root, _WORKER_PATH.parents[2]],
            aliases,
            mechanisms,
            scratch_directory,
        )
        for path in filter(run_directory.resolve().is_relative_to, policy.mounts.values()):
            raise InputError(
                f"advisor.sandbox: the advisor may read {path}, which contains {run_directory}; "
                "expected an output directory outside it, or narrower advisor.read_paths"
            )
    return Command(
        argv=argv,
        directory=spec.directory_path,
        environment={os.fsencode(name): os.fsencode(value) for name, value in environment.items()},
        max_log_bytes=spec.max_log_bytes,
        policy=policy,
    )


def encode_context(context: AdvisorContext) -> bytes:
    try:
        return msgspec.json.encode(context)
    except UnicodeEncodeError:  # a path is not UTF-8
        return json.dumps(msgspec.to_builtins(context)).encode()


def require_separate_output(spec: AdvisorSpec, run_directory: Path) -> None:
    """Everything below `read_paths` is fingerprinted, so a run may not write there."""
    for name in spec.read_paths:
        if run_directory.resolve().is_relative_to(Path(name).resolve()):
            raise InputError(
                f"advisor.read_paths = {name!r} contains {run_directory}; "
                "expected an output directory outside it, or narrower advisor.read_paths"
            )


def _translate_value(value: Any, aliases: dict[str, str]) -> Any:
    """Replace each absolute path of a copied file by the path of its copy."""
    if isinstance(value, dict):
        return {key: _translate_value(item, aliases) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_translate_value(item, aliases) for item in value]
    path = translate_path(value, aliases) if isinstance(value, str) else None
    return path if path and os.path.exists(path) else value


def _translate_argument(argument: str, aliases: dict[str, str]) -> str:
    flag, separator, value = argument.partition("=")
    if os.path.isabs(argument):
        flag, separator, value = "", "", argument
    return f"{flag}{separator}{_translate_value(value, aliases)}"


def _build_search_paths(
    copy_root: Path,
    index: CopyIndex,
    environment: dict[str, str],
    link_entry: Callable[[Path], str],
) -> dict[str, str]:
    """The pinned values replace this host's, except for the entry that provides gact itself."""
    variables = {}
    for variable, names in (index.search_paths or {}).items():
        entries = [link_entry(copy_root / name) for name in names]
        if variable == PYTHON_PATH:
            entries += filter(has_own_package, environment.get(variable, "").split(os.pathsep))
        if entries or variable in environment:
            variables[variable] = os.pathsep.join(entries)
    return variables


def _link_search_entry(
    create_directory: Callable[[], Path], linked_paths: list[Path], path: Path
) -> str:
    """A search path cannot quote its separator, so such an entry leads through a new link."""
    target = next((item for item in (path, *path.parents) if _SEPARATOR.search(item.name)), None)
    if target is None:
        return str(path)
    if _SEPARATOR.search(str(directory := create_directory())):
        raise InputError(f"TMPDIR: {directory} has ':' or ';'; expected a path without them")
    (directory / "link").symlink_to(target)
    entry = directory / "link" / path.relative_to(target)
    linked_paths += filter(os.path.exists, [entry])
    return str(entry)


def _select_environment(spec: AdvisorSpec, scratch_directory: str) -> dict[str, str]:
    if not spec.sandbox:
        return dict(os.environ)
    names = ("PYENV_VERSION", *spec.environment)  # like PATH, it selects the interpreter
    return {
        **_SANDBOX_ENVIRONMENT,
        "HOME": scratch_directory,
        "TMPDIR": scratch_directory,
        "PYTHONUSERBASE": get_user_base(),
        **{name: os.environ[name] for name in names if name in os.environ},
        "PATH": get_search_path(),
    }


def _build_policy(
    spec: AdvisorSpec,
    paths: list[Path],
    aliases: dict[str, str],
    mechanisms: tuple[SandboxMechanism, ...],
    scratch_directory: str,
) -> SandboxPolicy:
    for name in spec.read_paths:
        if not _is_mountable(Path(name)):
            raise InputError(f"advisor.read_paths = {name!r}: expected a file or a directory")
    names = (*spec.read_paths, *(_NETWORK_FILES if spec.allow_network else ()))
    unique_paths = set(filter(_is_mountable, (*paths, *map(Path, names))))
    sources = {path: str(path) for path in map(Path.resolve, unique_paths)}
    # Code that opens a copied file by its original absolute path reads the copy.
    copies = {Path(name).resolve(): copy for name, copy in aliases.items() if os.path.exists(copy)}
    # Inside another mount, a mount point cannot be created.
    overlays = {
        str(path): copy
        for path, copy in sorted(copies.items())
        if copies.keys().isdisjoint(path.parents)
        and os.path.exists(path)
        and os.path.isdir(path) == os.path.isdir(copy)
    }
    sources |= copies

    def omit_nested(values: dict[Path, str]) -> dict[str, str]:
        return {
            str(path): value
            for path, value in sorted(values.items())
            if sources.keys().isdisjoint(path.parents)
        }

    return SandboxPolicy(
        mechanisms=mechanisms,
        scratch_directory=scratch_directory,
        mounts=omit_nested(sources) | overlays,
        system_paths=tuple(
            str(path)
            for path in map(Path.resolve, list_system_paths())
            if not any(Path(name).resolve().is_relative_to(path) for name in spec.read_paths)
        ),
        links=omit_nested(_find_links([*unique_paths, *map(Path, aliases)])),
        allow_network=spec.allow_network,
        gpu_devices=list_device_paths() if spec.gpu_count else (),
        max_memory_bytes=spec.max_memory_bytes,
        max_scratch_bytes=spec.max_scratch_bytes,
    )


def _is_mountable(path: Path) -> bool:
    """A socket or a named pipe would lead to a process of the host."""
    return os.path.exists(path) and not (path.is_socket() or path.is_fifo())


def _find_links(paths: Iterable[Path]) -> dict[Path, str]:
    """Return the symbolic links that the kernel follows to resolve `paths`, with their targets."""
    links: dict[Path, str] = {}
    pending = list(paths)
    for path in pending:  # grows by the links' targets
        for item in filter(os.path.islink, (path, *path.parents)):
            link = item.parent.resolve() / item.name
            if link not in links:
                links[link] = os.readlink(link)
                pending.append(link.parent / links[link])
    return links
