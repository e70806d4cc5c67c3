"""The files of an experiment directory and of its run directories."""

from pathlib import Path

# In the output directory of a run or of a campaign.
SOURCE_DIRECTORY = "source"

# In the experiment directory.
ADVISED_DIRECTORY = "advised"
CONTROL_DIRECTORY = "control"
REPLICATES_DIRECTORY = "replicates"
SPEC_FILE = "experiment.toml"
VERDICT_FILE = "verdict.json"
EXPLANATION_FILE = "explanation.json"
TIMESERIES_FILE = "timeseries.parquet"
MODES_FILE = "modes.parquet"

# In a run directory.
MANIFEST_FILE = "manifest.json"
REPLAY_RESULT_FILE = "replay.json"
ARM_SUMMARY_FILE = "summary.json.zst"
UNVERIFIED_FILE = "unverified"  # an empty file, until the run is known not to be void
REPETITION_FILE = "repeated"  # an empty file: a campaign ran this for a damaged or deleted run
PRUNED_FILE = "pruned"  # an empty file, which `gact prune` writes before it deletes evidence
TRACE_DIRECTORY = "trace"
FORKS_DIRECTORY = "forks"  # it has a run directory for each fork
TRIALS_DIRECTORY = "trials"  # likewise for the forks that were added after the manifest
REFUSAL_FILE = "refused"  # among the trials: why the run's advisor could not be copied
CHECKPOINTS_DIRECTORY = "checkpoints"  # a cache, until the run's verdicts are written
CHECKPOINT_SUFFIX = ".checkpoint"
EVIDENCE_PATTERNS = (
    "trace/nodes.trace",
    "trace/*.inputs",
    "inputs/*.chunk",
    "clients/*.trace",
    "advisor/answers.jsonl.zst",
    "advisor/observations.trace",
    "advisor/status.json",
    "cluster/cluster.json",
    "forks/*/manifest.json",
    "forks/*/*/*.trace",
    "forks/*/advisor/answers.jsonl.zst",
    "forks/*/advisor/status.json",
)
"""The files that a verdict or a replay reads, other than the manifest and the private keys."""


def is_prunable(evidence_name: str) -> bool:
    """Whether `gact prune` may delete this file of `EVIDENCE_PATTERNS`."""
    return not evidence_name.endswith(".json")


def get_pair_paths(index: int) -> tuple[str, str]:
    """Return the advised run and the control of a replicate pair, relative to its experiment."""
    control_path = f"{REPLICATES_DIRECTORY}/{index}"
    return f"{control_path}-{ADVISED_DIRECTORY}", control_path


def get_archive_path(run_directory: Path) -> Path:
    """Return the compact trace of all nodes."""
    return run_directory / TRACE_DIRECTORY / "nodes.trace"


def get_journal_path(run_directory: Path, node: int) -> Path:
    """Return the trace that one live node appends to."""
    return run_directory / TRACE_DIRECTORY / f"node-{node}.journal"


def get_inputs_path(run_directory: Path, node: int) -> Path:
    """Return the recorded inputs of one live node, which compaction extracts from its journal."""
    return run_directory / TRACE_DIRECTORY / f"node-{node}.inputs"
