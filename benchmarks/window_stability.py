"""Counts the verdicts of a finished campaign that change with `verdict.window_s`."""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import typer
from msgspec.structs import replace

from gact.campaign.layout import EXPERIMENTS_DIRECTORY
from gact.evidence.layout import ADVISED_DIRECTORY, VERDICT_FILE
from gact.evidence.manifest import read_manifest
from gact.verdict.experiment import assess_directory
from gact.verdict.summary import load_summary

WINDOWS_S = (9, 10, 11)


def list_statuses(assessment):
    return tuple(result.status for result in assessment.results.values())


def compare_windows(directory):
    thresholds = read_manifest(directory / ADVISED_DIRECTORY).spec.verdict
    assessments = [
        assess_directory(directory, load_summary, replace(thresholds, window_s=window_s))
        for window_s in WINDOWS_S
    ]
    statuses = list(map(list_statuses, assessments))
    if len(set(statuses)) == 1:
        return "stable"
    print(f"{directory.name}:", *statuses, flush=True)
    return "changed"


def main(campaign_directory: Path, workers: int = 4):
    paths = sorted(campaign_directory.glob(f"{EXPERIMENTS_DIRECTORY}/*/{VERDICT_FILE}"))
    with ProcessPoolExecutor(workers, get_context("spawn")) as pool:
        counts = Counter(pool.map(compare_windows, (path.parent for path in paths)))
    print(f"{len(paths)} experiments with window_s in {WINDOWS_S}: {dict(counts)}")
    raise typer.Exit(1 if counts["changed"] or not paths else 0)


if __name__ == "__main__":
    typer.run(main)
