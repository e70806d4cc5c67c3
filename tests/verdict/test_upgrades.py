import json
from pathlib import Path

import pytest

from gact.evidence.documents import hash_table
from gact.verdict.experiment import read_verdict

HARM = {
    "dimension": "liveness",
    "metric": "progress",
    **{"advised": 1, "control": 0, "threshold": 0, "window_s": [0, 1]},
}


def read_stored_verdict(directory, **keys):
    table = json.loads(Path(__file__).with_name("version-1.json").read_text()) | keys
    (directory / "verdict.json").write_text(json.dumps(table | {"checksum": hash_table(table)}))
    return read_verdict(directory)


@pytest.mark.parametrize(("prefix", "expected_index"), [("", 0), ("replicate 12: ", 12)])
def test_failed_promise_of_version_3_gets_its_pair_index(tmp_path, prefix, expected_index):
    harm = HARM | {"description": f"progress fails in the advised run only: {prefix}no commit"}
    [harm] = read_stored_verdict(tmp_path, format_version=3, harms=[harm]).harms
    assert harm.pair_index == expected_index


def test_replicate_controls_of_version_2_are_not_counted_as_pairs(tmp_path):
    verdict = read_stored_verdict(tmp_path, format_version=2, replicate_count=4)
    assert verdict.replicate_count == 0 and "replicate controls (4)" in verdict.warnings[-1]
    assert read_stored_verdict(tmp_path, format_version=3, replicate_count=4).replicate_count == 4
