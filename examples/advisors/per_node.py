"""A NumPy model that concurrent runs share. It gives each node a timeout of its own."""

import numpy as np

import gact


class PerNodeModel(gact.BatchAdvisor):
    def setup(self, options):
        # A trained model would call np.load(options.weights), and list that file in advisor.files.
        generator = np.random.default_rng(1)
        self.hidden_weights = generator.standard_normal((3, 32))
        self.output_weights = generator.standard_normal(32) / 32

    def advise_batch(self, observations, states):
        # The runs of a batch may have different node counts, so each has its own product.
        return [self.build_hint(observation) for observation in observations], states

    def build_hint(self, observation):
        nodes = observation.nodes  # each field has one row per node, and -1 for an absent node
        features = np.stack([nodes.previous_round_us, nodes.backlog_count, nodes.node], axis=1)
        hidden = np.tanh(np.log1p(features.clip(0)) @ self.hidden_weights)
        factors = 1.5 + 0.25 * np.tanh(hidden @ self.output_weights)
        timeouts_ms = np.maximum(nodes.min_timeout_ms, observation.min_timeout_ms) * factors
        return {"timeout_ms": timeouts_ms.clip(max=observation.baseline_timeout_ms).astype(int)}
