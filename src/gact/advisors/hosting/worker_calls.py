"""Adapts a Python advisor to the command protocol. It needs only the standard library."""

from __future__ import annotations

import gc
import json
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

from gact.advisors.api import BatchAdvisor, Record
from gact.advisors.conversion import decode_context, decode_json, encode_answer, wrap_observation
from gact.advisors.hosting import worker_branches as branches
from gact.advisors.hosting.startup.sitecustomize import seed_generators
from gact.advisors.hosting.worker_timer import encode_time_line, read_thread_clocks_s

REPLICA_VARIABLE = "GACT_ADVISOR_REPLICA"


def serve_advisor(load_class: Callable[[], Any], source: BinaryIO, output: BinaryIO) -> None:
    context, descriptors = _read_context(), branches.list_descriptors()
    seed_generators(context.seed)
    advisor_class = load_class()
    if isinstance(advisor_class, type) and issubclass(advisor_class, BatchAdvisor):
        _serve_replica(advisor_class, context.options, source, output)
        return
    advisor = advisor_class()
    advisor.setup(context)
    _write_ready(output, advisor, can_branch=branches.can_fork(descriptors))
    _serve_calls(advisor, descriptors, source, output)


def _serve_calls(advisor: Any, descriptors: set[str], source: BinaryIO, output: BinaryIO) -> None:
    for line in source:
        if line.startswith(branches.PROBE_LINE):
            branches.write_line(output, branches.PROBE_REPLIES[branches.can_fork(descriptors)])
        elif line.startswith(branches.START_PREFIX):
            serve = partial(_serve_calls, advisor, descriptors, source, output)
            branches.run_branch(int(line.split()[1]), serve, source, output)
        elif line.startswith(b"{"):
            start_clocks_s, answer = read_thread_clocks_s(), _answer_call(advisor, line)
            branches.write_line(output, encode_time_line(start_clocks_s) + answer)


def _serve_replica(advisor_class: Any, options: Record, source: BinaryIO, output: BinaryIO) -> None:
    if REPLICA_VARIABLE not in os.environ:  # it has one run's seed, so the host starts a replica
        _write_ready(output, None, is_batched=True)
        return
    from gact.advisors.hosting.batching.worker import serve_batches

    advisor = advisor_class()
    advisor.setup(options)
    gc.freeze()  # the model's objects stay, so collections need not scan them
    _write_ready(output, advisor, is_batched=True)
    serve_batches(advisor, options, source, output)


def _read_context() -> Record:
    return decode_context(
        os.environ.get("GACT_ADVISOR_CONTEXT")
        or Path(os.environ["GACT_ADVISOR_CONTEXT_FILE"]).read_text("utf-8")
    )


def _write_ready(output: BinaryIO, advisor: object, **abilities: bool) -> None:
    version = getattr(advisor, "version", None)
    version = version if isinstance(version, (str, int, float)) else None
    output.write(json.dumps({"ready": True, "version": version, **abilities}).encode() + b"\n")
    output.flush()


def _answer_call(advisor: Any, line: bytes) -> bytes:
    # The new lists would trigger collections before the previous observation's are freed.
    was_collector_enabled = gc.isenabled()
    gc.disable()
    observation = wrap_observation(decode_json(line))
    if was_collector_enabled:
        gc.enable()
    call_id, round_number = observation.call_id, observation.round
    return encode_answer(call_id, advisor.advise(observation), round_number)
