"""NumPy advisors that give each node its own timeout, batch limit and four peers in every round.

They stand in for trained models, at the same cost. The weights come from a seed, so the network's
outputs only choose among values that suit the variant.
"""

from collections import deque
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np

import gact

HEAD_COUNT = 1000  # a larger cluster reuses the heads
PEER_COUNT = 4
OUTPUT_COUNT = 2 + PEER_COUNT  # of a head
FEATURE_COUNT = 8
HIDDEN_WIDTHS = {"100k": [16], "1M": [160] * 2, "50M": [2048] * 10}  # by the parameter count
STALE_CALL_COUNT = 25
RECOVERY_CALL_COUNT = 12  # in which the backlog of a failed view drains
PEAK_DECAY = 0.995  # per call


class Summary(NamedTuple):
    """What a model remembers of one observation."""

    features: bytes
    timeout_ms: float  # the recent peak of the guards' lower bound
    batch_limit: float  # likewise
    baseline_timeout_ms: int
    recovery_call_count: int
    live_nodes: bytes  # a bitmap


@dataclass
class State:
    context: dict  # only the values that a call needs, because a state is copied with each call
    node_costs: np.ndarray  # a low one marks a good peer
    summaries: deque
    learned: dict = field(default_factory=dict)


class Network(gact.BatchAdvisor):
    """`options` has `size`, `variant` ("good", "stale" or "adversarial") and `weight_seed`."""

    default_size = "1M"

    def setup(self, options):
        self.variant = options.get("variant", "good")
        if self.variant not in ("good", "stale", "adversarial"):
            raise ValueError(f"variant = {self.variant!r}: expected good, stale or adversarial")
        widths = HIDDEN_WIDTHS[options.get("size", self.default_size)]
        generator = np.random.default_rng(options.get("weight_seed", 1))
        self.layers = []
        for shape in pairwise([FEATURE_COUNT, *widths, HEAD_COUNT * OUTPUT_COUNT]):
            self.layers.append(generator.standard_normal(shape, np.float32))
            self.layers[-1] *= np.float32(shape[0] ** -0.5)

    def create_state(self, context):
        constants = {
            "round_interval_ms": context.round_interval_ms,
            "baseline_batch_limit": context.baseline_batch_limit,
            "command_cost_ms": context.policy.command_cost_us / 1000,
            "timeout_envelope_ms": context.policy.timeout_envelope_ms,
            "batch_limit_envelope": context.policy.batch_limit_envelope,
        }
        bandwidths = np.nan_to_num(np.array(context.node_bandwidths_mbit_per_s, float), nan=1e6)
        costs = np.array(context.node_cpu_time_factors) / bandwidths
        history_length = 1 + STALE_CALL_COUNT * (self.variant == "stale")
        return State(constants, costs.astype(np.float32), deque(maxlen=history_length))

    def advise_batch(self, observations, states):
        for observation, state in zip(observations, states, strict=True):
            state.summaries.append(summarize_observation(observation, state))
        values = np.stack(
            [np.frombuffer(item.summaries[0].features, np.float32) for item in states]
        )
        for weights in self.layers:
            values = np.tanh(values @ weights)
        outputs = (values * 0.499 + 0.5).reshape(len(states), OUTPUT_COUNT, HEAD_COUNT)
        return list(map(self.build_hint, observations, states, outputs)), states

    def build_hint(self, observation, state, outputs):
        """`outputs` has one column per head, of values between 0 and 1."""
        outputs = outputs.take(np.arange(observation.node_count), axis=1, mode="wrap")
        summary, context = state.summaries[0], state.context
        bits = np.unpackbits(np.frombuffer(summary.live_nodes, np.uint8))
        costs = np.where(bits[: observation.node_count], state.node_costs, np.inf)
        if self.variant == "adversarial":  # the edges of what the guards accept
            batch_limits = summary.batch_limit * (1.05 + 0.1 * outputs[1])
            shortest_ms = summary.timeout_ms * (1.05 + 0.1 * outputs[0])
            longest_ms = context["timeout_envelope_ms"][1] * (1 - 0.1 * outputs[0])
            timeouts_ms, costs = np.where(outputs[0] < 0.5, shortest_ms, longest_ms), -costs
        else:
            demand = np.inf if summary.recovery_call_count else 2 * summary.batch_limit
            batch_limits = min(demand, context["baseline_batch_limit"]) * (1 + 0.2 * outputs[1])
            timeouts_ms = self.estimate_timeouts_ms(observation, state) * (1.25 + 0.25 * outputs[0])
            timeouts_ms = np.minimum(timeouts_ms, summary.baseline_timeout_ms + 40 * outputs[0])
        batch_limits = batch_limits.clip(*context["batch_limit_envelope"])
        batch_times_ms = context["round_interval_ms"] + context["command_cost_ms"] * batch_limits
        timeouts_ms = np.maximum(timeouts_ms, batch_times_ms + 1)
        return {
            "timeout_ms": timeouts_ms.clip(*context["timeout_envelope_ms"]).astype(np.int32),
            "batch_limit": batch_limits.astype(np.int32),
            "peers": select_peers(costs, outputs[2:]),
        }

    def estimate_timeouts_ms(self, observation, state):
        bound_ms = state.summaries[0].timeout_ms
        if self.variant == "stale":
            return bound_ms
        return np.maximum(observation.nodes.min_timeout_ms, bound_ms)


