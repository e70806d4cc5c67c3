"""Replays a live run in new processes, each of which re-executes a group of nodes."""

from collections.abc import Callable
from concurrent.futures import wait
from contextlib import closing
from functools import partial
from itertools import chain
from pathlib import Path
from tempfile import TemporaryDirectory

from gact.runtime.replay.execution import replay_nodes
from gact.runtime.replay.index import list_shared_records, write_index
from gact.runtime.workers.child import send_progress
from gact.runtime.workers.pool import RETRY_COUNT, WorkerPool
from gact.system import count_available_cores

# Each worker repeats the work that its nodes share, which costs about as much as this many nodes.
_MIN_GROUP_NODE_COUNT = 8
_PROGRESS_INTERVAL_S = 0.5


def replay_live(
    run_directory: Path, node_count: int, report_progress: Callable[[float], None] | None
) -> tuple[int, str | None]:
    """Return the number of re-executed events, and the first difference from the recording."""
    core_count = count_available_cores()
    group_count = max(1, min(core_count, node_count // _MIN_GROUP_NODE_COUNT))
    with (
        TemporaryDirectory(prefix="gact-replay-") as scratch_directory,
        closing(WorkerPool(group_count, reuses_workers=True)) as pool,
    ):
        index_path = Path(scratch_directory) / "index.sqlite"
        records = pool.map_items(partial(list_shared_records, run_directory), range(node_count))
        write_index(index_path, chain.from_iterable(records))
        tasks = [
            pool.submit_task(
                partial(replay_nodes, run_directory, index_path, nodes, send_progress),
                retry_count=RETRY_COUNT,
            )
            for nodes in (range(first, node_count, group_count) for first in range(group_count))
        ]
        while wait([task.future for task in tasks], _PROGRESS_INTERVAL_S).not_done:
            if report_progress is not None:
                report_progress(min(task.fraction for task in tasks))
        results = [task.future.result() for task in tasks]
    differences = [result.message_difference for result in results]
    messages = chain(
        (message for _, message in sorted(filter(None, differences))),
        filter(None, (result.trace_difference for result in results)),
    )
    return sum(result.event_count for result in results), next(messages, None)
