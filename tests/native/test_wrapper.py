"""A kernel receives only arguments that it can use."""

import sys

import numpy as np
import pytest

from gact.native.loader import load_kernels

SOURCE = """
from gact.arrays import IntArray

def store_sum(count: int, scale: float, data: bytes, output: IntArray) -> int:
    output[0] = int(scale * data[0])
    return count
"""


@pytest.fixture(scope="module")
def store_sum(tmp_path_factory):
    directory = tmp_path_factory.mktemp("kernels")
    (directory / "wrapped").mkdir()
    (directory / "wrapped/__init__.py").write_text("")
    (directory / "wrapped/kernels.py").write_text(SOURCE)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(directory)
        patch.setenv("XDG_CACHE_HOME", str(directory))
        return load_kernels("wrapped.kernels")["store_sum"]


@pytest.mark.parametrize("count", [-1, 2**63 - 1, -(2**63), np.int64(7), True])
def test_arguments_and_the_result_are_exact(store_sum, count):
    output = np.zeros((2, 1), np.int64)[1:]
    reference_count = sys.getrefcount(output)
    assert store_sum(count, -1.0, b"\x05", output) == count
    assert sys.getrefcount(output) == reference_count
    assert output.item() == -5


@pytest.mark.parametrize(
    ("index", "value", "error"),
    [
        (0, 2**63, OverflowError),
        (0, 1.5, TypeError),
        (1, "1", TypeError),
        (2, None, TypeError),
        (2, bytearray(1), TypeError),
        (3, [0], TypeError),
        (3, np.zeros(4, np.int64)[::2], ValueError),
        (3, np.frombuffer(bytes(8), np.int64), ValueError),
        (4, 0, TypeError),
    ],
)
def test_wrong_argument_raises_before_the_kernel_runs(store_sum, index, value, error):
    arguments = [1, 2.0, b"\x05", output := np.zeros(1, np.int64)]
    arguments[index : index + 1] = [value]
    with pytest.raises(error):
        store_sum(*arguments)
    assert output.item() == 0
