"""The forks of a simulated run. Each has a run directory that starts at the time of the fork."""

from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec import Struct, convert, to_builtins
from msgspec.structs import replace

from gact.errors import EvidenceError
from gact.evidence.layout import (
    CHECKPOINT_SUFFIX,
    CHECKPOINTS_DIRECTORY,
    FORKS_DIRECTORY,
    TRIALS_DIRECTORY,
)
from gact.evidence.manifest import Manifest, read_manifest
from gact.spec.simulator import WITHDRAWN_DRAW, ForksSpec
from gact.units import convert_to_us

_NAME_PATTERN = "[0-9]*s-*"
_DETAILS_KEY = "fork"
MAX_ADVISOR_DRAW_COUNT = 16  # the highest `advisor_draw` that a verdict requests
# In a run's `runtime_details`: why it gets no further fork, and the errors of its failed forks.
REFUSAL_KEY, FAILED_FORKS_KEY = "fork_refusal", "failed_forks"
ADVISOR_FAILURE_PREFIX = "the advisor failed"  # of a refusal whose cause is no different answer


class ForkId(Struct, frozen=True, order=True):
    """The forks of two arms with equal ids are a pair."""

    start_s: int  # of its episode
    has_faulty_leader: bool
    draw_index: int
    # 0: it continues its run's advisor. WITHDRAWN_DRAW: it gets no further hint. Otherwise it has
    # a new advisor, with that replicate's seed.
    advisor_draw: int = 0
    is_undelayed: bool = False  # it meets the faults at their scheduled times, as its run does
    # The partner of an undelayed fork delays the faults this long, to meet them at its position.
    alignment_ms: int = 0

    @property
    def name(self) -> str:
        kind = "faulty-leader-" * self.has_faulty_leader + "undelayed-" * self.is_undelayed
        name = f"{self.start_s}s-{kind}{self.draw_index}"
        name += f"-after-{self.alignment_ms}ms" if self.alignment_ms else ""
        if self.advisor_draw == WITHDRAWN_DRAW:
            return f"{name}-withdrawn"
        return f"{name}-advisor-{self.advisor_draw}" if self.advisor_draw else name

    def get_directory(self, run_directory: Path) -> Path:
        """A fork has run either with its run, or later as a trial."""
        trial = run_directory / TRIALS_DIRECTORY / self.name
        return trial if trial.exists() else run_directory / FORKS_DIRECTORY / self.name


class ForkRecord(Struct, frozen=True, kw_only=True):
    """What a fork's trace does not show: its leader order, and the state that it inherited."""

    id: ForkId
    first_view: int
    leaders: tuple[int, ...]  # of the views from `first_view` on, in place of the baseline order
    heights: tuple[int, ...]  # committed, by node; 0 for one that was down or is Byzantine
    start_us: int = 0
    delay_us: int = 0  # of the faults and Byzantine windows after `start_us`

    @property
    def delay_s(self) -> int:
        """By how much the measured window is later than the episode's."""
        return round(self.delay_us / 1e6)

    def complete_manifest(self, manifest: Manifest) -> Manifest:
        """Add this record to the fork's `manifest`, and delay its Byzantine windows."""

        def delay_time(time_s: float) -> float:
            return time_s + self.delay_us / 1e6 * (convert_to_us(time_s) > self.start_us)

        records = (
            replace(
                item, windows_s=tuple((delay_time(x), delay_time(y)) for x, y in item.windows_s)
            )
            for item in manifest.byzantine
        )
        details = {_DETAILS_KEY: to_builtins(self)}
        return replace(manifest, byzantine=tuple(records), runtime_details=details)


def get_fork_record(manifest: Manifest) -> ForkRecord | None:
    """Return None if `manifest` is that of a whole run."""
    table = manifest.runtime_details.get(_DETAILS_KEY)
    return None if table is None else convert(table, ForkRecord)


def iterate_fork_ids(forks: Iterable[ForksSpec]) -> Iterator[ForkId]:
    for item in forks:
        for index in range(item.first_index, item.count):
            yield ForkId(
                item.start_s, item.has_faulty_leader, index, item.advisor_draw, item.is_undelayed
            )


def read_fork(directory: Path) -> tuple[ForkRecord, Manifest]:
    manifest = read_manifest(directory)
    if (record := get_fork_record(manifest)) is None or record.id.name != directory.name:
        raise EvidenceError(f"{directory} is not the fork of that name")
    return record, manifest


def read_forks(
    run_directory: Path, includes_trials: bool = True
) -> list[tuple[ForkRecord, Manifest]]:
    """Return the stored forks, in order of their ids."""
    directories = list_fork_directories(run_directory)
    directories += list_trial_directories(run_directory) if includes_trials else []
    return sorted(map(read_fork, directories), key=lambda fork: fork[0].id)


def list_fork_directories(run_directory: Path) -> list[Path]:
    """Return those that ran with the run, and that its manifest covers."""
    return sorted(run_directory.glob(f"{FORKS_DIRECTORY}/{_NAME_PATTERN}"))


def list_trial_directories(run_directory: Path) -> list[Path]:
    return sorted(run_directory.glob(f"{TRIALS_DIRECTORY}/{_NAME_PATTERN}"))


def list_checkpoints(run_directory: Path) -> dict[int, Path]:
    """Return their files by their times, in microseconds."""
    paths = run_directory.glob(f"{CHECKPOINTS_DIRECTORY}/*{CHECKPOINT_SUFFIX}")
    return {int(path.stem): path for path in paths if path.stem.isdecimal()}
