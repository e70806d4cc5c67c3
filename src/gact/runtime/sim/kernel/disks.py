"""Each node's log of disk operations. Python builds the files from it when the node restarts."""

from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import Arrays
from gact.runtime.sim.kernel.randomness import draw_fsync_us
from gact.runtime.sim.kernel.resources import reserve_server


def log_operation(arrays: Arrays, node: int, operation: int, kind: int, height: int) -> None:
    run, process, logs = arrays.run[0], arrays.processes[node], arrays.disk_logs
    row = process.disk_count
    logs[node, row, 0], logs[node, row, 1], logs[node, row, 2] = operation, kind, height
    process.disk_count = row + 1
    run.max_disk_count = max(run.max_disk_count, row + 1)


def draw_sync_us(arrays: Arrays, node: int, size_bytes: int) -> tuple[int, int]:
    """Return the latency and the transfer time of a sync on the node's own disk."""
    return draw_fsync_us(arrays, node), int(size_bytes / arrays.processes[node].disk_bytes_per_us)


def wait_for_sync(arrays: Arrays, node: int, size_bytes: int) -> None:
    process = arrays.processes[node]
    latency_us, transfer_us = draw_sync_us(arrays, node, size_bytes)
    process.clock_us += transfer_us
    process.has_synced = 1
    if arrays.run[0].host_count:
        start_us = reserve_server(arrays, node, layout.FSYNCS, latency_us)
        process.clock_us = max(
            process.clock_us, start_us, reserve_transfer(arrays, node, size_bytes)
        )
    process.clock_us += latency_us


def reserve_transfer(arrays: Arrays, node: int, size_bytes: int) -> int:
    """Return when the host's shared disk has written `size_bytes`."""
    duration_us = int(size_bytes / arrays.run[0].host_disk_bytes_per_us)
    return (
        duration_us
        and reserve_server(arrays, node, layout.DISK_TRANSFERS, duration_us) + duration_us
    )


def end_checkpoint(arrays: Arrays, node: int, operation: int) -> None:
    """Log the end of the write, and drop the operations that `SaveCheckpoint` makes obsolete."""
    process, logs, start = arrays.processes[node], arrays.disk_logs, 0
    while start < process.disk_count and logs[node, start, 0] != operation:
        start += 1
    if start == process.disk_count:
        return  # a later checkpoint has ended first
    height = logs[node, start, 2]
    # Before the checkpoint, higher proposals remain, and the last operation of each other kind.
    obsolete_kinds = 1 << layout.CHECKPOINT_BEGUN
    for row in range(start - 1, -1, -1):
        kind = logs[node, row, 1]
        if kind == layout.PROPOSAL_APPENDED:
            is_obsolete = logs[node, row, 2] <= height
        else:
            is_obsolete = obsolete_kinds >> kind & 1 == 1
            obsolete_kinds |= 1 << kind
        if is_obsolete:
            logs[node, row, 1] = layout.NONE
    count, process.disk_count, process.is_compacted = process.disk_count, 0, 1
    for row in range(count):
        if logs[node, row, 1] not in (layout.NONE, layout.CHECKPOINT_ENDED):
            log_operation(arrays, node, logs[node, row, 0], logs[node, row, 1], logs[node, row, 2])
    log_operation(arrays, node, operation, layout.CHECKPOINT_ENDED, height)
