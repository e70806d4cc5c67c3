"""`gact prune`."""

import sys
import time
from contextlib import ExitStack
from itertools import chain
from pathlib import Path
from typing import Annotated

import typer

from gact.campaign.layout import PLAN_FILE
from gact.report.formatting import escape_line, format_count

_SECONDS_PER_DAY = 86_400


def prune_evidence(
    directories: Annotated[list[Path], typer.Argument(help="Campaign directories.")],
    min_age_days: Annotated[
        float, typer.Option("--older-than", min=0, metavar="DAYS", help="Skip newer campaigns.")
    ] = 0,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Delete without asking.")] = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list each file.")] = False,
) -> None:
    """Delete the traces of unharmed experiments.

    It first shows what it would delete. Every verdict stays, and so does the evidence of harms,
    failures and undecided results.
    """
    from gact.campaign.store import delete_unused_entries, get_default_store_directory
    from gact.cli.gate import print_skipped_paths
    from gact.experiment.output import lock_output_directory
    from gact.series.nights import select_nights
    from gact.series.retention import list_prunable_files, prune_runs

    nights, skipped = select_nights(directories)
    print_skipped_paths(skipped)
    latest_start_s = time.time() - min_age_days * _SECONDS_PER_DAY
    with ExitStack() as locks:
        files_by_run: dict[Path, list[Path]] = {}
        for directory, night in nights.items():
            if night.start_time_s <= latest_start_s:
                if night.is_campaign:
                    locks.enter_context(lock_output_directory(directory, PLAN_FILE))
                files = list_prunable_files(directory)
                print(escape_line(f"{directory}: {_describe_files(files)}"))
                for path in chain(*files.values()) if dry_run else ():
                    print(escape_line(f"  {path.relative_to(directory)}"))
                files_by_run |= files
        total = _describe_files(files_by_run)
        can_ask = bool(files_by_run) and not is_confirmed and sys.stdin.isatty()
        if not dry_run and (is_confirmed or (can_ask and typer.confirm(f"Delete {total}?"))):
            prune_runs(files_by_run)
            for store_directory in set(map(get_default_store_directory, nights)):
                delete_unused_entries(store_directory)
            print(f"Deleted {total}.")
        else:
            print(f"Nothing was deleted. With --yes, it deletes {total}.")


def _describe_files(files_by_run: dict[Path, list[Path]]) -> str:
    paths = list(chain(*files_by_run.values()))
    size_mb = sum(path.stat().st_size for path in paths) / 1e6
    return f"{format_count(len(paths), 'file')} of {size_mb:,.1f} MB"
