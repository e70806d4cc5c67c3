from tests.campaign.support import run_gact


def test_reason_of_several_dimensions_is_printed_once(tmp_path):
    (tmp_path / "model.py").write_text(
        "import gact\nclass Model(gact.Advisor):\n    def advise(self, _): return {'timeout': 1}"
    )
    path = tmp_path / "model.toml"
    path.write_text(
        "duration_s = 3\nload.rate_per_s = 50\n"
        'advisor = { kind = "python", target = "model.py:Model" }'
    )
    output = run_gact("run", path, "--runtime", "sim", "--output", tmp_path / "output").stdout
    assert output.count("the advisor failed") == 1
    assert "safety is inconclusive, liveness is inconclusive: the advisor failed" in output
