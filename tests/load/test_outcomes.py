from gact.load.generator import LoadGenerator
from gact.load.outcomes import read_request_outcomes
from gact.runtime.sim.experiment import run_sim
from gact.spec.experiment import build_control_spec
from gact.spec.loading import build_experiment


def test_advised_run_and_control_are_offered_identical_commands_at_identical_times(
    tmp_path, monkeypatch
):
    spec = build_experiment(
        {
            "duration_s": 12,
            "cluster": {"node_count": 7},
            "network": {"preset": "wan"},
            "guard": {"success_streak_round_count": 2},
            "load": {
                "rate_per_s": 500,
                "bursts": [{"window_s": [2, 3], "period_s": 4}],
                "command_sizes": [{"size_bytes": 20, "weight": 9}, {"size_bytes": 3000}],
            },
            "faults": [{"kind": "crash", "nodes": "0-1", "window_s": [3, 12]}],
        }
    )
    handle_timer = LoadGenerator.handle_timer

    def run_arm(arm_spec, run_directory):
        signing_times_us = {}  # by commands: a digest also covers the stamp

        def record_signed_requests(generator, now_us):
            submissions = handle_timer(generator, now_us)
            for request in generator._sessions.requests:
                key = (request.session, request.sequence, request.commands)
                signing_times_us.setdefault(key, now_us)
            return submissions

        monkeypatch.setattr(LoadGenerator, "handle_timer", record_signed_requests)
        run_sim(arm_spec, run_directory)
        return signing_times_us, read_request_outcomes(run_directory, arm_spec)

    advised_requests, advised = run_arm(spec, tmp_path / "advised")
    control_requests, control = run_arm(build_control_spec(spec), tmp_path / "control")
    assert (advised.acknowledged_us != control.acknowledged_us).any()
    assert (
        advised_requests == control_requests
        and len(advised_requests) == len(advised.session) > 1000
    )
    assert (advised.first_scheduled_us == control.first_scheduled_us).all()
    assert (advised.last_scheduled_us == control.last_scheduled_us).all()
