"""Verifies, on the host that runs a copy, its files and what it uses in place."""

from pathlib import Path

from gact.errors import InputError
from gact.pinning.copies import CopyIndex, fingerprint_copy, require_installations
from gact.pinning.fingerprints import MetadataSnapshot, hash_file
from gact.pinning.packages import find_environment
from gact.pinning.program import Program


class InPlaceCheck:
    """Create it before a run, and call `require_unchanged` afterwards. Both raise InputError."""

    def __init__(self, program: Program, root: Path, index: CopyIndex) -> None:
        self._table, self._index = program.table, index
        self.site_directories = find_environment(program).site_directories
        require_installations(self._table, index, self.site_directories)
        self._root = str(root)
        self._snapshots: list[tuple[MetadataSnapshot, str]] = []
        snapshot = MetadataSnapshot(self._root)
        expected_digest: str | None = fingerprint_copy(root, index)
        # Before format 3, an unsandboxed program ran in the copy, and may have added files.
        if not (index.has_complete_fingerprints or program.is_confined) and all(
            (root / name).is_file() and hash_file(root / name) == digest
            for name, digest in index.file_digests.items()
        ):
            expected_digest = None
        self._add_snapshot(snapshot, expected_digest)
        read_paths = list(map(str, map(program.locate_path, program.read_paths)))
        for path in dict.fromkeys((*read_paths, *index.fingerprints)):
            is_complete = index.has_complete_fingerprints and path not in index.in_place_paths
            self._add_snapshot(MetadataSnapshot(path, is_complete), index.fingerprints.get(path))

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
