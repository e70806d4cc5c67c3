import numpy as np
import pytest

from gact.checks.run import check_run
from gact.evidence.entries import RecordedOutcome
from gact.experiment.runtimes import execute_run
from gact.spec.loading import build_experiment
from gact.trace.recorder import Recorder
from tests.defects.experiments import LIGHT


@pytest.fixture
def limit_segments(monkeypatch):
    """The simulator records seconds of rows at once, so short segments need them split."""
    original = Recorder.record_rows

    def set_limit(decision_count):
        def record_rows(recorder, entries, rows):
            is_last = [
                isinstance(entries[index], RecordedOutcome) for index in (rows[:, 0] >> 32).tolist()
            ]
            for part in np.split(rows, np.flatnonzero(is_last)[::decision_count] + 1):
                original(recorder, entries, part)

        monkeypatch.setattr("gact.trace.archive.SEGMENT_DECISION_COUNT", decision_count)
        monkeypatch.setattr(Recorder, "record_rows", record_rows)

    return set_limit


@pytest.fixture(params=[64_000, 7], ids=["one-segment", "many-segments"])
def assert_detection(request, monkeypatch, tmp_path, limit_segments):
    """The experiment passes `promise` on the shipped code, and fails it with the defect."""
    limit_segments(request.param)

    def check_promises(spec, name):
        execute_run(spec, tmp_path / name, "sim", None, None)
        return check_run(tmp_path / name).promises

    def compare_runs(inject_defect, table, promise, expected_message):
        spec = build_experiment(LIGHT | table)
        promises = check_promises(spec, "correct")
        assert [result.violations for result in promises.values() if result.violations] == []
        assert promises[promise].status == "pass"
        inject_defect(monkeypatch)
        result = check_promises(spec, "defective")[promise]
        assert expected_message in "\n".join(result.violations)

    return compare_runs
