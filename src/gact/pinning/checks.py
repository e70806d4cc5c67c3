"""Verifies, on the host that runs a copy, its files and what it uses in place."""

from pathlib import Path

from gact.errors import InputError
from gact.pinning.fingerprints import MetadataSnapshot
from gact.pinning.index import CopyIndex, fingerprint_copy, require_installations
from gact.pinning.packages import find_environment
from gact.pinning.program import Program
from gact.pinning.upgrades import may_have_added_files


class InPlaceCheck:
    """Create it before a run, and call `require_unchanged` afterwards. Both raise InputError."""

    def __init__(self, program: Program, root: Path, index: CopyIndex) -> None:
        self._table, self._index = program.table, index
        self.site_directories = find_environment(program).site_directories
        require_installations(self._table, index, self.site_directories)
        self._root = str(root)
        self._snapshots: list[tuple[MetadataSnapshot, str]] = []
        snapshot = MetadataSnapshot(self._root)
        is_extensible = may_have_added_files(program, root, index)
        expected_digest = None if is_extensible else fingerprint_copy(root, index)
        self._add_snapshot(snapshot, expected_digest)
        read_paths = list(map(str, map(program.locate_path, program.read_paths)))
        for path in dict.fromkeys((*read_paths, *index.fingerprints)):
            self._add_snapshot(index.read_metadata(path), index.fingerprints.get(path))

    def require_unchanged(self) -> None:
        require_installations(self._table, self._index, self.site_directories)
        for snapshot, digest in self._snapshots:
            if path := snapshot.find_change(digest):
                raise self._build_error(snapshot, f"{path} changed during the run")

    def _add_snapshot(self, snapshot: MetadataSnapshot, expected_digest: str | None) -> None:
        digest = snapshot.compute_digest()
        if expected_digest not in (None, digest):
            cause = f"the files in {snapshot.path} are not those that were pinned"
            raise self._build_error(snapshot, cause)
        self._snapshots.append((snapshot, digest))

    def _build_error(self, snapshot: MetadataSnapshot, cause: str) -> InputError:
        if snapshot.path == self._root:
            return InputError(
                f"{cause}. The copy of the {self._table} must not be edited; restore it, or start "
                "again from the original experiment file"
            )
        return InputError(
            f"{cause}. {self._table}.read_paths and installed search paths are read "
            "in place, and must be the same in every run and on every host; restore them, or "
            f"start again with the files that change in {self._table}.files instead"
        )
