"""A replica's side of a `gact.BatchAdvisor`. It runs in the sandbox, and needs only NumPy.

It reads a pickled batch size and list of requests. It writes a JSON line with its CPU time and the
sizes of each request's answer and state, and then those bytes. Only this side unpickles a state.
"""

from __future__ import annotations

import io
import json
import os
import pickle
import time
from typing import Any, BinaryIO

import numpy as np

from gact.advisors.api import Record
from gact.advisors.conversion import decode_context, decode_json, encode_answer, wrap_observation
from gact.advisors.hosting.startup.sitecustomize import seed_generators
from gact.advisors.hosting.worker_branches import reseed_objects
from gact.advisors.hosting.worker_timer import encode_time_line, read_thread_clocks_s

CREATE, ADVISE, RESEED = range(3)
Request = tuple[int, Any, bytes]  # one of the above; the context, observation or seed; the state
Reply = tuple[bytes, bytes]  # the answer's line, if any, and the new state


def serve_batches(advisor: Any, options: Record, source: BinaryIO, output: BinaryIO) -> None:
    for name in ("GACT_ADVISOR_CONTEXT", "GACT_ADVISOR_CONTEXT_FILE"):  # it is one run's
        os.environ.pop(name, None)
    while True:
        start_s = time.process_time()
        try:
            batch_size, requests = pickle.load(source)
        except EOFError:
            return
        start_clocks_s = read_thread_clocks_s()
        if requests[0][0] == ADVISE:
            replies = _advise_batch(advisor, requests, batch_size)
        else:
            replies = [(b"", _prepare_state(advisor, options, *item)) for item in requests]
        parts = [part for reply in replies for part in reply]
        header = {"cpu_s": time.process_time() - start_s, "sizes": list(map(len, parts))}
        time_line = encode_time_line(start_clocks_s)
        output.write(b"".join([time_line, json.dumps(header).encode(), b"\n", *parts]))
        output.flush()


def _advise_batch(advisor: Any, requests: list[Request], batch_size: int) -> list[Reply]:
    """Copies of the first call pad the batch, because its size changes floating-point sums."""
    padded = requests + requests[:1] * (batch_size - len(requests))
    observations = [_decode_observation(*payload) for _, payload, _ in padded]
    calls = [(item.call_id, item.round) for item in observations[: len(requests)]]
    result = advisor.advise_batch(observations, [pickle.loads(item[2]) for item in padded])
    if not (isinstance(result, tuple) and list(map(len, result)) == [len(padded)] * 2):
        raise TypeError(
            f"advise_batch() got {len(padded)} observations; expected it to return a tuple of so "
            "many answers and so many states"
        )
    return [
        (encode_answer(call_id, hints, round_number), pickle.dumps(state, 5))
        for (call_id, round_number), hints, state in zip(calls, *result)  # noqa: B905
    ]


def _decode_observation(line: bytes, columns: dict[str, Any]) -> Record:
    nodes = {}
    for name, (data, dtype, shape, values) in columns.items():
        nodes[name] = array = np.frombuffer(data, dtype).reshape(shape)
        if values is not None:  # `array` has their indexes
            nodes[name] = np.fromiter(values, object, len(values))[array]
    return wrap_observation({**decode_json(line), "nodes": nodes})


def _prepare_state(advisor: Any, options: Record, kind: int, payload: Any, data: bytes) -> bytes:
    if kind == CREATE:
        context = Record(decode_context(payload), options=options)
        seed_generators(context.seed)
        return pickle.dumps(advisor.create_state(context), 5)
    state, objects = pickle.loads(data), {}

    class ObjectCollector(pickle.Pickler):
        def persistent_id(self, item: object) -> None:
            objects[id(item)] = item

    ObjectCollector(io.BytesIO()).dump(state)
    reseed_objects(objects.values(), payload)
    return pickle.dumps(state, 5)
