import warnings

import gymnasium
import numpy as np
import polars as pl
import pytest
from gymnasium.utils.env_checker import check_env

import gact
import gact.gym
from gact.campaign.export import export_calls
from gact.errors import InputError
from gact.gym.episode import build_policy_context
from gact.spec.loading import build_experiment
from tests.runtime.launcher.runs import build_fast_spec
from tests.runtime.sim.runs import LIGHT_LOAD

TABLE = {
    "duration_s": 30,
    "cluster": {"node_count": 7, "leader_schedule": "round-robin"},
    "load": LIGHT_LOAD,
    "faults": [{"nodes": "0-1", "window_s": [10, 28]}],
}
POLICY = """
import gact

class Policy(gact.PolicyAdvisor):
    def select_action(self, features):
        return [-1 if features[14] > 0.4 else -0.5, 0, 1, -1]
"""


def create_environment(**options):
    return gymnasium.make("gact/Consensus-v0", **{"experiment": TABLE} | options)


def create_policy():
    namespace = {}
    exec(POLICY, namespace)
    return namespace["Policy"]()


def run_episode(environment, select_action, seed):
    features, _ = environment.reset(seed=seed)
    observations, rewards, has_ended = [], [], False
    while not has_ended:
        observations.append(features)
        features, reward, is_terminal, has_ended, info = environment.step(select_action(features))
        assert features in environment.observation_space and not is_terminal
        rewards.append(reward)
    return np.array(observations), rewards, info


def write_policy(directory):
    (directory / "policy.py").write_text(POLICY)
    return {"kind": "python", "target": f"{directory}/policy.py:Policy"}


def test_gymnasium_checker_passes_without_a_warning():
    with warnings.catch_warnings(action="error", category=UserWarning):
        check_env(create_environment().unwrapped)


def test_seed_determines_this_episode_and_the_following_ones():
    def list_returns(seed):
        with create_environment() as environment:
            return [
                sum(run_episode(environment, lambda _: [0] * 4, item)[1]) for item in (seed, None)
            ]

    returns = list_returns(1)
    assert returns == list_returns(1)
    assert len({*returns, *list_returns(2)}) == 4


def test_sandboxed_policy_sees_and_achieves_what_it_does_in_an_episode(tmp_path):
    spec = build_experiment(TABLE | {"seed": 5, "advisor": write_policy(tmp_path)})
    with create_environment(experiment=spec) as environment:
        features, rewards, info = run_episode(environment, create_policy().select_action, 5)
    verdict = gact.run_experiment(spec, tmp_path / "run", "sim", control=False)
    export_calls(tmp_path / "run", tmp_path / "calls.parquet")
    calls = pl.read_parquet(tmp_path / "calls.parquet")
    adapter = gact.PolicyAdapter(build_policy_context(spec))
    exported = np.array([*map(adapter.compute_features, calls.iter_rows(named=True))], np.float32)
    assert np.array_equal(exported, features)
    assert verdict.advisor["is_sandboxed"] and calls["applied_timeout_ms"].n_unique() > 2
    assert info["latency_mean_ms"] == pytest.approx(verdict.advised.latency_mean_ms, abs=0.01)
    assert sum(rewards) == pytest.approx(calls["reward"].sum(), abs=0.01)


def test_policy_lowers_the_mean_latency_over_ten_seeds(tmp_path):
    """One seed's gain depends on which leaders the crash meets, and can be negative."""
    gains_ms = []
    with create_environment() as environment:
        for seed in range(1, 11):
            *_, info = run_episode(environment, create_policy().select_action, seed)
            spec = build_experiment(TABLE | {"seed": seed, "advisor": {"kind": "none"}})
            control = gact.run_experiment(spec, tmp_path / str(seed), "sim", control=False).advised
            gains_ms.append(control.latency_mean_ms - info["latency_mean_ms"])
    assert np.mean(gains_ms) > 0


@pytest.mark.live
def test_policy_runs_live_and_sees_the_clients(tmp_path):
    spec = build_fast_spec(5, advisor=write_policy(tmp_path))
    verdict = gact.run_experiment(spec, tmp_path / "run", "live", control=False)
    export_calls(tmp_path / "run", tmp_path / "calls.parquet")
    calls = pl.read_parquet(tmp_path / "calls.parquet")
    clients = calls["clients"].struct.unnest()
    assert verdict.advisor["is_sandboxed"] and len(calls) == verdict.advisor["call_count"]
    for name in ("applied", "shadow_accepted", "rejected"):
        assert calls[f"{name}_count"].sum() == verdict.advice.verdict_counts[name]
    assert calls["shadow_accepted_count"].sum() > 0
    assert 0 < clients["acknowledged_count"].max() <= verdict.advised.acknowledged_count
    assert clients["offered_per_s"].median() == pytest.approx(500, rel=0.3)
    assert clients["latency_us"].median() > 100_000


@pytest.mark.parametrize("mode", ["sync", "async"])
def test_vector_environment_equals_separate_ones_and_resets_itself(mode):
    table = {"duration_s": 3, "load": LIGHT_LOAD}
    options = {"context": "spawn"} if mode == "async" else {}
    vector = gymnasium.make_vec("gact/Consensus-v0", 2, mode, options, experiment=table)
    vector.reset(seed=7)
    steps = [vector.step(np.zeros((2, 4), np.float32)) for _ in range(30)]
    vector.close()
    for index in range(2):
        with create_environment(experiment=table) as environment:
            _, rewards, _ = run_episode(environment, lambda _: [0] * 4, 7 + index)
        assert [step[1][index] for step in steps[: len(rewards)]] == rewards
        assert sum(step[3][index] for step in steps) >= 2


