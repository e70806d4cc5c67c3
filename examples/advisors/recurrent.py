"""A recurrent PyTorch model. Its hidden vector is the run's state.

Set advisor.python to an interpreter with PyTorch, and advisor.gpu_count = 1 to use a GPU.
"""

import torch

import gact

HIDDEN_SIZE = 256


class RecurrentModel(gact.BatchAdvisor):
    def setup(self, options):
        self.device = "cuda" if torch.cuda.is_available() else "cpu"
        layers = {"cell": torch.nn.GRUCell(3, HIDDEN_SIZE), "head": torch.nn.Linear(HIDDEN_SIZE, 1)}
        self.model = torch.nn.ModuleDict(layers).to(self.device).eval()
        if "weights" in options:  # list the file in advisor.files
            self.model.load_state_dict(torch.load(options.weights, self.device, weights_only=True))

    def create_state(self, context):
        # A NumPy array: a pickled tensor would contain its whole batch, and a memory address.
        return torch.zeros(HIDDEN_SIZE).numpy()

    @torch.inference_mode()
    def advise_batch(self, observations, states):
        features = [
            [item.previous_round_us / 1e6, item.backlog_count / 1e4, item.trigger == "timeout"]
            for item in observations
        ]
        hidden = torch.stack(list(map(torch.tensor, states))).to(self.device)
        hidden = self.model["cell"](torch.tensor(features, device=self.device), hidden)
        factors = 1.25 + self.model["head"](hidden).sigmoid().flatten()
        answers = [
            {"timeout_ms": min(int(item.min_timeout_ms * factor), item.baseline_timeout_ms)}
            for item, factor in zip(observations, factors.tolist(), strict=True)
        ]
        return answers, list(hidden.cpu().numpy())
