"""Stores a standing cluster with the release of the interpreter that runs this script.

    RELEASE/.venv/bin/python tests/compatibility/store_cluster.py ARCHIVE.tar.xz [KEY=VALUE ...]

The archive holds `cluster/`, the acknowledged values in `values.json`, and the release's own output
of `gact trace` and `gact log`. The nodes are killed under load, so they hold uncommitted blocks.
"""

import asyncio
import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import gact

GACT = Path(sys.executable).with_name("gact")
SESSION_COUNT = 3
SETTINGS = [
    "cluster.min_round_interval_ms=100",
    "cluster.base_timeout_ms=600",
    "cluster.snapshot_interval_block_count=64",
    f"load.session_count={SESSION_COUNT}",
]


def run_gact(*arguments):
    return subprocess.run([GACT, *map(str, arguments)], stdout=subprocess.PIPE, check=True).stdout


async def write_values(clients, values, label):
    """Each session puts new keys, overwrites others and reads them, so blocks hold results too."""

    async def write_session(index, client):
        prefix = f"{label}-{index}".encode()
        items = {b"%s-%d" % (prefix, size): prefix * size for size in range(12)}
        items |= {b"overwritten-%d" % index: label.encode(), prefix + b"\0\xff": bytes(range(256))}
        items[prefix + b"-large"] = prefix * 4000
        await asyncio.gather(*(client.put(key, value) for key, value in items.items()))
        assert await asyncio.gather(*map(client.get, items)) == list(items.values())
        values.update(items)

    await asyncio.gather(*(write_session(*item) for item in enumerate(clients)))


async def write_until_killed(client, values):
    for index in range(1000):
        await client.put(b"last-%d" % index, b"value")
        values[b"last-%d" % index] = b"value"


async def fill_cluster(directory):
    values = {}
    statuses = json.loads(run_gact("cluster", "status", "--json", "--directory", directory))
    async with AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(gact.AsyncClient(directory))
            for _ in range(SESSION_COUNT)
        ]
        await write_values(clients, values, "snapshot")
        while not all(Path(status["data_directory"], "checkpoint").exists() for status in statuses):
            await asyncio.sleep(0.1)
        await write_values(clients, values, "tail")
        writers = [asyncio.create_task(write_until_killed(client, values)) for client in clients]
        while b"last-2" not in values:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.12)
        for status in statuses:
            os.kill(status["pid"], signal.SIGKILL)
        for writer in writers:
            writer.cancel()
            with suppress(asyncio.CancelledError):
                await writer
    return values


def store_cluster(archive_path, settings, fill_cluster):
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        directory = root / "cluster"
        options = [f"--set={setting}" for setting in (*SETTINGS, *settings)]
        try:
            run_gact("cluster", "up", "--directory", directory, *options)
            values = asyncio.run(fill_cluster(directory))
        finally:
            run_gact("cluster", "down", "--directory", directory)
        table = {key.hex(): value.hex() for key, value in values.items()}
        (root / "values.json").write_text(json.dumps(table))
        for command in ("trace", "log"):
            rows = run_gact(command, directory, "--format", "jsonl")
            (root / f"{command}.jsonl").write_bytes(rows)
        with tarfile.open(archive_path, "w:xz") as archive:
            for path in sorted(root.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    store_cluster(sys.argv[1], sys.argv[2:], fill_cluster)
