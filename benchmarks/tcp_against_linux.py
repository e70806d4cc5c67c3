"""Compares the TCP model with real connections between network namespaces. It needs root.

Each connection sends one message when it is cold, and then again after each idle time. The
medians must agree within 30%, or within a factor of two under loss.
"""

import argparse
import json
import random
import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import product
from statistics import median

from benchmarks.namespaces import create_hosts
from gact.core import tcp_model

IDLE_TIMES_S = (0, 0.3, 0.3, 3)
_PORT = 5000
_FRAME_EFFICIENCY = tcp_model.SEGMENT_BYTES / 1500


def receive_messages(address, size_bytes):
    """Answer each message with the time of its last byte. Namespaces share the clock."""
    with socket.create_server((address, _PORT)) as listener:
        print("listening", flush=True)
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            while stream.read(size_bytes):
                connection.sendall(struct.pack("d", time.monotonic()))


def send_messages(address, size_bytes, algorithm):
    times_ms = []
    with socket.socket() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(120)
        connection.connect((address, _PORT))
        for idle_s in IDLE_TIMES_S:
            time.sleep(idle_s)
            start_s = time.monotonic()
            connection.sendall(bytes(size_bytes))
            times_ms.append(1000 * (struct.unpack("d", connection.recv(8))[0] - start_s))
    print(json.dumps(times_ms))


def _build_call(function, *arguments):
    name = function.__name__
    return sys.executable, "-c", f"from {__spec__.name} import {name}; {name}{arguments!r}"


def measure_times_ms(sender, receiver, size_bytes, algorithm):
    with ExitStack() as stack:
        call = _build_call(receive_messages, receiver.address, size_bytes)
        receiver.start_process(stack, *call, stdout=-1).stdout.readline()
        call = _build_call(send_messages, receiver.address, size_bytes, algorithm)
        return json.loads(sender.run_command(*call))


def model_times_ms(options, size_bytes, algorithm, seed):
    connection, generator = tcp_model.ConnectionState(), random.Random(seed)
    round_trip_us, loss_fraction = round(1000 * options.round_trip_ms), options.loss_fraction
    path = round_trip_us, loss_fraction, 0, 0.0, 0, 200_000, 10**7
    link_us = round(8 * size_bytes / _FRAME_EFFICIENCY / options.bandwidth_mbit_per_s)
    times_ms, now_us = [], 0
    for idle_s in IDLE_TIMES_S:
        now_us += round(1e6 * idle_s)
        end_us = tcp_model.send_message(
            connection,
            tcp_model.ALGORITHMS[algorithm],
            path,
            size_bytes,
            *(now_us, link_us, now_us + link_us),
            seed=generator.randint(1, tcp_model.MAX_SEED),
        )
        times_ms.append((end_us + round_trip_us / 2 - now_us) / 1000)
        now_us = end_us + round_trip_us
    return times_ms


def compare_case(options, hosts, algorithm, size_bytes):
    """Print one row, and return whether it is within the tolerance."""

    def measure_pair(index):
        time.sleep(0.37 * index)  # the pairs share the forwarding process
        return measure_times_ms(*hosts[2 * index : 2 * index + 2], size_bytes, algorithm)

    with ThreadPoolExecutor(options.connection_count) as executor:
        real = list(executor.map(measure_pair, range(options.connection_count)))
    modelled = [model_times_ms(options, size_bytes, algorithm, seed) for seed in range(200)]
    real_ms, model_ms = ([*map(median, zip(*rows, strict=True))] for rows in (real, modelled))
    pairs = list(zip(real_ms, model_ms, strict=True))
    cells = [f"{real:5.0f} {model:5.0f} {model / real:4.2f}" for real, model in pairs]
    print(f"{algorithm:5} {size_bytes:9,} |", " | ".join(cells), flush=True)
    lowest, highest = (0.5, 2) if options.loss_fraction else (0.7, 1.3)
    return all(lowest <= model / real <= highest for real, model in pairs)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-ms", type=float, default=100)
    parser.add_argument("--bandwidth-mbit-per-s", type=float, default=1000)
    parser.add_argument("--loss-fraction", type=float, default=0)
    parser.add_argument("--connection-count", type=int, default=7)
    parser.add_argument("--algorithms", nargs="+", default=["cubic", "bbr"])
    sizes_bytes = [32_000, 130_000, 520_000, 2_000_000]
    parser.add_argument("--sizes-bytes", nargs="+", type=int, default=sizes_bytes)
    options = parser.parse_args()
    host_count = 2 * options.connection_count
    matrix_ms = [[options.round_trip_ms] * host_count] * host_count
    print(f"real ms, model ms and their ratio, after idle times of {IDLE_TIMES_S} s")
    with create_hosts(matrix_ms, options.bandwidth_mbit_per_s, options.loss_fraction) as hosts:
        cases = product(options.algorithms, options.sizes_bytes)
        results = [compare_case(options, hosts, *case) for case in cases]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
