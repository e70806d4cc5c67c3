"""The forks of a simulated run. Each has a run directory that starts at the time of the fork."""

from pathlib import Path

from msgspec import Struct, convert, to_builtins

from gact.evidence.layout import FORKS_DIRECTORY, MANIFEST_FILE
from gact.evidence.manifest import Manifest, read_manifest

_DETAILS_KEY = "fork"
REFUSAL_KEY = "fork_refusal"  # in the `runtime_details` of a run that could not be forked


class ForkId(Struct, frozen=True, order=True):
    """The forks of two arms with equal ids are a pair."""

    start_s: int  # of its episode
    has_faulty_leader: bool
    draw_index: int

    @property
    def name(self) -> str:
        return f"{self.start_s}s-{'faulty-leader-' * self.has_faulty_leader}{self.draw_index}"

    def get_directory(self, run_directory: Path) -> Path:
        return run_directory / FORKS_DIRECTORY / self.name


class ForkRecord(Struct, frozen=True, kw_only=True):
    """What a fork's trace does not show: its leader order, and the state that it inherited."""

    id: ForkId
    first_view: int
    leaders: tuple[int, ...]  # of the views from `first_view` on, in place of the baseline order
    heights: tuple[int, ...]  # committed, by node; 0 for one that was down or is Byzantine

    def build_details(self) -> dict[str, object]:
        return {_DETAILS_KEY: to_builtins(self)}


def get_fork_record(manifest: Manifest) -> ForkRecord | None:
    """Return None if `manifest` is that of a whole run."""
    table = manifest.runtime_details.get(_DETAILS_KEY)
    return None if table is None else convert(table, ForkRecord)


def read_forks(run_directory: Path) -> list[tuple[ForkRecord, Manifest]]:
    """Return the stored forks, in order of their ids."""
    paths = run_directory.glob(f"{FORKS_DIRECTORY}/*/{MANIFEST_FILE}")
    manifests = (read_manifest(path.parent) for path in paths)
    forks = [(record, item) for item in manifests if (record := get_fork_record(item))]
    return sorted(forks, key=lambda fork: fork[0].id)
