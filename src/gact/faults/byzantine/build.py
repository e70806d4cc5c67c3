"""Construction of the step functions of an experiment's nodes, correct or Byzantine."""

from gact.consensus.shared import SharedWork
from gact.faults.byzantine import flooding, forgery, omission, stretching, twins
from gact.faults.byzantine.wrapper import Behavior, ByzantineLogic
from gact.guard.policy import build_policy
from gact.node.step import CorrectLogic, Logic
from gact.spec import faults
from gact.spec.experiment import ExperimentSpec

_BEHAVIORS: dict[faults.Behavior, type[Behavior]] = {
    "equivocate": twins.EquivocatingNode,
    "silent": omission.SilentNode,
    "slow-leader": omission.SlowLeader,
    "stretch-timeout": stretching.TimeoutStretcher,
    "censor": omission.CensoringNode,
    "withhold-payload": omission.PayloadWithholder,
    "selective-send": omission.SelectiveSender,
    "invalid-signature": forgery.InvalidSigner,
    "forge-command": forgery.CommandForger,
    "corrupt-sync": forgery.SyncCorrupter,
    "timeout-flood": flooding.TimeoutFlooder,
    "replay-messages": flooding.MessageReplayer,
}


class LogicFactory:
    """Nodes with the same behaviors get the same `Logic`."""

    def __init__(self, spec: ExperimentSpec, shared: SharedWork) -> None:
        self._spec = spec
        self._correct = CorrectLogic(shared, build_policy(spec.guard, shared.config))
        self._members = [frozenset(spec.resolve_nodes(entry.nodes)) for entry in spec.byzantine]
        self._logics: dict[tuple[int, ...], Logic] = {(): self._correct}

    def get_logic(self, node_id: int) -> Logic:
        """The first `[[byzantine]]` entry that names the node is its innermost behavior."""
        spec = self._spec
        indexes = tuple(index for index, nodes in enumerate(self._members) if node_id in nodes)
        if indexes not in self._logics:
            behaviors = [
                _BEHAVIORS[entry.behavior](self._correct, index, entry, spec.resolve_nodes)
                for index, entry in enumerate(spec.byzantine)
                if index in indexes
            ]
            self._logics[indexes] = ByzantineLogic(self._correct, behaviors)
        return self._logics[indexes]