def test_own_adapter_and_reward_pass_through_the_guard():
    class TimeoutAdapter(gact.PolicyAdapter):
        def build_spaces(self):
            return gymnasium.spaces.Discrete(2), gymnasium.spaces.Discrete(2)

        def compute_features(self, observation):
            return int(observation.mode == "advised")

        def build_hints(self, action, observation):
            return {"timeout_ms": (1, 1500)[action]}

    def count_rejections(transition):
        return transition.next_observation.nodes.last_verdict.count("rejected")

    with create_environment(adapter=TimeoutAdapter, reward=count_rejections) as environment:
        modes, rewards, _ = run_episode(environment, lambda _: 0, 1)
        assert not modes.any() and sum(rewards) > len(rewards)
        modes, rewards, _ = run_episode(environment, lambda _: 1, 1)
        assert modes.any() and not any(rewards[:20])


def test_bad_input_is_refused_and_leaves_the_episode_usable():
    with pytest.raises(InputError, match=r"missing\.toml"):
        create_environment(experiment="missing.toml")
    with pytest.raises(InputError, match="measured"):
        create_environment(experiment={"advisor": {"latency": "measured"}})
    with pytest.raises(InputError, match="no advisor call"):
        create_environment(experiment=TABLE | {"faults": [{"nodes": "all"}]}).reset()
    with create_environment(experiment={"duration_s": 1, "load": LIGHT_LOAD}) as environment:
        environment.reset(seed=1)
        for action in ([0, 0], [np.nan] * 4):
            with pytest.raises(ValueError, match="expected finite numbers"):
                environment.unwrapped.step(action)
        while not environment.step([0] * 4)[3]:
            pass
        with pytest.raises(gymnasium.error.ResetNeeded):
            environment.step([0] * 4)


def test_reset_options_override_the_experiment_until_other_options():
    def count_offered(environment, **keywords):
        environment.reset(seed=1, **keywords)
        action = np.zeros(environment.action_space.shape, environment.action_space.dtype)
        return sum(environment.step(action)[4]["offered_count"] for _ in range(10))

    with create_environment() as environment:
        base_count = count_offered(environment)
        options = {"load.rate_per_s": 10 * TABLE["load"]["rate_per_s"]}
        count = count_offered(environment, options=options)
        assert count > 5 * base_count
        with pytest.raises(InputError, match="rate_per_second"):
            environment.reset(options={"load.rate_per_second": 1})
        assert count_offered(environment) == count
        options = {"duration_s": np.float32(TABLE["duration_s"])}
        assert count_offered(environment, options=options) == base_count


def test_partial_reset_of_a_vector_keeps_the_overrides():
    options = {"autoreset_mode": gymnasium.vector.AutoresetMode.DISABLED}
    vector = gymnasium.make_vec("gact/Consensus-v0", 2, "sync", options, experiment=TABLE)
    vector.reset(seed=1, options={"load.rate_per_s": 77})
    vector.reset(options={"reset_mask": np.array([True, False])})
    assert [item.unwrapped._scenario.load.rate_per_s for item in vector.envs] == [77, 77]
    vector.close()


@pytest.mark.parametrize(
    ("changes", "advisor"),
    [
        ({}, {}),
        ({}, {"latency": {"p50_ms": 50, "p99_ms": 2000}}),
        (
            {
                "load": {"rate_per_s": 20_000, "timeout_ms": 1000},
                "faults": [{"kind": "crash", "nodes": "0-3", "window_s": [3, 25]}],
            },
            {},
        ),
    ],
    ids=["default", "waiting-calls", "expiring-commands"],
)
def test_each_step_equals_its_exported_row(tmp_path, changes, advisor):
    spec = build_experiment(TABLE | changes | {"advisor": write_policy(tmp_path) | advisor})
    verdict = gact.run_experiment(spec, tmp_path / "run", "sim", control=False)
    export_calls(tmp_path / "run", tmp_path / "calls.parquet")
    select_action = create_policy().select_action
    with create_environment(experiment=spec) as environment:
        features, _ = environment.reset(seed=spec.seed)
        for row in pl.read_parquet(tmp_path / "calls.parquet").iter_rows(named=True):
            features, reward, _, has_ended, info = environment.step(select_action(features))
            assert reward == pytest.approx(row["reward"], abs=1e-4)
            for name in ("duration_s", "offered_count", "acknowledged_count", "wait_s"):
                assert info[name] == pytest.approx(row[f"step_{name}"], abs=0.002)
    assert has_ended
    assert info["latency_mean_ms"] == pytest.approx(verdict.advised.latency_mean_ms, abs=0.01)


@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_verdict_fractions_omit_stopped_nodes(kind):
    class StoppingAdapter(gact.PolicyAdapter):
        def build_hints(self, action, observation):
            return super().build_hints(action, observation) if observation.time_us < 20e6 else None

    table = TABLE | {"faults": [{"kind": kind, "nodes": "0-1", "window_s": [12, 29]}]}
    fractions = {}
    with create_environment(experiment=table, adapter=StoppingAdapter) as environment:
        environment.reset(seed=1)
        while (info := environment.step([0] * 4)[4])["time_s"] < 29:
            fractions[info["time_s"]] = info["applied_fraction"]
    assert max(value for time_s, value in fractions.items() if 15 < time_s < 20) == 1
    assert {value for time_s, value in fractions.items() if time_s > 26} == {0}
