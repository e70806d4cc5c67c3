"""CPU time per block of the state machine, beside a lower bound.

The lower bound copies fixed-size values to precomputed rows of one array: it has no key lookup,
no results hash and no snapshot. "cold" evicts the caches before each block, as other nodes do.
"""

import argparse
import statistics
import time
from functools import partial

import numpy as np
from msgspec.structs import astuple

from gact.core.config import MAX_RESULT_BYTES
from gact.state.commands import NO_VALUE, Commands, Request
from gact.state.exact_content import ExactContent
from gact.state.machine import create_genesis_state
from gact.state.requests import describe_requests
from gact.state.table import Table

SESSION_COUNT = 16
VALUE_BYTES = 56
CONTENT = ExactContent(b"")


def generate_blocks(options):
    rng = np.random.default_rng(1)
    weights = np.cumsum(np.arange(1, options.key_count + 1) ** -options.zipf_exponent)
    request_length = max(1, options.command_count // options.request_count)

    def generate_request(index, sequence):
        keys = weights.searchsorted(rng.random(request_length) * weights[-1])
        sizes = np.full(request_length, VALUE_BYTES)
        if options.mixed_sizes:
            sizes = rng.choice([24, 56, 248, 4088], request_length, p=[0.5, 0.4, 0.09, 0.01])
        is_get = rng.random(request_length) < 0.1
        commands = Commands(
            np.full(request_length, 8, "<u2").tobytes(),
            np.where(is_get, NO_VALUE, sizes).astype("<u4").tobytes(),
            keys.astype("<u8").tobytes(),
            rng.bytes(int(sizes[~is_get].sum())),
        )
        session = index * SESSION_COUNT // options.request_count
        return Request(session, sequence, bytes(32), 0, commands, b"")

    return [
        CONTENT.tabulate_requests(
            [generate_request(index, height) for index in range(options.request_count)]
        )
        for height in range(options.block_count)
    ]


def prepare_state(blocks, options):
    states = [create_genesis_state(CONTENT, SESSION_COUNT, 12 << 20, 256)]
    for requests in blocks:
        yield lambda requests=requests: states.append(states.pop().execute(b"", requests))


def prepare_table(blocks, options):
    table = Table()
    for requests in blocks:
        yield partial(table.apply_requests, requests, MAX_RESULT_BYTES)


def prepare_validation(blocks, options):
    return (partial(describe_requests, tuple(requests)) for requests in blocks)


def prepare_lower_bound(blocks, options):
    rows = np.zeros(options.key_count, f"V{VALUE_BYTES}")

    def copy_values(get_keys, put_keys, values):
        rows[put_keys] = values
        return rows[get_keys]

    for requests in blocks:
        columns = zip(*[astuple(request.commands) for request in requests], strict=True)
        commands = Commands(*map(b"".join, columns))
        keys = np.frombuffer(commands.keys, "<i8")
        is_get = np.frombuffer(commands.value_lengths, "<u4") == NO_VALUE
        values = np.frombuffer(commands.values, rows.dtype)
        yield partial(copy_values, keys[is_get], keys[~is_get], values)


def measure_steps(steps, is_cold):
    """Return each step's CPU time in microseconds."""
    ballast = np.zeros(48 << 20 if is_cold else 0, np.uint8)
    times_us = []
    for step in steps:
        ballast += 1
        start_ns = time.thread_time_ns()
        step()
        times_us.append((time.thread_time_ns() - start_ns) / 1000)
    return times_us


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--block-count", type=int, default=200)
    parser.add_argument("--command-count", type=int, default=8000)
    parser.add_argument("--request-count", type=int, default=64)
    parser.add_argument("--key-count", type=int, default=100_000)
    parser.add_argument("--zipf-exponent", type=float, default=1.1)
    parser.add_argument("--mixed-sizes", action="store_true")
    parser.add_argument("--cold", action="store_true")
    options = parser.parse_args()
    blocks = generate_blocks(options)
    cases = {
        "State.execute": prepare_state,
        "Table": prepare_table,
        "column check": prepare_validation,
    }
    if not options.mixed_sizes:
        cases["lower bound"] = prepare_lower_bound
    repeats = [
        {
            name: measure_steps(prepare(blocks, options), options.cold)
            for name, prepare in cases.items()
        }
        for _ in range(3)
    ]
    for name in cases:
        means = " ".join(f"{statistics.mean(repeat[name]):8.0f}" for repeat in repeats)
        slowest = max(max(repeat[name]) for repeat in repeats)
        print(f"{name:16} mean us per block: {means}   slowest block: {slowest:.0f}")


if __name__ == "__main__":
    main()
