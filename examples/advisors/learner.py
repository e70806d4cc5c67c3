"""An online learner that concurrent runs share. All that it learns is in each run's state."""

import numpy as np

import gact

HEADROOMS = np.array([1.25, 1.5, 2.0])
EXPLORATION_PROBABILITY = 0.05


class HeadroomLearner(gact.BatchAdvisor):
    """An epsilon-greedy bandit. Its loss is the timeout that it sets, or more if a view fails."""

    def setup(self, options):
        self.learning_rate = options.get("learning_rate", 0.1)

    def create_state(self, context):
        generator = np.random.default_rng(context.seed)
        return {"generator": generator, "losses": np.zeros(len(HEADROOMS)), "action": 0}

    def advise_batch(self, observations, states):
        return list(map(self.take_step, observations, states)), states

    def take_step(self, observation, state):
        losses, action = state["losses"], state["action"]
        loss = HEADROOMS[action] + 10 * (observation.trigger == "timeout")
        losses[action] += self.learning_rate * (loss - losses[action])
        state["action"] = losses.argmin()
        if state["generator"].random() < EXPLORATION_PROBABILITY:
            state["action"] = state["generator"].integers(len(HEADROOMS))
        timeout_ms = int(observation.min_timeout_ms * HEADROOMS[state["action"]])
        return {"timeout_ms": min(timeout_ms, observation.baseline_timeout_ms)}
