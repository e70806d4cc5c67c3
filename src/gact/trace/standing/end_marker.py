"""Records how far a node has written its trace. A journal cut at a frame is valid by itself.

The marker is overwritten after each frame, and never synced. A stale one only claims less.
"""

import os
import struct
import zlib
from pathlib import Path

from gact.trace.standing.files import Journal, get_node_directory, list_files

_FORMAT_VERSION = 1
_FIELDS = struct.Struct("<BQQ")  # the format version, the open journal's index and its size
_CHECKSUM = struct.Struct("<I")


def get_marker_path(cluster_directory: Path, node: int) -> Path:
    return get_node_directory(cluster_directory, node).with_suffix(".end")


def write_marker(descriptor: int, journal: Journal, size_bytes: int) -> None:
    fields = _FIELDS.pack(_FORMAT_VERSION, journal.index, size_bytes)
    os.pwrite(descriptor, fields + _CHECKSUM.pack(zlib.crc32(fields)), 0)


def count_missing_bytes(cluster_directory: Path, node: int) -> int:
    """Return the bytes that the open journal has lost, or 0 without a valid marker.

    The marker is read first, so a running node can only be ahead of it.
    """
    directory = get_node_directory(cluster_directory, node)
    try:
        content = get_marker_path(cluster_directory, node).read_bytes()
        fields = content[: _FIELDS.size]
        if len(fields) < _FIELDS.size or content != fields + _CHECKSUM.pack(zlib.crc32(fields)):
            return 0
        _, index, size_bytes = map(int, _FIELDS.unpack(fields))
        for file in list_files(directory)[-1:]:
            if isinstance(file, Journal) and file.index == index:
                return max(0, size_bytes - (directory / file.format_name()).stat().st_size)
            if file.index >= index:
                return 0
    except FileNotFoundError:  # no marker yet, or the journal was sealed meanwhile
        return 0
    return size_bytes
