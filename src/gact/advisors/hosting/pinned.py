"""The verified copy of an external advisor's files, from which its processes start."""

from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from gact.advisors.hosting.command import require_separate_output
from gact.advisors.hosting.copies import AdvisorCopier, describe_program, get_copy_root
from gact.errors import InputError
from gact.evidence.advisor_status import PACKAGES_FILE, AdvisorPackages
from gact.evidence.documents import write_document
from gact.pinning.checks import InPlaceCheck
from gact.pinning.index import read_index
from gact.pinning.packages import list_package_versions
from gact.spec.advisor import AdvisorSpec


def create_temporary_directory(resources: ExitStack) -> Path:
    return Path(resources.enter_context(TemporaryDirectory(prefix="gact-advisor-")))


class PinnedAdvisor:
    def __init__(self, spec: AdvisorSpec, run_directory: Path, resources: ExitStack) -> None:
        """Raise InputError if a file has changed. A new copy lasts until `resources` closes."""
        while (root := get_copy_root(spec)) is None:
            spec = AdvisorCopier().copy_files(spec, create_temporary_directory(resources))
        self.spec, self.root, self.index = spec, root, read_index(root)
        self.run_directory = run_directory
        if self.index.compute_digest() != spec.digest:  # consent covers only the digest
            raise InputError(
                f"advisor.digest = {spec.digest!r}: {root} holds another advisor; restore it, or "
                "start again from the original experiment file"
            )
        require_separate_output(spec, run_directory)
        self.in_place_check = InPlaceCheck(describe_program(spec), root, self.index)

    def write_packages(self, directory: Path) -> None:
        site_directories = self.in_place_check.site_directories
        packages = AdvisorPackages(
            site_directories=list(map(str, site_directories)),
            versions=list_package_versions(site_directories),
        )
        write_document(directory / PACKAGES_FILE, packages)
