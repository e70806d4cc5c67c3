"""One recording client. It offers an open-loop load until its standard input closes."""

import asyncio
import gc
import json
import sys
import time
from itertools import count
from pathlib import Path

import numpy as np

import gact
from gact.errors import RunError
from tests.audit import history

SHARED_KEY_COUNT = 20_000
ZIPF_EXPONENT = 1.1
UNIQUE_KEY_FRACTION = 0.02
MAX_OPEN_CALL_COUNT = 40_000
TICK_S = 0.02


class EpochWatcher:
    """Create it before the client, whose report of a new epoch it verifies."""

    def __init__(self, directory):
        self._path = Path(directory) / "cluster.json"
        self._cluster_id = self._read_cluster_id()
        self.has_ended = False

    def confirm_end(self):
        self.has_ended = self.has_ended or self._read_cluster_id() != self._cluster_id
        return self.has_ended

    def _read_cluster_id(self):
        return json.loads(self._path.read_bytes())["config"]["cluster_id"]


class RecordingClient:
    def __init__(self, client, epoch, index, key_prefix, value_bytes, calls_file, returns_file):
        self.tasks = set()
        self._client = client
        self._epoch = epoch
        self._key_prefix = key_prefix
        self._value_bytes = value_bytes
        self._ids = count(history.get_first_id(index))
        self._calls_file = calls_file
        self._returns_file = returns_file

    def start_calls(self, task_group, commands):
        """`commands` are (key, is_put) pairs. A key of None is replaced by a unique one."""
        start_ns = time.monotonic_ns()
        for key, is_put in commands:
            call_id = next(self._ids)
            key = call_id if key is None else key
            self._calls_file.write(history.CALL.pack(call_id, key, is_put, start_ns))
            task = task_group.create_task(self._make_call(call_id, key, is_put))
            self.tasks.add(task)
            task.add_done_callback(self.tasks.remove)
        self._calls_file.flush()  # no task runs before the caller's next await
        self._returns_file.flush()

    async def _make_call(self, call_id, key, is_put):
        key_bytes = history.encode_key(self._key_prefix, key)
        status, result, is_after_epoch = history.OK, 0, self._epoch.has_ended
        try:
            if is_put:
                value = history.encode_value(key, call_id, self._value_bytes)
                await self._client.put(key_bytes, value)
            else:
                value = await self._client.get(key_bytes)
                result = history.decode_value(key, value, self._value_bytes)
        except TimeoutError as error:
            status = history.WITHDRAWN if is_put and not error.may_commit else history.OPEN
        except RunError as error:
            if "create a new client" not in str(error) or not self._epoch.confirm_end():
                raise
            # Only a call from before the first such error has an unknown outcome.
            status = history.WITHDRAWN if is_after_epoch else history.OPEN
        self._returns_file.write(history.RETURN.pack(call_id, status, result, time.monotonic_ns()))


async def offer_load(recorder, task_group, seed, rate_per_s, read_fraction):
    generator = np.random.default_rng(seed)
    weights = np.cumsum(np.arange(1, SHARED_KEY_COUNT + 1) ** -ZIPF_EXPONENT)
    stop_event, loop = asyncio.Event(), asyncio.get_running_loop()
    loop.add_reader(sys.stdin, stop_event.set)
    previous_s = time.monotonic()
    while not stop_event.is_set():
        await asyncio.sleep(TICK_S)
        now_s = time.monotonic()
        due_count = generator.poisson(rate_per_s * (now_s - previous_s))
        previous_s = now_s
        draws = generator.random((3, min(due_count, MAX_OPEN_CALL_COUNT - len(recorder.tasks))))
        is_put = draws[0] >= read_fraction
        keys = weights.searchsorted(draws[1] * weights[-1]).astype(object)
        keys[is_put & (draws[2] < UNIQUE_KEY_FRACTION)] = None
        recorder.start_calls(task_group, zip(keys.tolist(), is_put.tolist(), strict=True))
    loop.remove_reader(sys.stdin)


async def read_all_keys(recorder, task_group, record_directory):
    keys = history.load_history(record_directory).filter("is_put")["key"].unique().to_list()
    while keys:
        free_count = MAX_OPEN_CALL_COUNT - len(recorder.tasks)
        recorder.start_calls(task_group, [(key, False) for key in keys[:free_count]])
        del keys[:free_count]
        await asyncio.sleep(TICK_S)


async def run_client(directory, record_directory, index, key_prefix, value_bytes, timeout_s, load):
    """With `load` = None, read every key that the record has a put for."""
    record_directory, epoch = Path(record_directory), EpochWatcher(directory)
    with (
        (record_directory / f"{index}.calls").open("xb") as calls_file,
        (record_directory / f"{index}.returns").open("xb") as returns_file,
    ):
        async with (
            gact.AsyncClient(directory, timeout_s=timeout_s) as client,
            asyncio.TaskGroup() as task_group,
        ):
            prefix = bytes.fromhex(key_prefix)
            recorder = RecordingClient(
                client, epoch, index, prefix, value_bytes, calls_file, returns_file
            )
            if load is None:
                await read_all_keys(recorder, task_group, record_directory)
            else:
                await offer_load(recorder, task_group, index, **load)


if __name__ == "__main__":
    gc.set_threshold(100_000)  # the default rescans tens of thousands of open calls
    asyncio.run(run_client(**json.loads(sys.argv[1])))
