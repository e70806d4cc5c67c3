"""The interface of a consensus protocol. docs/internals/protocols.md shows how to add one."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable, Mapping
from importlib import import_module
from typing import TYPE_CHECKING, Any

from gact.core.environment import Timer
from gact.core.views import ProtocolName
from gact.replication.blocks import Block
from gact.replication.messages.blocks import Certificates, Header, QuorumCertificate
from gact.replication.quorum.certificates import RoundEntry, Verifier
from gact.replication.records import RecoveredState
from gact.replication.safety_state import SafetyState
from gact.state.digests import ExecutionDigests

if TYPE_CHECKING:
    from gact.replication.block_tree import BlockTree, CommitProof
    from gact.replication.replica import Replica

Handlers = Mapping[type, Callable[["Replica", Any], None]]
Timers = Mapping[Timer, Callable[["Replica"], None]]


class ConsensusProtocol(ABC):
    """An instance has no state. All nodes and clients of a process share it."""

    handlers: Handlers  # by the type of a peer's message
    timers: Timers  # in the order in which expired ones are handled
    initial_safety = SafetyState()
    initial_state: Hashable = None  # of `ReplicaState.protocol_state`

    # The node's step.

    @abstractmethod
    def start_replica(
        self, replica: "Replica", recovered: RecoveredState, nonce: bytes | None
    ) -> None:
        """`nonce` is None only at the first start of a new cluster."""

    @abstractmethod
    def handle_timers(self, replica: "Replica") -> None: ...

    # What the block tree and catch-up report to the protocol.

    @abstractmethod
    def adopt_certificates(self, replica: "Replica", certificates: Certificates) -> None:
        """`certificates` are a peer's, and not yet verified."""

    @abstractmethod
    def adopt_entry(self, replica: "Replica", entry: RoundEntry) -> None: ...

    @abstractmethod
    def update_after_progress(self, replica: "Replica") -> None:
        """The round, the highest QC or the tip has changed."""

    def handle_block(self, replica: "Replica", block: Block) -> None:
        """`block` has joined the tree, from a peer or the disk, and its parent is certified."""
        return

    @abstractmethod
    def send_vote(self, replica: "Replica", block: Block, parent: Block) -> None:
        """Vote if the rules allow it. `block` is of the current round, and has joined the tree."""

    # The passage to the next round.

    @abstractmethod
    def announce_qc(self, replica: "Replica", qc: QuorumCertificate) -> None:
        """This node has formed `qc` from the votes for its block, and has adopted it."""

    def handle_entry(self, replica: "Replica", previous: RoundEntry) -> None:
        """The node has left the round of `previous`, and has the new round's parameters."""
        return

    def handle_progress(self, replica: "Replica") -> None:
        """This begins each `update_after_progress`, and so precedes a leader's proposal."""
        return

    # The commit rule.

    @abstractmethod
    def find_commit(
        self, tree: "BlockTree", block: Block, qc: QuorumCertificate
    ) -> "tuple[Block, CommitProof] | None":
        """Return the held block that `qc`, which certifies `block`, commits."""

    def select_commit_qc(self, tree: "BlockTree", parent: Block) -> QuorumCertificate | None:
        """Return the `commit_qc` of this node's proposal."""
        return None

    @abstractmethod
    def get_child_execution(
        self, tree: "BlockTree", parent: Block, commit_qc: QuorumCertificate | None
    ) -> ExecutionDigests | None:
        """Return the digests that a child of the certified `parent` must carry, if known."""

    @abstractmethod
    def proves_commit(self, header: Header, height: int) -> bool:
        """Return whether a QC for `header` shows that its ancestor at `height` is committed."""

    @abstractmethod
    def is_valid_proof(self, verifier: Verifier, header: Header, proof: "CommitProof") -> bool:
        """Return whether `proof`, from any node, shows a client that `header` is committed."""


def load_protocol(name: ProtocolName) -> ConsensusProtocol:
    """This is the only path to a protocol's package."""
    protocol: ConsensusProtocol = import_module(f"gact.consensus.{name}.protocol").PROTOCOL
    return protocol
