"""Confines an advisor and all its descendants. Importing it needs libseccomp."""

import ctypes
import os
import re
import resource
import subprocess
from collections.abc import Iterable
from pathlib import Path

import psutil
from landlock import FSAccess, Ruleset

from gact.advisors.hosting.protocol import (
    MAX_SCRATCH_FILE_COUNT,
    NEW_ROOT,
    SCRATCH_DIRECTORY,
    SandboxPolicy,
)
from gact.advisors.hosting.system_calls import filter_system_calls

_DROP_CAPABILITIES_ARGV = ("setpriv", "--bounding-set=-all", "--inh-caps=-all", "--")
"""The supervisor retains its capabilities, so that the advisor cannot trace it."""

_DEVICES = ("/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom")
_DEVICE_LINKS = {
    "/dev/fd": "/proc/self/fd",
    "/dev/stdin": "/proc/self/fd/0",
    "/dev/stdout": "/proc/self/fd/1",
    "/dev/stderr": "/proc/self/fd/2",
    "/dev/shm": SCRATCH_DIRECTORY,
}
_MAX_THREAD_COUNT = 4096
_CAPABILITY_VERSION = 0x20080522
_LANDLOCK_CREATE_RULESET, _LANDLOCK_RESTRICT_SELF = 444, 446  # on every architecture
_LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET = 1
_LOCKED_OPTIONS = {os.ST_NODEV: ",nodev", os.ST_NOEXEC: ",noexec"}


def confine_supervisor(policy: SandboxPolicy, argv: list[str]) -> list[str]:
    """Confine process 1 of the namespaces, if there are any. Return the advisor's command."""
    if not policy.has_namespaces:
        return argv
    exposed_paths = _build_root(policy).difference(policy.system_paths)
    # The kernel refuses further user namespaces after a chroot, so capabilities cannot be regained.
    os.chroot(NEW_ROOT)
    os.chdir("/")
    if "landlock" in policy.mechanisms:
        _restrict_files(["/"], policy)
    # Abstract sockets belong to the network namespace, which `allow_network` shares with the host.
    is_hidden = not exposed_paths and (not policy.allow_network or _scope_abstract_sockets(policy))
    filter_system_calls(policy, are_host_sockets_hidden=is_hidden)
    return [*_DROP_CAPABILITIES_ARGV, *argv]


def confine_advisor(policy: SandboxPolicy) -> None:
    """Call it in the advisor's first process. The supervisor limits the sum over all processes."""
    limits = {resource.RLIMIT_DATA: policy.max_memory_bytes, resource.RLIMIT_CORE: 0}
    limits |= {resource.RLIMIT_NICE: 0, resource.RLIMIT_RTPRIO: 0}  # no priority can be raised
    if policy.has_namespaces:  # otherwise the limit would count all of the user's threads
        limits[resource.RLIMIT_NPROC] = _MAX_THREAD_COUNT
    else:
        # Landlock also denies access to the memory and files of processes outside its domain.
        _restrict_files(["/proc", *policy.mounts.values()], policy)
        _drop_capabilities()
        filter_system_calls(policy, are_host_sockets_hidden=False)
        limits[resource.RLIMIT_FSIZE] = policy.max_scratch_bytes
    for name, limit in limits.items():
        hard_limit = resource.getrlimit(name)[1]
        if hard_limit == resource.RLIM_INFINITY or limit < hard_limit:
            resource.setrlimit(name, (limit, limit))


