"""Verifies, on the host that runs a copy, what the copy uses in place."""

from gact.errors import InputError
from gact.pinning.copies import CopyIndex
from gact.pinning.fingerprints import MetadataSnapshot
from gact.pinning.packages import find_environment, list_package_versions
from gact.pinning.program import Program


class InPlaceCheck:
    """Create it before a run, and call `require_unchanged` afterwards. Both raise InputError."""

    def __init__(self, program: Program, index: CopyIndex) -> None:
        self._table, self._index = program.table, index
        self.site_directories = find_environment(program).site_directories
        self._require_versions()
        self._snapshots: list[tuple[MetadataSnapshot, str]] = []
        read_paths = map(str, map(program.locate_path, program.read_paths))
        for path in dict.fromkeys((*read_paths, *index.fingerprints)):
            snapshot = MetadataSnapshot(path)
            digest = snapshot.compute_digest()
            if index.fingerprints.get(path, digest) != digest:
                raise self._build_error(f"the files in {path} are not those that were pinned")
            self._snapshots.append((snapshot, digest))

    def require_unchanged(self) -> None:
        self._require_versions()
        for snapshot, digest in self._snapshots:
            if path := snapshot.find_change(digest):
                raise self._build_error(f"{path} changed during the run")

    def _require_versions(self) -> None:
        versions = list_package_versions(self.site_directories)
        for name, expected in self._index.package_versions.items():
            if (version := versions.get(name, "")) != expected:
                raise InputError(
                    f"the package {name} has version {version!r}; expected "
                    f"{expected!r}, as when the {self._table} was pinned. Install that version, "
                    "or start again from the original experiment file"
                )

    def _build_error(self, cause: str) -> InputError:
        return InputError(
            f"{cause}. {self._table}.read_paths and installed search paths are read "
            "in place, and must be the same in every run and on every host; restore them, or "
            f"start again with the files that change in {self._table}.files instead"
        )
