import pytest
from hypothesis import given
from hypothesis import strategies as st

from gact.spec.node_sets import _build_region_masks, format_node_set, resolve_node_set
from gact.spec.placement import assign_node_regions

REGIONS = ("east", "west", "são-paulo")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("all", range(10)),
        ("7, 0-2,2", [0, 1, 2, 7]),
        ("1-9/4", [1, 5, 9]),
        ("f", [0, 1, 2]),
        ("f+1", [0, 1, 2, 3]),
        ("last:f-1", [8, 9]),
        ("25%", [0, 1]),
        ("1%", [0]),
        ("0%", []),
        ("50%-100%", [5, 6, 7, 8, 9]),
        ("last:20%", [8, 9]),
        ("region:são-paulo", [2, 5, 8]),
    ],
)
def test_node_set_resolves_to_sorted_ids(text, expected):
    assert resolve_node_set(text, 10, 3, REGIONS) == tuple(expected)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("10", "unknown node id 10; expected ids from 0 to 9"),
        ("5-2", "FIRST <= LAST"),
        ("0-9/0", "STEP >= 1"),
        ("101%", "from 0 to 100"),
        ("60%-20%", "smaller percentage first"),
        ("f-4", "is -1 nodes"),
        ("region:north", "expected one of east, west"),
        ("", "invalid node set term"),
        ("-1", "invalid node set term"),
    ],
)
def test_invalid_node_set_is_rejected(text, message):
    with pytest.raises(ValueError, match=message):
        resolve_node_set(text, 10, 3, REGIONS)


@given(st.sets(st.integers(0, 39), min_size=1))
def test_formatted_node_set_resolves_to_the_same_ids(nodes):
    assert set(resolve_node_set(format_node_set(nodes), 40, 13)) == nodes


def test_region_is_enumerated_once_for_all_its_spellings():
    _build_region_masks.cache_clear()
    text = ",".join(f"region:{' ' * count}b" for count in range(50))
    for node_regions in ((), assign_node_regions(997, (1, 1))):
        assert resolve_node_set(text, 997, 0, ("a", "b"), node_regions) == tuple(range(1, 997, 2))
    assert _build_region_masks.cache_info().misses == 1
