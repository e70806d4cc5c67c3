"""What the launcher exchanges with a node's process."""

from gact.replication.messages.encoding import WireStruct


class TimeZero(WireStruct, frozen=True, tag=40):
    """A standing node's process answers a `unix_ns` of 0 with the start of its fault windows."""

    unix_ns: int = 0