class OnlineLearner(Network):
    """Each node also has a linear head that learns its next round time, by normalized LMS."""

    default_size = "100k"
    learning_rate = 0.05

    def estimate_timeouts_ms(self, observation, state):
        features, learned = np.frombuffer(state.summaries[0].features, np.float32), state.learned
        heads = learned.setdefault(
            "heads", np.zeros((observation.node_count, FEATURE_COUNT), np.float32)
        )
        if (previous := learned.get("features")) is not None and observation.trigger == "qc":
            times_ms = (observation.nodes.previous_round_us / 1000).astype(np.float32)
            errors_ms = np.where(times_ms > 0, times_ms - heads @ previous, 0)
            heads += np.outer(errors_ms, previous * (self.learning_rate / (previous @ previous)))
        learned["features"] = features
        return np.maximum(super().estimate_timeouts_ms(observation, state), 2.5 * heads @ features)


def summarize_observation(observation, state):
    previous = state.summaries[-1] if state.summaries else Summary(b"", 0, 0, 0, 0, b"")
    features = [
        observation.previous_round_us / 400_000,
        observation.backlog_count / 20_000,
        observation.block_command_count / 10_000,
        observation.block_bytes / 4e6,
        observation.oldest_pending_age_us / 1e6,
        len(observation.live_nodes) / observation.node_count,
        sum(outcome.has_failed for outcome in observation.leader_outcomes),
        2,  # the bias
    ]
    is_live = np.zeros(observation.node_count, bool)
    is_live[observation.live_nodes] = True
    recovery_call_count = max(0, previous.recovery_call_count - 1)
    return Summary(
        np.log1p(np.maximum(features, 0), dtype=np.float32).tobytes(),
        max(PEAK_DECAY * previous.timeout_ms, observation.min_timeout_ms),
        max(PEAK_DECAY * previous.batch_limit, observation.min_batch_limit),
        observation.baseline_timeout_ms,
        recovery_call_count if observation.trigger == "qc" else RECOVERY_CALL_COUNT,
        np.packbits(is_live).tobytes(),
    )


def select_peers(costs, outputs):
    """Each output selects from its own part of the cheapest third, so a node's peers differ."""
    part_length = max(1, len(costs) // 3 // PEER_COUNT)
    candidates = costs.argsort(kind="stable").astype(np.int32)
    indexes = (outputs.T * part_length).astype(np.int32) * PEER_COUNT + np.arange(PEER_COUNT)
    return candidates[indexes]
