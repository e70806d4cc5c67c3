"""Asks an HTTP model server. It needs advisor.allow_network = true and advisor.options.url.

GET URL/version returns a text that identifies the model. POST URL/advise takes an observation and
returns a hint, both as JSON. Set advisor.max_concurrent_run_count to what the server can sustain.
"""

import json
from urllib.request import Request, urlopen

import gact

TIMEOUT_S = 2


class ServerClient(gact.Advisor):
    def setup(self, context):
        self.url = context.options.url
        with urlopen(f"{self.url}/version", timeout=TIMEOUT_S) as response:
            self.version = response.read().decode()  # results are reused only for this version

    def advise(self, observation):
        headers = {"Content-Type": "application/json"}
        request = Request(f"{self.url}/advise", json.dumps(observation).encode(), headers)
        # An error ends the advice, so the verdict is inconclusive and not that of a silent model.
        with urlopen(request, timeout=TIMEOUT_S) as response:
            return json.load(response)
