import os

import gact
from gact.report.page import write_report
from gact.spec.loading import build_experiment


def test_directory_need_not_be_utf_8(tmp_path):
    directory = tmp_path / os.fsdecode(b"r\xe9sultats")
    gact.run_experiment(build_experiment({"duration_s": 2}), directory, "sim", control=False)
    assert 'id="payload-' in write_report(directory).read_text()
