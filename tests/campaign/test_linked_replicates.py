import os
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

import gact
from gact.campaign.plan import write_plan
from tests.campaign.support import find_borderline_experiment, write_campaign

CAMPAIGN = 'runtime = "sim"\nreplay_fraction = 0\n[[experiments]]\nfile = "base.toml"'


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run is published by a rename")
def test_replicates_can_link_to_another_file_system(tmp_path):
    parent = Path("/dev/shm")
    if not os.access(parent, os.W_OK) or parent.stat().st_dev == tmp_path.stat().st_dev:
        pytest.skip("needs a second writable file system")
    path = write_campaign(tmp_path, CAMPAIGN)
    (tmp_path / "base.toml").write_text(find_borderline_experiment())
    (output := tmp_path / "output").mkdir()
    write_plan(output, plan := gact.load_campaign(path))
    with TemporaryDirectory(dir=parent) as target:
        (output / "replicates").symlink_to(target)
        assert gact.run_campaign(plan, output, 2).errors == {}
