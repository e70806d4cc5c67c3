"""Construction of the step functions of an experiment's nodes, correct or Byzantine."""

from gact.core.views import ProtocolName
from gact.faults.byzantine import flooding, forgery, omission, stretching, twins
from gact.faults.byzantine.wrapper import Behavior, ByzantineLogic
from gact.guard.plugins import add_plugins
from gact.guard.policy import build_policy
from gact.node.step import CorrectLogic, Logic
from gact.replication.shared import SharedWork
from gact.spec import faults
from gact.spec.experiment import ExperimentSpec
from gact.spec.plugins.consent import require_consent

_BEHAVIORS: dict[faults.Behavior, type[Behavior]] = {
    "equivocate": twins.EquivocatingNode,
    "silent": omission.SilentNode,
    "slow-leader": omission.SlowLeader,
    "censor": omission.CensoringNode,
    "withhold-payload": omission.PayloadWithholder,
    "selective-send": omission.SelectiveSender,
    "invalid-signature": forgery.InvalidSigner,
    "forge-command": forgery.CommandForger,
    "inconsistent-encoding": forgery.InconsistentEncoder,
    "corrupt-sync": forgery.SyncCorrupter,
    "timeout-flood": flooding.TimeoutFlooder,
    "false-suspicion": flooding.FalseAccuser,
    "replay-messages": flooding.MessageReplayer,
}
_PROTOCOL_BEHAVIORS: dict[ProtocolName, dict[str, type[Behavior]]] = {
    "jolteon": {"stretch-timeout": stretching.TimeoutStretcher},
    "simplex": {"stretch-timeout": stretching.QcStretcher},
}


class LogicFactory:
    def __init__(self, spec: ExperimentSpec, shared: SharedWork) -> None:
        require_consent(spec.plugins)  # the run's checkers and metrics need it too
        policy = add_plugins(build_policy(spec.guard, shared.config), spec.plugins)
        correct = CorrectLogic(shared, policy)
        types = _BEHAVIORS | _PROTOCOL_BEHAVIORS[shared.config.protocol]
        behaviors = [
            types[entry.spec.behavior](correct, index, entry)
            for index, entry in enumerate(spec.draw_schedule().byzantine)
        ]
        self._logic: Logic = ByzantineLogic(correct, behaviors) if behaviors else correct

    def get_logic(self, node_id: int) -> Logic:
        """All nodes get the same one, so that they can share simulated steps."""
        return self._logic
