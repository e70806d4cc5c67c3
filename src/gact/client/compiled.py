"""The functions of `gact.client.kernels`, as object code."""

from typing import TYPE_CHECKING

from gact.native.loader import KernelModule

__all__ = ["kernels"]

if TYPE_CHECKING:
    from gact.client import kernels
else:
    kernels = KernelModule("gact.client.kernels")
