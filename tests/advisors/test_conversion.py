import json

import numpy as np
import pytest

from gact.advisors.conversion import encode_hints


@pytest.mark.parametrize("dtype", [np.int8, np.uint64, np.float32, bool])
@pytest.mark.parametrize(
    "shape", [(), (0,), (3,), (1, 1), (3, 1), (1, 4), (5, 4), (3, 0), (2, 2, 2)]
)
def test_array_is_encoded_as_its_nested_lists(dtype, shape):
    array = np.random.default_rng(1).integers(-99, 99, shape[::-1]).astype(dtype).T
    (line,) = encode_hints({"peers": array}, 7)
    assert json.loads(line) == {"observed_round": 7, "peers": array.tolist()}


@pytest.mark.parametrize("value", [1500, "0-3", 1.5, [1, 2]])
def test_subclass_is_encoded_as_its_base_type(value):
    subclass = type("Subclass", (type(value),), {})
    assert encode_hints({"key": subclass(value)}, 7) == encode_hints({"key": value}, 7)
