"""One plug-in of each kind. docs/guide/extending.md describes the interfaces."""

import numpy as np


class SlewRule:
    """Forbids a timeout that differs by over half from the last one in force."""

    initial_state = None  # the last timeout in force

    def advance_state(self, state, facts, parameters):
        return parameters.timeout_ms

    def is_forbidden(self, state, hint, facts, baseline):
        if state is None or hint.timeout_ms in (None, baseline.timeout_ms):
            return False
        return 2 * abs(hint.timeout_ms - state) > state


class Rfc6298Baseline:
    """A smoothed round time plus four times its variation, which doubles at each failed view.

    The state has only the last few samples. Nodes' states then become equal again, and the
    simulator shares their steps.
    """

    initial_state = ((), 0)  # the durations of recent rounds in ms, and the backoff's exponent
    sample_count = 8
    min_timeout_ms = 1500

    def advance_state(self, state, facts):
        durations_ms, exponent = state
        if facts.trigger == "tc":
            return durations_ms, min(exponent + 1, 4)
        if facts.trigger == "qc" and facts.round_sample is not None:
            return (*durations_ms, facts.round_sample.duration_ms)[-self.sample_count :], 0
        return state

    def get_parameters(self, state, default):
        durations_ms, exponent = state
        timeout_ms = default.timeout_ms
        if durations_ms:
            mean_ms, variation_ms = durations_ms[0], durations_ms[0] / 2
            for duration_ms in durations_ms[1:]:
                variation_ms += (abs(mean_ms - duration_ms) - variation_ms) / 4
                mean_ms += (duration_ms - mean_ms) / 8
            timeout_ms = max(round(mean_ms + 4 * variation_ms), self.min_timeout_ms)
        return {"timeout_ms": timeout_ms << exponent}


class NoLongWait:
    """Promises that no request waits for more than a minute."""

    def check_run(self, evidence):
        requests = evidence.get_requests()
        for session in range(evidence.spec.load.session_count):
            longest_s = requests.latency_us[requests.session == session].max(initial=0) / 1e6
            yield f"session {session} waited for {longest_s:.0f} s" if longest_s > 60 else None


class SlowestTenthMs:
    """The mean latency of the slowest tenth of the requests."""

    def measure_run(self, evidence):
        latencies_us = np.sort(evidence.get_requests().latency_us)
        slowest_us = latencies_us[len(latencies_us) * 9 // 10 :]
        return slowest_us.sum() / max(len(slowest_us), 1) / 1000
