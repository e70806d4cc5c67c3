"""The standing clusters of the sample that `test_generated.py` describes."""

import pytest

from tests.compatibility.opening import open_case, unpack_release

pytestmark = pytest.mark.live


@pytest.mark.parametrize(
    ("release", "name"), [("99cec7e", "027"), ("66a7e1c", "007"), ("3562ee88", "002")]
)
def test_stored_cluster_restarts_and_changes_its_network(tmp_path, release, name):
    unpack_release(release, tmp_path)
    open_case(tmp_path / f"{name}-cluster")
