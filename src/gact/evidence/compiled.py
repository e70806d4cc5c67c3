"""The functions of `gact.evidence.kernels`, as object code."""

from typing import TYPE_CHECKING

from gact.native.loader import KernelModule

__all__ = ["CANDIDATE_COUNT", "KERNEL_MODULE", "PREDICTOR_WIDTH", "kernels"]

KERNEL_MODULE = "gact.evidence.kernels"
CANDIDATE_COUNT = 8  # see `convert_residuals`
PREDICTOR_WIDTH = CANDIDATE_COUNT + 2  # then the last choice, and the number of replacements

if TYPE_CHECKING:
    from gact.evidence import kernels
else:
    kernels = KernelModule(KERNEL_MODULE)
