"""Compares the TCP model with real connections between network namespaces. It needs root.

Each connection sends one message when it is cold, and then again after each idle time. The median
arrival times of a sender's last copy must agree within 30%, or within a factor of two under loss.
"""

import argparse
import json
import random
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import product
from statistics import median

from benchmarks.namespaces import build_call, create_hosts
from gact.core import tcp_model

IDLE_TIMES_S = (0, 0.3, 0.3, 3)
_PORT = 5000
_FRAME_EFFICIENCY = tcp_model.SEGMENT_BYTES / 1500


def receive_messages(address, size_bytes, copy_count):
    """Answer each message with the time of its last byte. Namespaces share the clock."""

    def serve_connection(connection):
        with connection, connection.makefile("rb") as stream:
            while stream.read(size_bytes):
                connection.sendall(struct.pack("d", time.monotonic()))

    with socket.create_server((address, _PORT)) as listener, ThreadPoolExecutor(copy_count) as pool:
        print("listening", flush=True)
        list(pool.map(serve_connection, [listener.accept()[0] for _ in range(copy_count)]))


def send_messages(address, size_bytes, copy_count, algorithm):
    def send_copy(connection):
        connection.sendall(message)
        return struct.unpack("d", connection.recv(8))[0]

    times_ms, message = [], bytes(size_bytes)
    connections = [socket.socket() for _ in range(copy_count)]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(120)
        connection.connect((address, _PORT))
    with ThreadPoolExecutor(copy_count) as pool:
        for idle_s in IDLE_TIMES_S:
            time.sleep(idle_s)
            start_s = time.monotonic()
            times_ms.append(1000 * (max(pool.map(send_copy, connections)) - start_s))
    print(json.dumps(times_ms))


def measure_times_ms(sender, receiver, size_bytes, copy_count, algorithm):
    arguments = receiver.address, size_bytes, copy_count
    with ExitStack() as stack:
        call = build_call(__spec__.name, receive_messages, *arguments)
        receiver.start_process(stack, *call, stdout=subprocess.PIPE).stdout.readline()
        call = build_call(__spec__.name, send_messages, *arguments, algorithm)
        return json.loads(sender.run_command(*call))


def model_times_ms(options, size_bytes, algorithm, seed):
    connections = [tcp_model.ConnectionState() for _ in range(options.copy_count)]
    round_trip_us, generator = round(1000 * options.round_trip_ms), random.Random(seed)
    path = round_trip_us, options.loss_fraction, 0, 0.0, 0, 200_000, 10**7
    link_us = round(8 * size_bytes / _FRAME_EFFICIENCY / options.bandwidth_mbit_per_s)
    times_ms, now_us = [], 0
    for idle_s in IDLE_TIMES_S:
        now_us += round(1e6 * idle_s)
        end_us = max(
            tcp_model.send_message(
                connection,
                tcp_model.ALGORITHMS[algorithm],
                path,
                size_bytes,
                *(now_us, link_us, now_us + count * link_us),
                seed=generator.randint(1, tcp_model.MAX_SEED),
            )
            for count, connection in enumerate(connections, 1)
        )
        times_ms.append((end_us + round_trip_us / 2 - now_us) / 1000)
        now_us = end_us + round_trip_us
    return times_ms


def compare_case(options, hosts, algorithm, size_bytes):
    """Print one row, and return whether it is within the tolerance."""

    def measure_pair(index):
        time.sleep(0.37 * index)  # the pairs share the forwarding process
        sender, receiver = hosts[2 * index : 2 * index + 2]
        return measure_times_ms(sender, receiver, size_bytes, options.copy_count, algorithm)

    with ThreadPoolExecutor(options.pair_count) as executor:
        real = list(executor.map(measure_pair, range(options.pair_count)))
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
    parser.add_argument("--copy-count", type=int, default=1, help="connections per sender")
    parser.add_argument("--pair-count", type=int, default=7)
    parser.add_argument("--algorithms", nargs="+", default=["cubic", "bbr"])
    sizes_bytes = [32_000, 130_000, 520_000, 2_000_000]
    parser.add_argument("--sizes-bytes", nargs="+", type=int, default=sizes_bytes)
    options = parser.parse_args()
    host_count = 2 * options.pair_count
    matrix_ms = [[options.round_trip_ms] * host_count] * host_count
    print(f"real ms, model ms and their ratio, after idle times of {IDLE_TIMES_S} s")
    bandwidths = [options.bandwidth_mbit_per_s] * host_count
    with create_hosts(matrix_ms, bandwidths, options.loss_fraction) as hosts:
        cases = product(options.algorithms, options.sizes_bytes)
        results = [compare_case(options, hosts, *case) for case in cases]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
