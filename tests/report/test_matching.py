import pytest
import tomli_w

import gact
from gact.report.comparison import compare_directories


def run_variants(directory, presets, seeds, duration_s=3):
    """All entries have one name, so their labels differ only in the variant number."""
    campaign = {
        "runtime": "sim",
        "set": {"duration_s": duration_s, "load.rate_per_s": 50, "verdict.max_replicate_count": 0},
        "experiments": [
            {"name": "quiet", "sweep": {"seed": seeds}, "set": {"network.preset": preset}}
            for preset in presets
        ],
    }
    path = directory.with_suffix(".toml")
    path.write_text(tomli_w.dumps(campaign))
    gact.run_campaign(gact.load_campaign(path), directory, 1)
    return directory


@pytest.fixture(scope="module")
def first_directory(tmp_path_factory):
    return run_variants(tmp_path_factory.mktemp("matching") / "first", ["lan", "wan"], [1, 2])


@pytest.mark.parametrize(
    ("presets", "seeds", "duration_s"),
    [(["wan", "lan"], [1, 2], 4), (["wan", "lan"], [3, 4], 3), (["wan"], [1, 2], 3)],
)
def test_variants_are_matched_by_settings(first_directory, tmp_path, presets, seeds, duration_s):
    second_directory = run_variants(tmp_path / "second", presets, seeds, duration_s)
    comparison = compare_directories(first_directory, second_directory)
    ratios = [
        item.change.value
        for item in comparison.effects
        if (item.quantity, item.change.metric.key) == ("advised", "latency_mean_ms")
    ]
    assert ratios == pytest.approx([1] * len(presets), rel=0.3)
    assert len(comparison.pairs) == len(presets) * len({1, 2}.intersection(seeds))
    assert not any("network.preset" in pair.inputs for pair in comparison.pairs)
