"""The file that keeps a node stopped after a conflict, whose evidence a restart would lose."""

import re

from gact.storage.files import Directory, Extent, join_extents, replace_file

CONFLICT_NAME = "conflict"

# Version 0.4.0 stored a whole message, with advice that could destroy acknowledged commands.
_LEGACY_MESSAGE = re.compile(r"node \d+ (.*?): directories were restored")
_LEGACY_HEIGHT = re.compile(r"conflicting logs, at or below height (\d+)$")


def write_conflict(directory: Directory, finding: str) -> None:
    replace_file(directory, CONFLICT_NAME, [Extent(finding.encode())])


def read_conflict(directory: Directory, checkpoint_height: int) -> str:
    """Return the stored finding, or "" if version 0.4.0 may have stored a false one.

    Each of its false findings names a height of at most `checkpoint_height` + 1.
    """
    content = join_extents(directory.read_file(CONFLICT_NAME))
    text = content.decode(errors="replace").rstrip("\0")
    if (message := _LEGACY_MESSAGE.match(text)) is None:
        return text or "has stopped at a conflict"
    height = _LEGACY_HEIGHT.search(message[1])
    may_be_false = height and checkpoint_height and int(height[1]) <= checkpoint_height + 1
    return "" if may_be_false else message[1]
