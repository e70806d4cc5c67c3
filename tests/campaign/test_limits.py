"""A campaign whose replicate limit is raised runs only the further trials."""

import pytest

import gact
from gact.campaign.outcomes import read_outcomes
from gact.errors import InputError
from gact.experiment.recheck import recheck_experiment
from tests.campaign.support import read_files, write_campaign
from tests.campaign.test_deadline import HARMFUL


def test_raised_limit_gives_the_results_of_a_campaign_that_always_had_it(tmp_path):
    def run_campaign(limit, name="extended"):
        path = write_campaign(tmp_path, f"{HARMFUL}verdict.max_replicate_count = {limit}")
        gact.run_campaign(gact.load_campaign(path), tmp_path / name, 2)
        [outcome] = read_outcomes(tmp_path / name).outcomes
        return outcome

    first = run_campaign(1)
    assert first.verdict.liveness == "inconclusive"
    manifests = {x: y for x, y in read_files(tmp_path).items() if x.name == "manifest.json"}
    extended, whole = run_campaign(6), run_campaign(6, "whole")
    assert extended.verdict.liveness == "harmed" and extended.directory == first.directory
    for field in ("harms", "differences", "bounds", "thresholds", "fork_pair_count"):
        assert getattr(extended.verdict, field) == getattr(whole.verdict, field)
    # The forks that only the lower limit needed remain evidence.
    expected_digests = first.verdict.trial_digests | whole.verdict.trial_digests
    assert extended.verdict.trial_digests == expected_digests
    assert manifests.items() <= read_files(tmp_path).items()
    assert recheck_experiment(extended.directory).verdict == extended.verdict
    assert run_campaign(6) == extended
    assert [path.name for path in extended.directory.glob("*.toml*")] == ["experiment.toml"]
    with pytest.raises(InputError, match=r"verdict\.max_replicate_count fell in 0000"):
        run_campaign(5)
