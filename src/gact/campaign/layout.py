"""The files of a campaign directory."""

import re
from pathlib import Path

PLAN_FILE = "campaign.json"
PLAN_BACKUP_FILE = "campaign.backup.json"
PROGRESS_FILE = "progress.json"
SUMMARY_FILE = "summary.json"
PARQUET_FILE = "results.parquet"
CSV_FILE = "results.csv"
HARMS_FILE = "harms.parquet"
EFFECTS_FILE = "effects.parquet"
FINDINGS_FILE = "findings.parquet"
EXPERIMENTS_DIRECTORY = "experiments"
CONTROLS_DIRECTORY = "controls"  # each experiment's `control` is a symbolic link into it
PROVISIONAL_VERDICT_FILE = "provisional.json"  # in an experiment that a deadline may leave pending
ATTEMPTS_DIRECTORY = "failed-attempts"  # of experiments that were repeated after an outage
STAGING_DIRECTORY = "staging"  # outputs of running jobs, renamed when they are complete
LOGS_DIRECTORY = "logs"  # what workers wrote to standard error
DAMAGED_INFIX = ".damaged-"  # in the new name of a run that was repeated
MISMATCH_SUFFIX = ".mismatch"  # among the logs: two attempts of a deterministic run differed
# The names of `build_pair_jobs`, and the digest that `PairPlanner` may add.
REPLICATE_NAME = re.compile(
    r"(?P<owner>.+)-(?P<index>\d+)(-\d+s)?(-forks[0-9a-f]+)?(-seed\d+)?(\.[0-9a-f]+)?"
)


def is_campaign_directory(directory: Path) -> bool:
    return (directory / PLAN_FILE).exists() or (directory / PLAN_BACKUP_FILE).exists()
