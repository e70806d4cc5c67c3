"""The advisor of per_node_hints.py. Each of its values changes for each node in each round."""

from collections import deque

import numpy as np

import gact

PEER_COUNT = 6


class NoisyAdvisor(gact.Advisor):
    def setup(self, context):
        options = context.options
        self.form = options.get("form", "arrays")
        self.fields = options.get("fields", ["timeout_ms"])
        self.invalid_fraction = options.get("invalid_fraction", 0)  # of each field's entries
        self.observations = deque(maxlen=options.get("lag_round_count", 0) + 1)
        self.generator = np.random.default_rng(context.seed)
        self.nodes = np.arange(context.node_count)

    def advise(self, observation):
        self.observations.append(observation)
        columns = self.draw_columns(self.observations[0])
        columns = {name: columns[name] for name in self.fields}
        if self.form == "arrays":
            return columns
        if self.form == "shared":
            return {name: column[0] for name, column in columns.items()}
        names = ["nodes", *columns]
        rows = zip(*[column.tolist() for column in (self.nodes, *columns.values())], strict=True)
        return [dict(zip(names, row, strict=True)) for row in rows]

    def draw_columns(self, observation):
        """The numbers lie on both sides of the baseline values."""
        draw, count = self.generator.integers, len(self.nodes)
        timeouts_ms = draw(min(3 * observation.min_timeout_ms // 2, 2500), 3000, count)
        batch_limits = draw(min(2 * observation.min_batch_limit, 50_000), 65_536, count)
        offsets = draw(1, count // PEER_COUNT + 1, (count, PEER_COUNT)).cumsum(1)
        peers = (self.nodes[:, None] + offsets) % count
        if self.invalid_fraction:
            masks = self.generator.random((3, count)) < self.invalid_fraction
            timeouts_ms = np.where(masks[0], draw(-500, 12_000, count), timeouts_ms)
            batch_limits = np.where(masks[1], draw(-5000, 130_000, count), batch_limits)
            peers[masks[2], 0] = draw(-count, 2 * count, masks[2].sum())
        return {"timeout_ms": timeouts_ms, "batch_limit": batch_limits, "peers": peers}
