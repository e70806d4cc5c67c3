"""Stores a standing cluster of a release whose snapshots hold read results, after it has halted.

    RELEASE/.venv/bin/python -m tests.compatibility.store_halted_cluster ARCHIVE.tar.xz [KEY=VALUE]

Node 3 stops before a checkpoint that the others store. They then serve large gets, and exceed
MEMORY_LIMIT_BYTES at their next snapshot. The archive is like that of `store_cluster.py`.
"""

import asyncio
import json
import os
import resource
import signal
import sys
import time
from pathlib import Path

import gact
from tests.compatibility.store_cluster import run_gact, store_cluster, write_values

MEMORY_LIMIT_BYTES = 2 << 30
SESSION_COUNT = 16
SETTINGS = ["cluster.snapshot_interval_block_count=128"]


def limit_memory():
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))


def wait_for_statuses(directory, condition):
    arguments = "cluster", "status", "--json", "--directory", directory
    while not condition(statuses := json.loads(run_gact(*arguments))):
        time.sleep(0.1)
    return statuses


async def read_large_value(directory):
    async with gact.AsyncClient(directory) as client:
        for _ in range(8):
            await asyncio.gather(*[client.get(b"large") for _ in range(8)])


async def fill_cluster(directory):
    values = {b"large": bytes(1 << 20)}
    async with gact.AsyncClient(directory) as client:
        await client.put(b"large", values[b"large"])
        await write_values([client], values, "first")
        statuses = wait_for_statuses(directory, lambda items: items[3]["committed_height"] > 210)
        assert Path(statuses[3]["data_directory"], "checkpoint").exists()
        os.kill(statuses[3]["pid"], signal.SIGKILL)
        await write_values([client], values, "second")
        wait_for_statuses(directory, lambda items: items[0]["committed_height"] > 260)
        await write_values([client], values, "third")
    await asyncio.gather(*[read_large_value(directory) for _ in range(SESSION_COUNT)])
    wait_for_statuses(directory, lambda items: sum(bool(item["pid"]) for item in items) < 3)
    for path in (directory / "logs").iterdir():
        path.write_text("")  # a traceback names the paths of the installation
    return values


if __name__ == "__main__":
    limit_memory()
    settings = [*SETTINGS, f"load.session_count={SESSION_COUNT}", *sys.argv[2:]]
    store_cluster(sys.argv[1], settings, fill_cluster)
