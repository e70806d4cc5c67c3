"""Errors that the command line reports as a message and an exit status, without a traceback."""


class GactError(Exception):
    """Base class of the errors that are addressed to the user."""

    exit_status = 3


class InputError(GactError):
    """Bad input. The message names the file, the key, the value and what is allowed."""

    exit_status = 2


class RequestRefusedError(InputError):
    """More than f nodes refused a command's size, and its request can no longer commit."""

    may_commit = False


class RunError(GactError):
    """The run could not be completed."""

    exit_status = 3


class VersionError(GactError):
    """The stored data needs another version of the code or of a dependency."""

    exit_status = 4


class EvidenceError(GactError):
    """Stored results differ from the digests that were recorded for them."""

    exit_status = 1
