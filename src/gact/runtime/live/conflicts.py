"""What the operator of a standing cluster is told of a node that has stopped at a conflict."""

from gact.errors import RunError

CONFLICT_REMEDY = (
    "Keep every disk, because any of them may hold the last copy of an acknowledged command. "
    "Run `gact cluster down --fence` on every host, and then `gact cluster recover`"
)


def describe_conflict(node: int, finding: str) -> str:
    return (
        f"node {node} {finding}: directories were restored from different times, or more than f "
        f"nodes are faulty. {CONFLICT_REMEDY}"
    )


class ConflictError(RunError):
    """Ends the process of a node that has stopped."""
