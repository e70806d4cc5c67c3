from gact.evidence.manifest import Manifest
from gact.spec.experiment import ExperimentSpec
from tests.support.trace_rows import iterate_decision_rows
from tests.trace.builders import build_evaluation, write_records


def test_rows_stay_in_the_nodes_order_when_its_clock_restarts(tmp_path):
    records = [item for time_us in (100, 300, 50, 200) for item in build_evaluation(1, time_us)]
    summary = write_records(tmp_path, {0: records, 1: records}, 4)
    manifest = Manifest(runtime="live", spec=ExperimentSpec(), end_us=0, trace=summary)
    for time_range_us, expected in ((None, [0, 1, 2, 3]), ((0, 100), [0, 2])):
        rows = iterate_decision_rows(tmp_path, manifest, time_range_us=time_range_us)
        assert [row.evaluation_index for row in rows if row.node == 1] == expected
