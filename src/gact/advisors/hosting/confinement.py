"""Confines the supervisor, which is process 1 of new namespaces, and so all its descendants."""

import ctypes
import errno
import os
import resource
import socket
import subprocess
from pathlib import Path

import pyseccomp
from landlock import FSAccess, Ruleset

from gact.advisors.hosting.protocol import SCRATCH_DIRECTORY, SandboxPolicy

DROP_CAPABILITIES_ARGV = ("setpriv", "--bounding-set=-all", "--inh-caps=-all", "--")
"""The supervisor retains its capabilities, so that the advisor cannot trace it."""

# This directory exists on every host, and a mount on it hides nothing that the advisor needs.
_NEW_ROOT = "/proc/fs"
_DEVICES = ("/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom")
_DEVICE_LINKS = {
    "/dev/fd": "/proc/self/fd",
    "/dev/stdin": "/proc/self/fd/0",
    "/dev/stdout": "/proc/self/fd/1",
    "/dev/stderr": "/proc/self/fd/2",
    "/dev/shm": SCRATCH_DIRECTORY,
}
_MAX_SCRATCH_FILE_COUNT = 65_536
_MAX_THREAD_COUNT = 4096
_DENIED_SYSTEM_CALLS = (
    *("add_key", "keyctl", "request_key"),  # the session's keyring is inherited
    *("memfd_create", "memfd_secret", "msgget", "semget", "shmget"),  # memory that is not counted
    *("bpf", "io_uring_setup", "perf_event_open", "syslog", "userfaultfd"),
)


def confine_process(policy: SandboxPolicy) -> None:
    _build_root(policy)
    # The kernel refuses further user namespaces after a chroot, so capabilities cannot be regained.
    os.chroot(_NEW_ROOT)
    os.chdir("/")
    _restrict_writes()
    _filter_system_calls(policy.allow_network)


def limit_resources(policy: SandboxPolicy) -> None:
    """Call it in the advisor's first process. The supervisor limits the sum over all processes."""
    for name, limit in (
        (resource.RLIMIT_DATA, policy.max_memory_bytes),
        (resource.RLIMIT_NPROC, _MAX_THREAD_COUNT),
        (resource.RLIMIT_CORE, 0),
    ):
        hard_limit = resource.getrlimit(name)[1]
        if hard_limit == resource.RLIM_INFINITY or limit < hard_limit:
            resource.setrlimit(name, (limit, limit))


def _build_root(policy: SandboxPolicy) -> None:
    """A path that is not mounted does not exist, which also hides the host's Unix sockets."""
    _run_mount("--types", "tmpfs", "root", _NEW_ROOT)
    scratch_options = f"size={policy.max_scratch_bytes},nr_inodes={_MAX_SCRATCH_FILE_COUNT}"
    entries = [
        f"proc {_NEW_ROOT}/proc proc ro,nosuid,nodev,noexec,hidepid=ptraceable",
        f"scratch {_NEW_ROOT}{SCRATCH_DIRECTORY} tmpfs nosuid,nodev,{scratch_options}",
    ]
    for path in ("/proc", SCRATCH_DIRECTORY):
        os.mkdir(_NEW_ROOT + path)
    mounts = policy.mounts | {device: device for device in _DEVICES}
    for path, source in mounts.items():
        target = Path(_NEW_ROOT + path)
        target.parent.mkdir(parents=True, exist_ok=True)
        if os.path.isdir(source):
            target.mkdir(exist_ok=True)
        else:
            target.touch()
        # A user namespace may not clear these flags of the source's mount.
        flags = os.statvfs(source).f_flag
        options = "rbind,ro,nosuid"
        options += ",nodev" * bool(flags & os.ST_NODEV) + ",noexec" * bool(flags & os.ST_NOEXEC)
        entries.append(f"{_escape_path(source)} {_escape_path(str(target))} none {options}")
    for path, link_target in (policy.links | _DEVICE_LINKS).items():
        link = Path(_NEW_ROOT + path)
        link.parent.mkdir(parents=True, exist_ok=True)
        if not os.path.lexists(link):
            link.symlink_to(link_target)
    table_path = Path(_NEW_ROOT, "fstab")
    table_path.write_text("".join(f"{entry}\n" for entry in entries))
    _run_mount("--all", "--fstab", str(table_path))
    table_path.unlink()
    for path in ("/proc", *mounts):
        if not os.statvfs(_NEW_ROOT + path).f_flag & os.ST_RDONLY:
            raise OSError(f"{path} was not mounted read-only")


def _run_mount(*arguments: str) -> None:
    result = subprocess.run(["mount", "--no-mtab", *arguments], capture_output=True, text=True)
    if result.returncode:
        raise OSError(" ".join(result.stderr.split()))


def _escape_path(path: str) -> str:
    return "".join(f"\\{byte:03o}" for byte in os.fsencode(path))


def _restrict_writes() -> None:
    """Landlock covers what a read-only mount does not: the mounts below it, and named pipes."""
    ctypes.set_errno(0)  # the library takes any earlier error for its own
    ruleset = Ruleset()
    ruleset.allow("/", rules=FSAccess.READ_FILE | FSAccess.READ_DIR | FSAccess.EXECUTE)
    ruleset.allow(*_DEVICES, rules=FSAccess.all_file())
    ruleset.allow(SCRATCH_DIRECTORY)
    ruleset.apply()


def _filter_system_calls(allow_network: bool) -> None:
    rules = pyseccomp.SyscallFilter(pyseccomp.ALLOW)
    for name in _DENIED_SYSTEM_CALLS:
        if pyseccomp.resolve_syscall(pyseccomp.Arch.NATIVE, name) >= 0:
            rules.add_rule(pyseccomp.ERRNO(errno.ENOSYS), name)
    deny = pyseccomp.ERRNO(errno.EACCES)
    # A network namespace does not isolate every family, such as AF_VSOCK.
    families = {socket.AF_INET, socket.AF_INET6, socket.AF_NETLINK, socket.AF_UNIX}
    if allow_network:  # the host's network namespace has its abstract Unix sockets
        families.remove(socket.AF_UNIX)
        for socket_type in (socket.SOCK_DGRAM, socket.SOCK_RAW):
            rules.add_rule(
                deny, "socketpair", pyseccomp.Arg(1, pyseccomp.MASKED_EQ, 0xF, socket_type)
            )
    rules.add_rule(deny, "socket", pyseccomp.Arg(0, pyseccomp.GT, max(families)))
    for family in set(range(max(families))).difference(families):
        rules.add_rule(deny, "socket", pyseccomp.Arg(0, pyseccomp.EQ, family))
    rules.load()
