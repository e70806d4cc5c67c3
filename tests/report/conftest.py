import sys

import pytest
import tomli_w

import gact
from gact.campaign.outcomes import read_outcomes
from tests.report.support import MARKUP

MARKUP_ADVISOR = f"import sys\nfor line in sys.stdin: print({MARKUP!r}, flush=True)"


@pytest.fixture(scope="session")
def campaign_directory(tmp_path_factory):
    """Two seeds of good advice, a harmful ablation, markup in every text, and an invalid entry."""
    directory = tmp_path_factory.mktemp("report") / "results <b> [1]"
    forbid_rule = {"name": MARKUP, "when": ["observation.round > 60"]}
    script = directory.with_name("markup.py")
    script.write_text(MARKUP_ADVISOR)
    markup_advisor = {"kind": "command", "argv": [sys.executable, str(script)]}
    markup_settings = {
        "advisor": markup_advisor | {"sandbox": False},
        "faults": [],
        "byzantine": [{"behavior": "equivocate", "nodes": "0"}],
    }
    harmful_advisor = {
        "kind": "scripted",
        "phases": [{"timeout_ms": 2000}, {"timeout_ms": 100, "window_s": [3, 15]}],
    }
    campaign = {
        "name": MARKUP,
        "runtime": "sim",
        "set": {"load.rate_per_s": 200, "faults": [{"nodes": "1", "window_s": [12, 15]}]},
        "experiments": [
            {"name": "good", "sweep": {"seed": [1, 2]}, "set": {"guard.forbid": [forbid_rule]}},
            {"name": "storm", "set": {"advisor": harmful_advisor, "guard.level": "off"}},
            {"name": MARKUP, "labels": {MARKUP: MARKUP}, "set": markup_settings},
            {"name": "invalid", "set": {"advisor.kind": MARKUP}},
        ],
    }
    path = directory.with_name("campaign.toml")
    path.write_text(tomli_w.dumps(campaign))
    assert gact.run_campaign(gact.load_campaign(path), directory, 2).finished_count == 4
    return directory


@pytest.fixture
def outcomes(campaign_directory):
    return read_outcomes(campaign_directory).outcomes
