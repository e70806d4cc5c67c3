import subprocess
import sys

import pytest

import gact
from gact.spec.loading import build_experiment
from tests.campaign.support import run_gact, write_campaign

FORKING_SCRIPT = """
import multiprocessing, polars, gact

def run_both(name):
    gact.run_experiment(gact.load_experiment("base.toml"), f"{name}-experiment", "sim")
    summary = gact.run_campaign(gact.load_campaign("campaign.toml"), name, 2)
    assert gact.load_results(name)["status"].to_list() == ["finished"] * 2
    return summary.finished_count

%s
with multiprocessing.get_context("fork").Pool(1) as pool:
    print(pool.apply_async(run_both, ["child"]).get(200))
"""
# It prints the index of each bit before it flips it.
ABORTING_SCRIPT = """
import resource, sys, polars
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
content = open(sys.argv[1], "rb").read()
for index in range(32, 8 * len(content)):
    changed = bytearray(content)
    changed[index >> 3] ^= 1 << (index & 7)
    print(index, flush=True)
    try:
        polars.read_parquet(bytes(changed))
    except BaseException:
        pass
"""


@pytest.mark.parametrize(
    "statement", ['run_both("parent")', 'polars.DataFrame({"a": [1]}).write_parquet("a.parquet")']
)
def test_runs_end_in_a_fork_of_a_process_that_used_polars(tmp_path, statement):
    write_campaign(tmp_path)
    command = [sys.executable, "-c", FORKING_SCRIPT % statement]
    assert subprocess.check_output(command, cwd=tmp_path, text=True) == "2\n"


def test_flipped_bit_in_a_file_without_a_digest_costs_only_its_charts(tmp_path):
    spec = build_experiment({"duration_s": 20, "load": {"rate_per_s": 100}})
    gact.run_experiment(spec, tmp_path, "sim")
    path = tmp_path / "timeseries.parquet"
    search = subprocess.run([sys.executable, "-c", ABORTING_SCRIPT, path], capture_output=True)
    index, content = int(search.stdout.split()[-1]), bytearray(path.read_bytes())
    content[index >> 3] ^= 1 << (index & 7)
    path.write_bytes(content)
    (tmp_path / "series.json").unlink()
    run_gact("report", tmp_path)
    run_gact("check", tmp_path)
    assert path.read_bytes() != content
