import pytest
from msgspec.structs import replace

import gact
from gact.errors import InputError
from gact.spec.faults import FaultSpec
from gact.spec.loading import build_experiment


def test_specification_that_was_changed_after_loading_is_validated(tmp_path):
    spec = replace(build_experiment({}), faults=(FaultSpec(nodes="0", window_s=(9, 3)),))
    with pytest.raises(InputError, match="window_s"):
        gact.run_experiment(spec, tmp_path, "sim")
    assert not any(tmp_path.iterdir())
