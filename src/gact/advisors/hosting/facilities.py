"""Finds the mechanisms with which this machine can confine an advisor."""

import ctypes
import subprocess
from contextlib import suppress
from ctypes.util import find_library
from functools import cache
from pathlib import Path

from landlock import LandlockError, landlock_abi_version

from gact.advisors.hosting.protocol import NEW_ROOT, UNSHARE_ARGV
from gact.advisors.status import AdvisorStartError
from gact.evidence.advisor_status import SandboxMechanism
from gact.pinning.installations import get_search_path

_RESTRICTING_SETTINGS = {
    "kernel.apparmor_restrict_unprivileged_userns": ("1", "0"),  # Ubuntu
    "kernel.unprivileged_userns_clone": ("0", "1"),  # Debian
    "user.max_user_namespaces": ("0", "15000"),  # hardened RHEL
}
_CONTAINER_FILES = ("/.dockerenv", "/run/.containerenv")


def select_mechanisms() -> tuple[SandboxMechanism, ...]:
    """Return all that are available. Raise AdvisorStartError if they do not suffice."""
    if not has_libseccomp():
        raise AdvisorStartError(
            describe_sandbox_failure("libseccomp is missing. Install libseccomp2 or libseccomp")
        )
    namespace_error = _find_namespace_error(get_search_path())
    mechanisms: list[SandboxMechanism] = [] if namespace_error else ["namespaces"]
    if has_landlock():
        mechanisms.append("landlock")
    if not mechanisms:
        raise AdvisorStartError(
            describe_sandbox_failure(
                f"it has neither Landlock nor user namespaces ({namespace_error!r}). "
                + _describe_remedy()
            )
        )
    return (*mechanisms, "seccomp")


def describe_sandbox_failure(cause: str) -> str:
    return (
        f"advisor.sandbox = true, but this machine cannot confine the advisor: {cause}. "
        "Or set advisor.sandbox = false to run the advisor unconfined, with all your permissions"
    )


@cache
def has_libseccomp() -> bool:
    """Importing `pyseccomp` fails without it."""
    return find_library("seccomp") is not None


def has_landlock() -> bool:
    ctypes.set_errno(0)  # the library takes any earlier error for its own
    with suppress(LandlockError):
        return bool(landlock_abi_version() > 0)
    return False


@cache
def _find_namespace_error(search_path: str) -> str:
    """Ubuntu permits a user namespace and then denies its capabilities, so this also mounts."""
    argv = [*UNSHARE_ARGV, "--net", "mount", "--no-mtab", "--types", "tmpfs", "root", NEW_ROOT]
    try:
        result = subprocess.run(
            argv,
            env={"PATH": search_path},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
    except FileNotFoundError:
        return "the program unshare, from util-linux, is missing"
    return (result.stderr.strip() or "unshare failed") if result.returncode else ""


def _describe_remedy() -> str:
    if any(Path(name).exists() for name in _CONTAINER_FILES):
        return (
            "Run the container on a host with Landlock (Linux 5.13), with a seccomp profile that "
            "permits its system calls"
        )
    for name, (restricted, permitted) in _RESTRICTING_SETTINGS.items():
        with suppress(OSError):
            if Path("/proc/sys", name.replace(".", "/")).read_text().strip() == restricted:
                return f"Ask an administrator to run `sysctl {name}={permitted}`"
    return "Install util-linux, or use Linux 5.13 with `landlock` in the boot parameter lsm"
