"""A replica's state, and the working copy on which one step operates."""

from collections.abc import Callable, Sequence
from typing import Any

from msgspec import Struct

from gact.core.config import ClusterConfig
from gact.core.effects import Effect
from gact.core.environment import Environment
from gact.core.parameters import NodeObservation
from gact.replication.block_tree import BlockTree, create_tree
from gact.replication.blocks import Block
from gact.replication.mempool.requests import FullBlocks
from gact.replication.messages.blocks import Certificates, Header
from gact.replication.messages.rounds import SignedShare, Timeout, TimeoutSignal, Vote
from gact.replication.orphans import OrphanPool
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.safety_state import SafetyState
from gact.replication.shared import SharedWork


class PacemakerState(Struct, frozen=True, cache_hash=True):
    header: Header  # of the highest round for which one has arrived
    timeout: Timeout | None = None  # sent in the current view
    signal: TimeoutSignal | None = None  # sent in the current round
    attempt: int = 0  # counts the transmissions of `timeout`, or else of `signal`
    vote: Vote | None = None  # sent in the current round, until the node gives up the view

    @property
    def is_stalled(self) -> bool:
        return self.timeout is not None


class LeaderState(Struct, frozen=True, cache_hash=True):
    block: Block | None = None  # this node's last proposal, while it collects the votes
    handover: Certificates | None = None  # to broadcast at the start of the next view


class RestartState(Struct, frozen=True, cache_hash=True):
    """The defaults describe a node that has rejoined."""

    nonce: bytes | None = None  # of the query that is open
    hold_round: int = 0  # the node abstains through this round
    has_lost_disk: bool = False  # such a node sends no vote, timeout or answer
    is_caught_up: bool = True
    is_rejoined: bool = True
    stored_vote_round: int | None = None  # `voted_round` of an intact disk, during the query
    is_rolled_back: bool = False  # during the query, a QC has shown a later vote
    is_suspect: bool = False  # it has forgotten a vote, and needs a snapshot in place of its log

    @property
    def may_sign(self) -> bool:
        return not (self.has_lost_disk or self.is_rolled_back)


class ReplicaState(Struct, frozen=True, cache_hash=True):
    """Each field is assigned only by the module that is named beside it."""

    entry: RoundEntry  # rounds
    tree: BlockTree  # chain
    pacemaker: PacemakerState  # pacemaker
    safety: SafetyState  # only the voting rules compute one
    protocol_state: Any  # the protocol's own package
    orphans: OrphanPool = OrphanPool()  # chain, and the download of a snapshot
    full_blocks: FullBlocks = ()  # chain
    leader: LeaderState = LeaderState()  # leader
    restart: RestartState = RestartState()  # restart
    awaited_header: Header | None = None  # dissemination: its payload is missing
    proofs: tuple[SignedShare, ...] = ()  # shares: not yet broadcast


class Replica(Struct):
    """The arguments of one step, its effects so far, and the fields of the next `ReplicaState`."""

    shared: SharedWork
    config: ClusterConfig
    environment: Environment
    effects: list[Effect]
    # Called at the start, at each round entry and at each timeout. See `join_observation`.
    update_parameters: Callable[[NodeObservation, Sequence[int]], None]

    entry: RoundEntry
    tree: BlockTree
    pacemaker: PacemakerState
    safety: SafetyState
    protocol_state: Any
    orphans: OrphanPool
    full_blocks: FullBlocks
    leader: LeaderState
    restart: RestartState
    awaited_header: Header | None
    proofs: tuple[SignedShare, ...]


def create_replica_state(shared: SharedWork) -> ReplicaState:
    return ReplicaState(
        entry=shared.verifier.get_entry(Certificates(shared.genesis_qc, None)),
        tree=create_tree(shared.validator.genesis, shared.genesis_qc),
        pacemaker=PacemakerState(shared.validator.genesis.block.header),
        safety=shared.protocol.initial_safety,
        protocol_state=shared.protocol.initial_state,
    )
