"""The scanning kernels and `gact.checks.guard.kernels`, as object code."""

from typing import TYPE_CHECKING

from gact.native.loader import KernelModule

__all__ = ["KERNEL_MODULE", "guard_kernels", "kernels"]

KERNEL_MODULE = "gact.checks.scanning.kernels"

if TYPE_CHECKING:
    from gact.checks.guard import kernels as guard_kernels
    from gact.checks.scanning import kernels
else:
    guard_kernels = KernelModule("gact.checks.guard.kernels")
    kernels = KernelModule(KERNEL_MODULE)
