"""A command advisor that pads a legal, a rejected and two undecodable hints incompressibly."""

import json
import random
import sys

random.seed(1)
print(json.dumps({"ready": True}), flush=True)
for line in sys.stdin:
    prefix = f'{{"observed_round": {json.loads(line)["round"]}, "timeout_ms": 5000'
    whitespace = "".join(random.choices(" \t", k=16_000))
    texts = [
        f'{prefix}, "peers": {random.choices(range(10**6), k=1900)}}}',
        f'{prefix}{whitespace}, "unknown": 1}}',
        f"{prefix}{whitespace * 2}}}",
        f"{prefix}{whitespace}}}",
    ]
    print(f'{{"call_id": {json.loads(line)["call_id"]}, "hints": [{",".join(texts)}]}}', flush=True)
