"""This package's modules of kernels, as object code."""

from typing import TYPE_CHECKING

from gact.native.loader import KernelModule

__all__ = ["kernels", "request_kernels", "result_kernels"]

if TYPE_CHECKING:
    from gact.state import kernels, request_kernels, result_kernels
else:
    kernels = KernelModule("gact.state.kernels")
    request_kernels = KernelModule("gact.state.request_kernels")
    result_kernels = KernelModule("gact.state.result_kernels")
