import shutil

from gact.campaign.outcomes import read_outcomes
from gact.report import fragments, page


def test_page_does_not_depend_on_the_number_of_processes(campaign_directory, monkeypatch):
    expected = page.write_report(campaign_directory).read_bytes()
    monkeypatch.setattr(page, "_EXPERIMENTS_PER_PROCESS", 2)
    monkeypatch.setattr(page, "count_available_cores", lambda: 2)
    monkeypatch.setattr(page, "load_chart_payload", None)  # so only other processes can build one
    assert page.write_report(campaign_directory).read_bytes() == expected


def test_stored_fragment_is_used_only_while_it_is_intact_and_current(
    campaign_directory, tmp_path, monkeypatch
):
    copy = shutil.copytree(campaign_directory, tmp_path / "copy", symlinks=True)
    outcomes, expected = read_outcomes(copy).outcomes, page.write_report(copy).read_bytes()
    point_count = fragments.compute_max_point_count(len(outcomes))
    for outcome, count in zip(outcomes, (point_count,) * 3 + (10,), strict=False):
        fragments.store_chart_fragment(outcome.directory, outcome.experiment.spec, count)
    damaged_path = outcomes[2].directory / fragments.FRAGMENT_FILE
    damaged_path.write_text(damaged_path.read_text().replace("H4sI", "H4sJ"))
    built, build_chart_data = [], fragments.build_chart_data

    def record_build(directory, *arguments):
        built.append(directory)
        return build_chart_data(directory, *arguments)

    monkeypatch.setattr(fragments, "build_chart_data", record_build)
    assert page.write_report(copy).read_bytes() == expected
    assert sorted(built) == [outcome.directory for outcome in outcomes[2:4]]
    (outcomes[0].directory / "modes.parquet").write_bytes(b"")
    assert page.write_report(copy).read_bytes() != expected
