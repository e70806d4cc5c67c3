"""When all messages and fsyncs that a fault delayed have completed."""

import numpy as np

from gact.evidence.manifest import FaultRecord, Manifest


def list_completion_times_us(manifest: Manifest) -> list[int]:
    """Return that time for each of `manifest.faults`, or its end if it delays nothing."""
    times_us = np.array([get_end_us(manifest, fault) for fault in manifest.faults], np.int64)
    order = np.argsort(-times_us).tolist()
    for kind in ("latency", "slow_disk"):
        indices = [index for index in order if manifest.faults[index].kind == kind]
        times_us[indices] = _add_delays(manifest, [manifest.faults[index] for index in indices])
    return [int(time_us) for time_us in times_us]


def get_end_us(manifest: Manifest, fault: FaultRecord) -> int:
    return manifest.end_us if fault.end_us is None else fault.end_us


def _add_delays(manifest: Manifest, faults: list[FaultRecord]) -> list[int]:
    """`faults` are of one kind, the latest end first. The delays of overlapping faults add up.

    A disk has only its own node's faults, but a message has its sender's and its receiver's.
    """
    entries = [manifest.spec.faults[fault.index] for fault in faults]
    delays_us = np.array([round(1000 * (entry.delay_ms + entry.jitter_ms)) for entry in entries])
    entry_indices = np.array([fault.index for fault in faults])
    starts_us = np.array([fault.start_us for fault in faults])
    ends_us = np.array([get_end_us(manifest, fault) for fault in faults])
    node_masks = np.array([sum(1 << node for node in set(x.nodes)) for x in faults], object)
    times_us = []
    for index, fault in enumerate(faults):
        overlap_ends_us = np.minimum(ends_us, ends_us[index])
        others = np.flatnonzero(np.maximum(starts_us, fault.start_us) < overlap_ends_us)
        others = others[others != index]
        if fault.kind == "slow_disk":
            others = others[node_masks[others] & node_masks[[index]] != 0]
        # The other batches of an entry count once, with the latest end.
        others = others[np.sort(np.unique(entry_indices[others], return_index=True)[1])]
        selected = np.append(index, others)
        times_us.append(int((overlap_ends_us[selected] + delays_us[selected].cumsum()).max()))
    return times_us
