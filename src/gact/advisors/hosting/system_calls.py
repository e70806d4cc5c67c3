"""The seccomp filter of an advisor. It denies what namespaces and Landlock do not cover."""

import errno
import fcntl
import os
import socket

import pyseccomp
from pyseccomp import EQ, GT, MASKED_EQ, NE, Arg

from gact.advisors.hosting.protocol import SandboxPolicy

_ABSENT_CALLS = (
    *("add_key", "keyctl", "request_key"),  # the session's keyring is inherited
    *("memfd_create", "memfd_secret", "msgget", "semget", "shmget"),  # memory that is not counted
    *("bpf", "io_uring_setup", "perf_event_open", "syslog", "userfaultfd"),
)
# Without namespaces, these reach the host's processes and files.
_HOST_CALLS = (
    *("kill", "tkill", "tgkill", "rt_sigqueueinfo", "rt_tgsigqueueinfo", "pidfd_send_signal"),
    *("chmod", "fchmod", "fchmodat", "chown", "fchown", "lchown", "fchownat", "truncate"),
    *("utime", "utimes", "futimesat", "utimensat", "setxattr", "lsetxattr", "fsetxattr"),
    *("removexattr", "lremovexattr", "fremovexattr", "inotify_add_watch", "fanotify_init"),
    *("shmat", "shmctl", "msgsnd", "msgrcv", "msgctl", "semop", "semtimedop", "semctl"),
    *("mq_open", "mq_unlink", "ioprio_set", "setns", "unshare"),
)
_CALLS_WITH_PID = (
    *("prlimit64", "sched_setaffinity", "sched_setattr", "sched_setparam", "sched_setscheduler"),
    "setpriority",
)
# From fchmodat2 on, on x86-64 and aarch64 alike. An old libseccomp lacks their names.
_NEW_CALL_NUMBERS = range(452, 512)
_INT_MASK = 0xFFFF_FFFF  # the kernel ignores the upper half of an int
_F_SETOWN_EX, _FIOSETOWN, _SIOCSPGRP, _FS_IOC_SETFLAGS = 15, 0x8901, 0x8902, 0x40086602
_PR_SET_DUMPABLE = 4  # it would hide the process's memory from the supervisor


def filter_system_calls(policy: SandboxPolicy, *, are_host_sockets_hidden: bool) -> None:
    rules = pyseccomp.SyscallFilter(pyseccomp.ALLOW)
    for name in _ABSENT_CALLS:
        _deny_call(rules, errno.ENOSYS, name)
    _filter_sockets(rules, policy, are_host_sockets_hidden)
    if not policy.has_namespaces:
        _filter_host_access(rules)
    rules.load()


def _deny_call(rules: pyseccomp.SyscallFilter, error: int, name: str, *conditions: Arg) -> None:
    if pyseccomp.resolve_syscall(pyseccomp.Arch.NATIVE, name) >= 0:
        rules.add_rule(pyseccomp.ERRNO(error), name, *conditions)


def _filter_sockets(
    rules: pyseccomp.SyscallFilter, policy: SandboxPolicy, are_host_sockets_hidden: bool
) -> None:
    """A network namespace does not isolate every family, such as AF_VSOCK."""
    families = {socket.AF_UNIX} if are_host_sockets_hidden else set()
    if policy.has_namespaces or policy.allow_network:
        families |= {socket.AF_INET, socket.AF_INET6, socket.AF_NETLINK}
    if not are_host_sockets_hidden:  # an unconnected socket could address the host's Unix sockets
        for socket_type in (socket.SOCK_DGRAM, socket.SOCK_RAW):
            _deny_call(rules, errno.EACCES, "socketpair", Arg(1, MASKED_EQ, 0xF, socket_type))
    highest = max(families, default=0)
    _deny_call(rules, errno.EACCES, "socket", Arg(0, GT, highest))
    for family in set(range(highest)).difference(families):
        _deny_call(rules, errno.EACCES, "socket", Arg(0, EQ, family))


def _filter_host_access(rules: pyseccomp.SyscallFilter) -> None:
    for name in _HOST_CALLS:
        _deny_call(rules, errno.EPERM, name)
    for name in _CALLS_WITH_PID:
        _deny_call(rules, errno.EPERM, name, Arg(0, NE, 0))
    _deny_call(rules, errno.EPERM, "setpriority", Arg(1, NE, 0))
    for name, index, values in (
        ("fcntl", 1, (fcntl.F_SETOWN, _F_SETOWN_EX)),  # a file's owner receives SIGIO
        ("ioctl", 1, (_FIOSETOWN, _SIOCSPGRP, _FS_IOC_SETFLAGS)),
        ("prctl", 0, (_PR_SET_DUMPABLE,)),
    ):
        for value in values:
            _deny_call(rules, errno.EPERM, name, Arg(index, MASKED_EQ, _INT_MASK, value))
    # Before its third version, Landlock lets a process truncate a file that it opens for reading.
    for name, index in (("open", 1), ("openat", 2)):
        for mode in (os.O_RDONLY, os.O_ACCMODE):
            flags = Arg(index, MASKED_EQ, os.O_ACCMODE | os.O_TRUNC, mode | os.O_TRUNC)
            _deny_call(rules, errno.EACCES, name, flags)
    _deny_call(rules, errno.ENOSYS, "openat2")
    for number in _NEW_CALL_NUMBERS:
        rules.add_rule(pyseccomp.ERRNO(errno.ENOSYS), number)
