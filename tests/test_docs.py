"""The documents' links resolve, and their commands do what they say."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import msgspec
import pytest

ROOT = Path(__file__).parents[1]
MANUAL_PAGES = sorted(ROOT.glob("docs/**/*.md"))


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text("utf-8"), flags=re.DOTALL)


def list_links(page):
    """Return the path and the anchor of each relative link."""
    links = re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", read_prose(page))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_relative_links_and_anchors_resolve():
    broken_links = [
        f"{page.relative_to(ROOT)}: {target}#{anchor}"
        for page in [*ROOT.glob("*.md"), *ROOT.glob("journal/*.md"), *MANUAL_PAGES]
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_readme_links_every_page():
    targets = {target for target, _ in list_links(ROOT / "README.md")}
    assert {target for target in targets if target.suffix == ".md"} >= set(MANUAL_PAGES)


def test_pages_that_the_code_cites_exist():
    cited_pages = {
        page
        for directory in ("src", "tests", "examples", "benchmarks")
        for pattern in ("*.py", "*.toml")
        for path in (ROOT / directory).rglob(pattern)
        for page in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", path.read_text("utf-8"))
    }
    assert {page for page in cited_pages if not (ROOT / page).exists()} == set()
    assert "docs/reference/promises.md" in cited_pages


def list_code_blocks(guide, language):
    page = (ROOT / f"docs/guide/{guide}.md").read_text("utf-8")
    return re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL)


def run_script(script, directory):
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    return subprocess.run(
        ["bash", "-ec", script],
        cwd=directory,
        env=os.environ | {"PATH": search_path},
        capture_output=True,
        text=True,
    )


def test_nightly_script_rejects_a_batched_model_whose_hints_become_illegal(tmp_path):
    model = list_code_blocks("advisors", "python")[1]
    experiment = "duration_s = 15\nload.rate_per_s = 100\n"
    files = {
        "model.py": model,
        "model.toml": experiment + list_code_blocks("advisors", "toml")[1],
        "night.toml": list_code_blocks("nights", "toml")[0].replace('"1-5"', "[1]"),
        "nightly.sh": list_code_blocks("nights", "sh")[0],
    }
    for name, content in files.items():
        (tmp_path / name).write_text(content)
    [command] = re.findall(r"`(python -c .*)`", read_prose(ROOT / "docs/guide/advisors.md"))
    result = run_script(f"{command}; sh nightly.sh first", tmp_path)
    assert result.returncode == 0, result.stderr
    (tmp_path / "model.py").write_text(model.replace("1.5 +", "100 +"))
    result = run_script("sh nightly.sh second", tmp_path)
    assert result.returncode == 1 and "untested" in result.stderr
    assert re.search(r"the time in advised mode went from \d+% to 0%", result.stdout)
    assert (tmp_path / "trend/trend.html").exists()


def test_nightly_script_runs_under_cron_and_leaves_no_passing_report_after_an_error(tmp_path):
    directory = tmp_path / "lab"
    directory.mkdir()
    (tmp_path / "gact/.venv").mkdir(parents=True)
    (tmp_path / "gact/.venv/bin").symlink_to(Path(sys.executable).parent)
    (directory / "model.toml").write_text("duration_s = 15\nload.rate_per_s = 100\n")
    (directory / "nightly.sh").write_text(list_code_blocks("nights", "sh")[0])
    campaign = list_code_blocks("nights", "toml")[0].replace('"1-5"', "[1]")
    command = list_code_blocks("nights", "text")[0].split(maxsplit=5)[5].strip()
    environment = {"HOME": str(tmp_path), "PATH": "/usr/bin:/bin"}
    # The second attempt has the directory of the first, with its passing report.
    for text, name, status in ((campaign, "a", 0), ("typo", "a", 2), ("typo", "b", 2)):
        (directory / "night.toml").write_text(text)
        arguments = ["sh", "-c", f"{command} {name}"]
        result = subprocess.run(arguments, env=environment, capture_output=True, text=True)
        assert result.returncode == status, result.stderr
        errors = ElementTree.parse(directory / "junit.xml").findall(".//error")
        assert bool(errors) == bool(status)


def test_tutorial_commands_give_the_described_results(tmp_path):
    result = run_script("".join(list_code_blocks("tutorial", "sh")), tmp_path)
    assert result.returncode == 0, result.stderr

    def read_json(path):
        return msgspec.json.decode((tmp_path / path).read_bytes())

    for expected_output in list_code_blocks("tutorial", "text"):
        assert expected_output in result.stdout
    assert "batch-below-load" in result.stdout
    assert read_json("guarded/verdict.json")["liveness"] == "unharmed"
    assert read_json("harmed/verdict.json")["liveness"] == "harmed"
    assert read_json("harmed/verdict.json")["promises"]["replay"]["status"] == "pass"
    assert read_json("harmed/explanation.json")["fields"] == ["batch_limit"]
    assert (tmp_path / "search/worst.toml").exists()


def test_study_scripts_print_a_table(tmp_path):
    directory = ROOT / "examples/studies"
    options = ["--study", "two-bad-one-good", "--node-count", "4", "--duration-s", "20"]
    subprocess.run([sys.executable, directory / "run_studies.py", tmp_path, *options], check=True)
    table = subprocess.check_output(
        [sys.executable, directory / "tabulate.py", tmp_path], text=True
    )
    assert re.search(r"^\| two bad, one good \| 20, 3 \|.* unharmed \|$", table, re.MULTILINE)


@pytest.mark.parametrize("page", ["README.md", "docs/guide/results.md"])
def test_live_headline_is_the_recorded_figure(page):
    record_path = ROOT / "benchmarks/scale/records/all-restarted-30-minutes.json"
    latency_s = json.loads(record_path.read_text())["advised"]["latency_p99_ms"] / 1000
    assert f"had a p99 latency of {latency_s:.1f} s" in (ROOT / page).read_text("utf-8")
