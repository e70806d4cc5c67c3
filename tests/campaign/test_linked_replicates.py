import os
from contextlib import nullcontext
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp
from unittest.mock import Mock

import pytest

import gact
from gact.campaign.backends import staging
from gact.campaign.plan import write_plan
from gact.evidence.integrity import list_run_mismatches
from tests.campaign.support import find_borderline_experiment, read_files, write_campaign

CAMPAIGN = 'runtime = "sim"\nreplay_fraction = 0\n[[experiments]]\nfile = "base.toml"'


@pytest.fixture
def target(tmp_path):
    parent = Path("/dev/shm")
    if not os.access(parent, os.W_OK) or parent.stat().st_dev == tmp_path.stat().st_dev:
        pytest.skip("needs a second writable file system")
    with TemporaryDirectory(dir=parent) as name:
        yield Path(name)


def create_linked_output(plan, link, target):
    link.parent.mkdir()
    write_plan(link.parent, plan)
    link.symlink_to(target)
    return link.parent


def test_replicates_can_link_to_another_file_system(tmp_path, target):
    path = write_campaign(tmp_path, CAMPAIGN)
    (tmp_path / "base.toml").write_text(find_borderline_experiment())
    plan = gact.load_campaign(path)
    output = create_linked_output(plan, tmp_path / "output/replicates", target)
    assert gact.run_campaign(plan, output, 2).errors == {}
    assert (runs := list(target.iterdir())) and not any(map(list_run_mismatches, runs))


def test_interrupted_copy_keeps_the_damaged_run_and_is_deleted(tmp_path, target, monkeypatch):
    plan = gact.load_campaign(write_campaign(tmp_path, CAMPAIGN))
    output = create_linked_output(plan, tmp_path / "output/controls", target)
    gact.run_campaign(plan, output, 2)
    (control,) = target.iterdir()
    os.truncate(control / "trace/nodes.trace", 10)
    files = read_files(control)
    (source := tmp_path / "source").mkdir()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):  # as if it was killed
        patch.setattr(staging, "TemporaryDirectory", lambda **keys: nullcontext(mkdtemp(**keys)))
        patch.setattr(staging, "sync_tree", Mock(side_effect=KeyboardInterrupt))
        staging.publish_directory(Mock(directory=f"controls/{control.name}"), source, output)
    staging.delete_staged_outputs(create_linked_output(plan, tmp_path / "other/controls", target))
    assert read_files(control) == files and len(list(target.glob(".*"))) == 1
    assert gact.run_campaign(plan, output, 2).errors == {}
    assert list_run_mismatches(control) == [] and not list(target.glob(".*"))
