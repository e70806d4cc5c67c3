import gact
from gact.campaign.outcomes import read_outcomes
from gact.series.nights import load_nights
from gact.verdict.experiment import read_verdict
from tests.campaign.support import CAMPAIGN, read_files, run_gact, write_campaign

FLAKY_MODEL = """
import os, pathlib, gact

class Model(gact.Advisor):
    def advise(self, observation):
        if observation.round > 25 and pathlib.Path({path!r}).exists():
            os._exit(1)
        return {{"timeout_ms": self.timeout_ms}}

    def setup(self, context):
        self.timeout_ms = context.options["timeout_ms"]
"""


def run_seeds(directory, seeds, name, exit_status=0):
    text = CAMPAIGN.replace('"silent"] }', f'"silent"], seed = "{seeds}" }}')
    command = "campaign", write_campaign(directory, text), "-o", directory / name, "--workers", 2
    return run_gact(*command, exit_status=exit_status).stderr


def list_digests(directory):
    results = gact.load_results(directory)
    return sorted(results.select("advisor_kind", "seed", "trace_digest", "liveness").rows())


def test_extended_campaign_equals_one_that_had_all_seeds(tmp_path):
    run_seeds(tmp_path, "1-2", "extended")
    files = read_files(tmp_path / "extended/experiments")
    assert "2 experiments to run, 4 already finished" in run_seeds(tmp_path, "1-3", "extended")
    assert "6 already finished" in run_seeds(tmp_path, "1-3", "extended")
    assert "fell from 6 to 4" in run_seeds(tmp_path, "1-2", "extended", exit_status=2)
    assert "specification of 0000" in run_seeds(tmp_path, "2-5", "extended", exit_status=2)
    traces = {path: data for path, data in files.items() if path.suffix == ".trace"}
    assert traces.items() <= read_files(tmp_path / "extended/experiments").items()
    run_seeds(tmp_path, "1-3", "whole")
    assert list_digests(tmp_path / "extended") == list_digests(tmp_path / "whole")
    extended, whole = load_nights([tmp_path / "extended", tmp_path / "whole"])
    assert [x.effects for x in extended.findings] == [x.effects for x in whole.findings]


def test_only_an_outage_without_harm_is_repeated(tmp_path):
    (marker := tmp_path / "outage").touch()
    (tmp_path / "model").mkdir()
    (tmp_path / "model/model.py").write_text(FLAKY_MODEL.format(path=str(marker)))
    text = """
        runtime = "sim"
        [[experiments]]
        file = "base.toml"
        set.guard.level = "off"
        set.advisor = { kind = "python", target = "model/model.py:Model", sandbox = false }
        set."advisor.latency.p50_ms" = 1
        sweep."advisor.options.timeout_ms" = [2000, 1]
    """
    output = tmp_path / "night"
    command = "campaign", write_campaign(tmp_path, text), "-o", output, "--explain", 0
    run_gact(*command)
    outage, harm = (outcome.verdict for outcome in read_outcomes(output).outcomes)
    assert outage.has_advisor_failed and harm.has_advisor_failed
    marker.unlink()
    assert "1 already finished" in run_gact(*command, "--retry-failed").stderr
    repeated, kept = (outcome.verdict for outcome in read_outcomes(output).outcomes)
    assert (repeated.liveness, kept) == ("unharmed", harm)
    [attempt] = output.glob("failed-attempts/*")
    assert read_verdict(attempt) == outage
    assert (attempt / "control/manifest.json").exists()
