"""The functions of `gact.checks.kernels` and `gact.checks.guard_kernels`, as object code."""

from typing import TYPE_CHECKING

from gact.native.loader import KernelModule

__all__ = ["KERNEL_MODULE", "guard_kernels", "kernels"]

KERNEL_MODULE = "gact.checks.kernels"

if TYPE_CHECKING:
    from gact.checks import guard_kernels, kernels
else:
    guard_kernels = KernelModule("gact.checks.guard_kernels")
    kernels = KernelModule(KERNEL_MODULE)
