"""A standing cluster's rows keep the `guard.level` under which they were decided."""

import json

from msgspec.structs import replace

from gact.evidence.layout import get_journal_path
from gact.spec.loading import build_experiment
from gact.standing.creation import create_standing_cluster
from gact.standing.directory import read_settings, write_settings
from gact.trace.journal import JournalRecorder
from gact.trace.standing.recorder import StandingRecorder
from tests.campaign.support import run_gact
from tests.trace.test_standing import record_rounds


def test_rows_keep_their_level_after_the_settings_change(tmp_path):
    table = {"cluster": {"node_count": 4}, "guard": {"level": "envelope-only"}}
    cluster = create_standing_cluster(tmp_path, build_experiment(table))
    record_rounds(JournalRecorder(get_journal_path(tmp_path, 0), 0), 0, [1])  # stores no level
    for round_number, level in ((2, "off"), (3, "full")):
        settings = read_settings(cluster)
        settings.spec = replace(settings.spec, guard=replace(settings.spec.guard, level=level))
        write_settings(tmp_path, settings)
        record_rounds(StandingRecorder(tmp_path, 0, guard_level=level), 0, [round_number])
    result = run_gact("trace", tmp_path, "--format", "jsonl")
    levels = [json.loads(line)["guard_level"] for line in result.stdout.splitlines()]
    assert levels == ["envelope-only", "off", "full"]
    assert 'guard.level was "off"' in result.stderr