def _build_root(policy: SandboxPolicy) -> set[str]:
    """Return the directories in which the host's Unix sockets are reachable."""
    _run_mount("--types", "tmpfs", "root", NEW_ROOT)
    scratch_options = f"size={policy.max_scratch_bytes},nr_inodes={MAX_SCRATCH_FILE_COUNT}"
    version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    hiding = "ptraceable" if version >= (5, 8) else "2"
    entries = [
        f"proc {NEW_ROOT}/proc proc ro,nosuid,nodev,noexec,hidepid={hiding}",
        f"scratch {NEW_ROOT}{SCRATCH_DIRECTORY} tmpfs nosuid,nodev,{scratch_options}",
    ]
    for path in ("/proc", SCRATCH_DIRECTORY):
        os.mkdir(NEW_ROOT + path)
    mounts = policy.mounts | {device: device for device in (*_DEVICES, *policy.gpu_devices)}
    exposed_paths = set()
    for path, source in mounts.items():
        target = Path(NEW_ROOT + path)
        target.parent.mkdir(parents=True, exist_ok=True)
        if os.path.isdir(source):
            target.mkdir(exist_ok=True)
            # A nested mount is part of the copy, which has no sockets.
            if mounts.keys().isdisjoint(map(str, Path(path).parents)):
                if _mount_overlay(source, target):
                    continue
                exposed_paths.add(path)
        elif not target.exists():
            target.touch()
        options = f"rbind,{_format_read_only_options(source)}"
        entries.append(f"{_escape_path(source)} {_escape_path(str(target))} none {options}")
    for path, link_target in (policy.links | _DEVICE_LINKS).items():
        link = Path(NEW_ROOT + path)
        link.parent.mkdir(parents=True, exist_ok=True)
        if not os.path.lexists(link):
            link.symlink_to(link_target)
    table_path = Path(NEW_ROOT, "fstab")
    table_path.write_text("".join(f"{entry}\n" for entry in entries))
    _run_mount("--all", "--fstab", str(table_path))
    table_path.unlink()
    bound_paths = [NEW_ROOT + path for path in ("/proc", *mounts)]
    for path in bound_paths if "landlock" in policy.mechanisms else _list_mount_points():
        if path != NEW_ROOT + SCRATCH_DIRECTORY and not os.statvfs(path).f_flag & os.ST_RDONLY:
            _run_mount("--options", f"remount,bind,{_format_read_only_options(path)}", path)
            if not os.statvfs(path).f_flag & os.ST_RDONLY:
                raise OSError(f"{path} was not mounted read-only")
    return exposed_paths


def _mount_overlay(source: str, target: Path) -> bool:
    """Return whether the kernel permits it: from Linux 5.11, and without mounts below `source`.

    A read-only bind mount does not prevent `connect`. An overlay has inodes of its own, so a socket
    or a named pipe in it is not the host's, even if the host creates it later.
    """
    # Without an upper layer, two lower ones are required. The empty `target` is the second.
    layers = (re.sub(rb"[\\:,]", rb"\\\g<0>", os.fsencode(path)) for path in (source, target))
    flags = ctypes.c_ulong(os.ST_RDONLY | os.ST_NOSUID | os.ST_NODEV)  # equal to the MS_ flags
    options = b"lowerdir=" + b":".join(layers)
    return not ctypes.CDLL(None).mount(b"overlay", os.fsencode(target), b"overlay", flags, options)


def _run_mount(*arguments: str) -> None:
    result = subprocess.run(["mount", "--no-mtab", *arguments], capture_output=True, text=True)
    if result.returncode:
        raise OSError(" ".join(result.stderr.split()))


def _escape_path(path: str) -> str:
    return "".join(f"\\{byte:03o}" for byte in os.fsencode(path))


def _list_mount_points() -> list[str]:
    """Return those of the new root, which include the mounts below each bound directory."""
    points = (item.mountpoint for item in psutil.disk_partitions(all=True))
    return [point for point in points if Path(point).is_relative_to(NEW_ROOT)]


def _format_read_only_options(path: str) -> str:
    """A user namespace may not clear these flags of the mount of `path`."""
    flags = os.statvfs(path).f_flag
    return "ro,nosuid" + "".join(text for flag, text in _LOCKED_OPTIONS.items() if flags & flag)


def _restrict_files(readable_paths: Iterable[str], policy: SandboxPolicy) -> None:
    """In namespaces, it covers what a read-only mount does not: mounts below it, and pipes."""
    ctypes.set_errno(0)  # the library takes any earlier error for its own
    ruleset = Ruleset()
    for path in readable_paths:
        access = FSAccess.READ_FILE | FSAccess.EXECUTE
        ruleset.allow(path, rules=access | FSAccess.READ_DIR if os.path.isdir(path) else access)
    ruleset.allow(*_DEVICES, *policy.gpu_devices, rules=FSAccess.all_file())
    ruleset.allow(policy.scratch_directory)
    ruleset.apply()


def _scope_abstract_sockets(policy: SandboxPolicy) -> bool:
    """Return whether Landlock hides those of other processes, as it can from Linux 6.12."""
    if "landlock" not in policy.mechanisms:
        return False
    call = ctypes.CDLL(None).syscall  # the library has no scopes
    attributes = (ctypes.c_uint64 * 3)(0, 0, _LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET)
    descriptor = call(
        _LANDLOCK_CREATE_RULESET, attributes, ctypes.c_size_t(ctypes.sizeof(attributes)), 0
    )
    if descriptor < 0:
        return False
    try:
        return not call(_LANDLOCK_RESTRICT_SELF, descriptor, 0)
    finally:
        os.close(descriptor)


def _drop_capabilities() -> None:
    """After Landlock's no_new_privs, not even root regains them by executing a program."""
    header, data = (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
    if ctypes.CDLL(None).capset(header, data):
        raise OSError("capset failed")
