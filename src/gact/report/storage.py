"""Stores a report beside its results, or elsewhere if they are read-only."""

from pathlib import Path
from tempfile import mkdtemp

from gact.durable_files import write_durably
from gact.system import suppress_read_only


def store_page(path: Path, page: str) -> Path:
    """Return `path`, or the path in a new temporary directory that has the page instead."""
    content = page.encode(errors="backslashreplace")
    with suppress_read_only(path.parent):
        write_durably(path, content)
        return path
    write_durably(path := Path(mkdtemp(prefix="gact-report-"), path.name), content)
    return path
