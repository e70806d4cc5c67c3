import numpy as np
import pytest

from gact.errors import InputError
from gact.spec.loading import build_experiment, override_stored_experiment


def build_table(integer, real, boolean, array):
    return {
        "cluster": {"node_count": integer(7)},
        "duration_s": real(2.5),
        "faults": [{"kind": "crash", "nodes": "1", "window_s": array([1, 2])}],
        "advisor": {"sandbox": boolean(False), "options": {"weights": [array([1, 2]), real(1)]}},
    }


@pytest.mark.parametrize("types", [(np.int64, np.float64), (np.uint8, np.float32)])
def test_numpy_values_equal_the_built_in_ones(types):
    expected = build_experiment(build_table(int, float, bool, list))
    table = build_table(*types, np.bool_, np.array)
    assert repr(build_experiment(table)) == repr(expected)
    assert override_stored_experiment(build_experiment({}), table, "test") == expected


def test_invalid_numpy_value_is_refused():
    with pytest.raises(InputError, match="node_count = 3: expected"):
        build_experiment({"cluster": {"node_count": np.int64(3)}})
