"""Models whose replica answers its first calls and then fails, for live_advisor_isolation.py."""

import os
import time

import gact

HEALTHY_CALL_COUNT = 10


class FailingModel(gact.BatchAdvisor):
    def setup(self, options):
        self.failure = options.failure

    def create_state(self, context):
        return 0  # the count of calls

    def advise_batch(self, observations, states):
        if max(states) >= HEALTHY_CALL_COUNT:
            if self.failure == "dead":
                os._exit(1)
            time.sleep(1.5 if self.failure == "slow" else 3600)
        return [{"timeout_ms": 2000} for _ in observations], [count + 1 for count in states]
