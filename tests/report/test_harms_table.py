from msgspec.structs import replace

from gact.campaign.results import build_harms_table, build_results_table
from tests.report.support import replace_verdict


def test_tables_omit_unconfirmed_differences(outcomes):
    outcome = next(item for item in outcomes if item.experiment.name == "storm")
    confirmed = next(harm for harm in outcome.verdict.harms if harm.is_confirmed)
    unconfirmed = replace(confirmed, is_confirmed=False, description="undecided")
    changed = [replace_verdict(outcome, harms=(unconfirmed, confirmed))]
    assert build_harms_table(changed)["description"].to_list() == [confirmed.description]
    assert build_results_table(changed)["harms"].to_list() == [confirmed.description]
