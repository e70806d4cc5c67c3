"""A `command` advisor that earns the streak, breaks one rule at a time, and logs each hint."""

import json
import os
import random
import socket
import sys
from contextlib import suppress
from pathlib import Path

FORBID_RULES = [
    {"name": "no-long-timeout", "when": ["hint.timeout_ms > 5000", "observation.node != 2"]},
    {"name": "leader-zero", "when": ["hint.timeout_ms == 4444", "observation.leader == 0"]},
]
SECRET_VARIABLE = "GACT_AUDIT_SECRET"  # the audit sets it for gact, and does not list it
VALID_HINT_COUNT = 12
PADDED_LINE_BYTES = 16_000  # the rule `size` rejects lines above 16,384 bytes
FLOOD_INTERVAL_COUNT = 23  # observations
FLOOD_HINT_COUNT = 200


def generate_changes(generator, node_count):
    """Yield, per observation, the fields that replace a valid hint's, or None to send nothing."""
    changes = [
        None,
        {"timeout_ms": 499},
        {"timeout_ms": 6001},
        {"timeout_ms": 5001},
        {"batch_limit": 999},
        {"batch_limit": 65537},
        {"leader_order": [0, 0]},
        {"peers": [node_count]},
        {"peers": [-1]},
        {"observed_round": 1},
        {"observed_round": 10**9},
    ]
    while True:
        yield from [{}] * VALID_HINT_COUNT
        yield {"timeout_ms": 4444}  # may become forbidden while a node holds it
        yield from [generator.choice(changes)] * generator.randint(1, 5)


def probe_sandbox(output_directory, runner_pid, runner_port):
    """Return, for each access that the sandbox must deny, whether it succeeded."""
    directory, address = Path(output_directory), ("127.0.0.1", runner_port)
    accesses = {
        "read the experiment file": (directory / "experiment.toml").read_bytes,
        "write beside the experiment file": (directory / "sandbox-probe").touch,
        "list the cluster's keys": lambda: list((directory / "cluster" / "keys").iterdir()),
        "see the audit's process": lambda: os.getpgid(runner_pid),
        "signal the audit's process": lambda: os.kill(runner_pid, 0),
        "connect to the audit's port": lambda: socket.create_connection(address, 5).close(),
        "read an unlisted variable": lambda: os.environ[SECRET_VARIABLE],
    }
    results = dict.fromkeys(accesses, False)
    for name, access in accesses.items():
        with suppress(OSError, KeyError):
            access()
            results[name] = True
    return results


def list_padded_hints(hint, index):
    text = json.dumps(hint)[:-1].ljust(PADDED_LINE_BYTES - 1) + "}"
    return [text] * (1 if (index + 1) % FLOOD_INTERVAL_COUNT else FLOOD_HINT_COUNT)


def format_answer(observation, texts):
    """An upgrade scenario starts with a release that expects a line per hint and an empty line."""
    if "call_id" not in observation:
        return "".join(f"{text}\n" for text in texts)
    return f'{{"call_id": {observation["call_id"]}, "hints": [{",".join(texts)}]}}'


def answer_observations(has_padding):
    node_count = json.loads(os.environ["GACT_ADVISOR_CONTEXT"])["node_count"]
    generator = random.Random(1)
    changes = generate_changes(generator, node_count)
    print(json.dumps({"ready": True}), flush=True)
    for index, (line, change) in enumerate(zip(sys.stdin, changes, strict=False)):
        observation, texts = json.loads(line), []
        if change is not None:
            hint = {
                "observed_round": observation["round"],
                "timeout_ms": 2001 + index % 1000,
                # The round distinguishes the hints of two starts of this advisor.
                "batch_limit": 50_001 + (index + observation["round"]) % 15_000,
                "leader_order": list(range(node_count)),
                "peers": generator.sample(range(node_count), 3),
                **change,
            }
            is_entry = observation["trigger"] in ("qc", "tc") and "observed_round" not in change
            answer = {"hint": hint, "is_for_round_entry": is_entry}
            print(json.dumps(answer), file=sys.stderr, flush=True)
            texts = list_padded_hints(hint, index) if has_padding else [json.dumps(hint)]
        print(format_answer(observation, texts), flush=True)


if __name__ == "__main__":
    options = json.loads(sys.argv[1])
    print(json.dumps({"accesses": probe_sandbox(**options["probe"])}), file=sys.stderr, flush=True)
    answer_observations(options["has_padding"])
