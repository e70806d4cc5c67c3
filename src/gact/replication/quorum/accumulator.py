"""The quorum accumulator: it counts one share per sender, and aggregates them at a quorum.

Its counts are in registers and tables, so a share below the quorum leaves the state unchanged.
Shares are verified one by one only after their aggregate has failed.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from gact.core.environment import Environment, MessageTable, Register, Table
from gact.core.local import get_minimum, read_exact
from gact.crypto.scheme import MAX_SIGNATURE_BYTES
from gact.crypto.signer_groups import find_members, list_distinct
from gact.replication.messages.rounds import SignedShare
from gact.replication.messages.unions import Encapsulated, ShareMessage
from gact.replication.quorum.certificates import MAX_TC_GROUP_COUNT
from gact.replication.quorum.shares import BANNED, audit_shares, check_single_share
from gact.replication.replica import Replica

NO_GROUP = -3
"""A *group* is an integer above this, which determines the statement that a share signs."""

_MAX_SIGNATURES_BYTES = 2 * MAX_SIGNATURE_BYTES

StatementFunction = Callable[[int], bytes]
Aggregate = tuple[dict[int, bytes], bytes]
"""The signer bitmap of each group, in ascending order, and the aggregate signature."""


def _select_share(message: ShareMessage | Encapsulated) -> tuple[bytes, bytes]:
    """The rest of a message may be unverified and of any size, so it is not retained."""
    signed: Any = message.message if isinstance(message, Encapsulated) else message
    return signed.share, signed.signature


_SCREENED = MessageTable("screened_share", 1, _select_share)


class Accumulator:
    """Names the registers and tables of one kind of certificate."""

    def __init__(self, name: str) -> None:
        self.sender_count = Register(f"{name}_sender_count")
        self._has_failed = Register(f"has_{name}_aggregate_failed")
        self._groups = Table(f"{name}_groups")  # relative to NO_GROUP
        self._messages = MessageTable(f"{name}_shares", 0, _select_share)

    def clear_shares(self, environment: Environment) -> None:
        environment[self.sender_count] = environment[self._has_failed] = 0
        environment.clear_table(self._groups)
        environment.clear_table(self._messages)

    def get_sender_group(self, environment: Environment) -> int:
        return environment.load_value(self._groups, environment.sender) + NO_GROUP

    def add_share(
        self, replica: Replica, group: int, message: ShareMessage, get_statement: StatementFunction
    ) -> bool:
        """Let the input `message` replace its sender's share; return whether it counts."""
        environment = replica.environment
        sender = environment.sender
        if len(message.share) + len(message.signature) > _MAX_SIGNATURES_BYTES:
            return False
        if environment.load_value(BANNED, sender):
            return False
        if environment[self._has_failed]:
            # Otherwise each further bad share would cost another search of the whole quorum.
            environment.retain_message(_SCREENED, 0)
            signatures = environment.read_share(_SCREENED, 0)
            check_single_share(
                replica, SignedShare(read_exact(sender), get_statement(group), *signatures)
            )
            if environment.load_value(BANNED, sender):
                return False
        previous_count = get_minimum(environment.load_value(self._groups, sender), 1)
        environment[self.sender_count] += 1 - previous_count
        environment.store_value(self._groups, sender, group - NO_GROUP)
        environment.retain_message(self._messages, sender)
        return True

    def remove_group(self, environment: Environment, group: int) -> None:
        is_member = environment.read_table(self._groups) == group - NO_GROUP
        self._remove_senders(environment, is_member.nonzero()[0].tolist())

    def count_group(self, environment: Environment, group: int) -> int:
        return int((environment.read_table(self._groups) == group - NO_GROUP).sum())

    def list_missing_senders(self, environment: Environment) -> tuple[int, ...]:
        return tuple((environment.read_table(self._groups) == 0).nonzero()[0].tolist())

    def aggregate_quorum(
        self,
        replica: Replica,
        get_statement: StatementFunction,
        min_group: int = NO_GROUP + 1,
        min_signer_count: int | None = None,
    ) -> Aggregate | None:
        """Aggregate the largest groups from `min_group` on, if they are a valid quorum.

        `min_signer_count` replaces the size of a quorum.

        If the aggregate is invalid, ban and remove at least one sender.
        """
        environment = replica.environment
        offsets = environment.read_table(self._groups)
        candidates = sorted(
            [item for item in list_distinct(offsets) if item >= min_group - NO_GROUP]
        )
        if len(candidates) > MAX_TC_GROUP_COUNT:
            candidates.sort(key=lambda offset: -(offsets == offset).sum())
        bitmaps, members = {}, []
        for offset in sorted(candidates[:MAX_TC_GROUP_COUNT]):
            bitmaps[offset + NO_GROUP], nodes = find_members(offsets, offset)
            members.append(nodes)
        senders = members[0] if len(members) == 1 else np.concatenate(members)
        if len(senders) < (min_signer_count or replica.config.quorum):
            return None
        signature = environment.aggregate_shares(self._messages, senders)
        statements = [(get_statement(group), bitmap) for group, bitmap in bitmaps.items()]
        if replica.shared.scheme.verify_aggregate(statements, signature):
            return bitmaps, signature
        for (statement, _), nodes in zip(statements, members, strict=True):
            shares = [
                SignedShare(node, statement, *environment.read_share(self._messages, node))
                for node in nodes.tolist()
            ]
            audit_shares(replica, shares)
        environment[self._has_failed] = 1
        is_removed = (environment.read_table(BANNED) > 0) & (offsets != 0)
        self._remove_senders(environment, is_removed.nonzero()[0].tolist())
        return None

    def _remove_senders(self, environment: Environment, senders: list[int]) -> None:
        environment[self.sender_count] -= len(senders)
        for sender in senders:
            environment.store_value(self._groups, sender, 0)
