"""Checks of the rows of `gact log`."""

from tests.audit.results import CheckResult

_BLOCK_FIELDS = ("block_digest", "state_digest", "first_position", "command_count")


def check_agreement(rows):
    """Correct nodes have one block and one state per height, and positions are contiguous."""
    blocks, violations = {}, []
    for row in rows:
        first = blocks.setdefault(row["height"], row)
        if any(row[field] != first[field] for field in _BLOCK_FIELDS):
            violations.append(f"two blocks at one height: {first} and {row}")
    for height, row in blocks.items():
        parent = blocks.get(height - 1)
        if parent and row["first_position"] != parent["first_position"] + parent["command_count"]:
            violations.append(f"positions are not contiguous: {parent} and {row}")
    return CheckResult(len(rows) - len(blocks), violations)


def check_kept_rows(previous_rows, rows):
    """Each of `previous_rows` is among `rows`, which may have more columns."""
    columns = list(previous_rows[0])
    kept = {repr([row.get(column) for column in columns]) for row in rows}
    violations = [
        f"missing or changed: {row}" for row in previous_rows if repr([*row.values()]) not in kept
    ]
    return CheckResult(len(previous_rows), violations)


def count_committed_commands(rows):
    return max((row["first_position"] + row["command_count"] for row in rows), default=0)
