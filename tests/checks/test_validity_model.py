import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from gact.checks.validity_model import KeyValueModel
from gact.state.columns import split_values
from gact.state.requests import describe_requests
from tests.support.tables import build_request

KEYS = st.sampled_from([0, 1, 2, 64, 4096, 999_999_999]).map(lambda key: key.to_bytes(8, "little"))
PARTS = st.lists(st.tuples(KEYS, st.none() | st.binary(max_size=20)), max_size=20)


@settings(max_examples=300, derandomize=True, deadline=None)
@given(
    st.lists(st.lists(PARTS, max_size=3), max_size=4),
    st.sampled_from([0, 10, 2000]),
    st.integers(0, 4),
)
def test_model_equals_sequential_execution(spans, max_result_bytes, copied_count):
    model, store = KeyValueModel(20, max_result_bytes), {}
    requests = describe_requests([build_request(0, 1, part) for parts in spans for part in parts])
    counts = np.array(list(map(len, spans)), np.int64)
    actual = []
    copied, others = np.split(np.column_stack((counts.cumsum() - counts, counts)), [copied_count])
    for sizes, *columns in (
        *model.execute_spans(requests, copied, copies_values=True),
        *model.execute_spans(requests, others, copies_values=False),
    ):
        results = iter(split_values(*columns))
        actual += [([next(results) for _ in range(count)], size) for count, size in sizes.tolist()]
    for parts, results in zip(spans, actual, strict=True):
        expected = []
        for key, value in (command for part in parts for command in part):
            if value is None:
                expected.append(store.get(key))
            else:
                store[key] = value
        while (size_bytes := sum(len(value or b"") for value in expected)) > max_result_bytes:
            expected.pop()
        assert results == (expected, size_bytes)
