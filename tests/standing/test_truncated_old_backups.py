import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from gact.errors import InputError
from gact.standing.recovery.commands import restore_cluster
from gact.storage.files import Extent
from gact.storage.segments import format_segment_name, list_segment_indexes, scan_segment
from tests.support.standing import assign_free_ports

FIXTURES = Path(__file__).parents[1] / "compatibility/fixtures"


@pytest.mark.parametrize("release", ["99cec7e", "c901cd1"])
def test_restore_refuses_an_old_backup_that_is_truncated_between_records(tmp_path, release):
    shutil.unpack_archive(FIXTURES / f"cluster-{release}.tar.xz", tmp_path)
    backup = shutil.copytree(tmp_path / "cluster/nodes/0", tmp_path / "backup/0")
    index = max(list_segment_indexes(os.listdir(backup)))
    content = (segment := backup / format_segment_name(index)).read_bytes()
    complete = scan_segment([Extent(content)], index)
    prefix = scan_segment([Extent(content[: complete.valid_bytes // 2])], index)
    assert 0 < len(prefix.records) < len(complete.records)
    os.truncate(segment, prefix.valid_bytes)
    with ExitStack() as stack:
        assign_free_ports(tmp_path / "cluster", stack)
        with pytest.raises(InputError, match="backups are incomplete"):
            restore_cluster(tmp_path / "cluster", [backup], True)
