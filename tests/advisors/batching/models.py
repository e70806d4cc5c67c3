"""Batch advisors whose answers show their state, their replica and their batch."""

import os
import random
import time

import numpy as np

import gact


class Counter(gact.BatchAdvisor):
    """A run whose seed is `options.bad_seed` executes `options.defect` in its third call."""

    def setup(self, options):
        self.options, self.version = options, "v1"
        self.weight = np.random.randint(100)

    def create_state(self, context):
        return {"seed": context.seed, "count": 0, "generator": np.random.default_rng(context.seed)}

    def advise_batch(self, observations, states):
        assert len(observations) == len(states) == self.options.get("size", len(states))
        for state in states:
            state["count"] += 1
            if (state["seed"], state["count"]) == (self.options.get("bad_seed"), 3):
                exec(self.options.defect, {"os": os, "time": time})
        time.sleep(self.options.get("delay_s", 0))
        print(os.getpid(), len({state["seed"] for state in states}))
        return [self.build_hint(state, index) for index, state in enumerate(states)], states

    def build_hint(self, state, index):
        draw = state["generator"].integers(10_000)
        return {"timeout_ms": 2000 + self.weight + state["count"], "batch_limit": 50_000 + draw}


class PositionDependent(Counter):
    def build_hint(self, state, index):
        return {"timeout_ms": 2000 + index}


class GloballyRandom(Counter):
    def build_hint(self, state, index):
        return {"timeout_ms": random.randrange(2000, 3000)}


class HangingInFifthCall(gact.BatchAdvisor):
    """Its hints count the calls of its replica."""

    call_count = 0

    def advise_batch(self, observations, states):
        self.call_count += 1
        time.sleep(25 if self.call_count == 5 else 0)
        return [{"timeout_ms": self.call_count}], states


class Echo(gact.BatchAdvisor):
    def advise_batch(self, observations, states):
        for item in observations:
            columns = {name: column.tolist() for name, column in item.nodes.items()}
            print(repr({**item, "nodes": columns}))
        return [None] * len(states), states


class SingleEcho(gact.Advisor):
    def advise(self, observation):
        print(repr(observation))
