"""The Python advisor of planted.toml. It sends `options.harmful` while all conditions hold."""

import random
import zlib

import gact


class Planted(gact.Advisor):
    def setup(self, context):
        self.options, self.node_count = dict(context.options), context.node_count
        self.seed = context.seed
        self.generator = random.Random(context.seed) if "own_generator" in self.options else random
        self.is_harmful_run = self.generator.random() < self.options.get("run_probability", 1)
        self.end_round = -1

    def advise(self, observation):
        if self.is_harmful_run and self.is_triggered(observation):
            self.end_round = observation.round + self.options.get("hold_round_count", 0)
        name = "harmful" if observation.round <= self.end_round else "normal"
        hint = self.options.get(name, {"timeout_ms": observation.baseline_timeout_ms})
        return {key: self.draw_value(key, value) for key, value in hint.items()}

    def is_triggered(self, observation):
        options = self.options
        start_s, end_s = options.get("window_s", (0, 1e9))
        if "hashes_round" in options:
            draw = zlib.crc32(f"{self.seed} {observation.round}".encode()) / 2**32
        else:
            draw = self.generator.random()
        has_failed = any(item["has_failed"] for item in observation.leader_outcomes[-2:])
        return (
            "harmful" in options
            and start_s <= observation.time_us / 1e6 < end_s
            and draw < options.get("probability", 1)
            and observation.leader in options.get("leaders", [observation.leader])
            and has_failed >= options.get("needs_failed_view", False)
        )

    def draw_value(self, key, value):
        """A number's list is a range, and a node list's number is a count of random nodes."""
        if key in ("timeout_ms", "batch_limit"):
            return value if isinstance(value, int) else self.generator.randint(*value)
        if isinstance(value, int):
            return self.generator.sample(range(self.node_count), value)
        return list(value)
