"""Evaluates a phase's `when`. Here a fault is also a Byzantine window or a burst of load."""

from gact.advisors.context import AdvisorContext
from gact.advisors.observation import Observation
from gact.crypto.bitmaps import has_node
from gact.faults.windows import iterate_disturbed_windows_s
from gact.spec.advisor import PhaseSpec
from gact.spec.experiment import ExperimentSpec


class ConditionEvaluator:
    def __init__(self, spec: ExperimentSpec, context: AdvisorContext) -> None:
        self._windows_s = list(iterate_disturbed_windows_s(spec))
        self._bursts_s = spec.load.list_burst_windows_s(spec.duration_s)
        self._byzantine_nodes = frozenset(context.byzantine_nodes)

    def evaluate_condition(self, phase: PhaseSpec, observation: Observation) -> bool:
        now_s, margin_s = observation.time_us / 1e6 + phase.lead_s, phase.fault_margin_s
        match phase.when:
            case None:
                return True
            case "before-fault":
                return any(0 < start_s - now_s <= margin_s for start_s, _ in self._windows_s)
            case "after-fault":
                return any(0 <= now_s - end_s < margin_s for _, end_s in self._windows_s)
            case "during-fault" | "between-faults":
                has_fault = any(start_s <= now_s < end_s for start_s, end_s in self._windows_s)
                return has_fault == (phase.when == "during-fault")
            case "during-burst" | "between-bursts":
                has_burst = any(start_s <= now_s < end_s for start_s, end_s in self._bursts_s)
                return has_burst == (phase.when == "during-burst")
            case "faulty-leader" | "correct-leader":
                leader = observation.leader
                is_live = leader >= 0 and has_node(observation.live_nodes, leader)
                is_correct = is_live and leader not in self._byzantine_nodes
                return is_correct == (phase.when == "correct-leader")
            case "failed-view":
                has_failed = any(item.has_failed for item in observation.leader_outcomes[-1:])
                return has_failed or observation.trigger in ("timeout", "tc")
            case "full-block":
                return observation.is_block_full
            case "baseline-values":
                baseline = observation.baseline_timeout_ms, observation.baseline_batch_limit
                return (observation.timeout_ms, observation.batch_limit) == baseline
