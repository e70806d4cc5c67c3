"""The Gymnasium environment: one step per advisor call, through the real guards."""

import gc
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any

import gymnasium
import numpy as np
from msgspec.structs import replace

from gact.advisors.api import Record
from gact.advisors.policy import PolicyAdapter
from gact.errors import InputError
from gact.experiment.reward import compute_default_reward
from gact.gym.episode import Episode, build_policy_context
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import build_experiment, load_experiment, override_stored_experiment

_SEED_LIMIT = 2**63


@dataclass(frozen=True)
class Transition:
    """One step, as a reward function receives it. Counts are of commands within the step."""

    context: Record
    observation: Record
    action: Any
    hints: Any
    next_observation: Record
    duration_s: float
    offered_count: int
    acknowledged_count: int
    wait_s: float  # the time that commands waited within the step, summed over them
    default_reward: float


class ConsensusEnv(gymnasium.Env[Any, Any]):
    """docs/guide/training.md describes the parameters, the spaces and the reward."""

    def __init__(
        self,
        experiment: str | PathLike[str] | Mapping[str, Any] | ExperimentSpec,
        reward: Callable[[Transition], float] | None = None,
        adapter: Callable[[Record], PolicyAdapter] = PolicyAdapter,
        render_mode: None = None,
    ) -> None:
        self._base_directory = Path()
        if isinstance(experiment, Mapping):
            experiment = build_experiment(dict(experiment))
        elif not isinstance(experiment, ExperimentSpec):
            self._base_directory = Path(experiment).absolute().parent
            experiment = load_experiment(Path(experiment))
        _check_latency(experiment)
        if not (reward is None or callable(reward)):
            raise InputError(f"reward = {reward!r}: expected a function of a Transition")
        self.experiment = self._scenario = experiment
        self.observation = Record()  # the latest one, as an advisor receives it
        self._compute_reward = reward
        self._create_adapter = adapter
        self._context = build_policy_context(experiment)
        self._adapter = adapter(self._context)
        self._episode: Episode | None = None
        self.observation_space, self.action_space = self._adapter.build_spaces()

    def reset(
        self, *, seed: int | None = None, options: dict[str, Any] | None = None
    ) -> tuple[Any, dict[str, Any]]:
        """`seed` becomes the experiment's seed, and determines those of later episodes.

        `options` overrides keys of the experiment, until a later reset overrides any key. A vector
        environment removes `reset_mask` from the options, so empty ones change nothing.
        """
        scenario = self._override_experiment(options) if options else self._scenario
        super().reset(seed=seed)
        seed = int(self.np_random.integers(_SEED_LIMIT)) if seed is None else seed % _SEED_LIMIT
        spec = replace(scenario, seed=seed)
        context = build_policy_context(spec)
        adapter = self._create_adapter(context)
        if options and adapter.build_spaces() != (self.observation_space, self.action_space):
            raise InputError(
                f"options = {options!r} changes the observation or the action space; "
                "expected a new environment for such a scenario"
            )
        self.close()
        self._scenario, self._context, self._adapter = scenario, context, adapter
        self._episode = Episode(spec)
        self.observation = self._episode.wait_for_call()
        return self._compute_features(), {"seed": seed}

    def step(self, action: Any) -> tuple[Any, float, bool, bool, dict[str, Any]]:
        """The run's end is a time limit, so an episode is truncated and never terminates."""
        episode, previous, spec = self._episode, self.observation, self._scenario
        if episode is None or episode.has_ended:
            raise gymnasium.error.ResetNeeded("no episode is running; expected a call of reset()")
        hints = self._adapter.build_hints(action, previous)
        episode.send_hints(hints, previous.round)
        self.observation = current = episode.wait_for_call()
        before, after = previous.clients, current.clients
        info = {
            "duration_s": (current.time_us - previous.time_us) / 1e6,
            "offered_count": after.offered_count - before.offered_count,
            "acknowledged_count": after.acknowledged_count - before.acknowledged_count,
            "wait_s": (after.total_wait_ms - before.total_wait_ms) / 1000,
        }
        reward: float = compute_default_reward(
            float(info["offered_count"]),
            float(info["acknowledged_count"]),
            info["wait_s"],
            spec.load.rate_per_s,
            spec.cluster.base_timeout_ms,
        )
        if self._compute_reward is not None:
            transition = Transition(
                self._context, previous, action, hints, current, **info, default_reward=reward
            )
            reward = float(self._compute_reward(transition))
        verdicts = episode.list_live_verdicts(current)
        info |= {
            "time_s": current.time_us / 1e6,
            "latency_mean_ms": after.total_wait_ms / max(after.offered_count, 1),
            "applied_fraction": verdicts.count("applied") / max(len(verdicts), 1),
            "rejected_fraction": verdicts.count("rejected") / max(len(verdicts), 1),
        }
        return self._compute_features(), reward, False, episode.has_ended, info

    def close(self) -> None:
        if self._episode is not None:
            self._episode.close()
            self._episode = None
            gc.collect()  # a simulation has reference cycles, and may hold hundreds of megabytes

    def _override_experiment(self, options: dict[str, Any]) -> ExperimentSpec:
        if "seed" in options:
            raise InputError("options has the key 'seed'; expected reset(seed=...)")
        spec = override_stored_experiment(self.experiment, options, "options", self._base_directory)
        _check_latency(spec)
        return spec

    def _compute_features(self) -> Any:
        features = self._adapter.compute_features(self.observation)
        if isinstance(self.observation_space, gymnasium.spaces.Box):
            return np.asarray(features, self.observation_space.dtype)
        return features


def _check_latency(spec: ExperimentSpec) -> None:
    if spec.advisor.latency == "measured":
        raise InputError(
            'advisor.latency = "measured" would make episodes depend on wall time; '
            "expected percentiles, such as { p50_ms = 5 }"
        )
