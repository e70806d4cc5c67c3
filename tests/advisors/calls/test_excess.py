import tracemalloc

import numpy as np

from gact.advisors.calls.excess import ExcessLines
from gact.evidence.packed_lines import unpack_lines


def test_lines_with_alternating_nodes_need_little_memory_and_keep_their_order():
    node_count, lines = 1000, [b'{"batch_limit": %d}' % index for index in range(16_000)]
    excess = ExcessLines(node_count)
    tracemalloc.start()
    try:
        for index, line in enumerate(lines):
            nodes = np.arange(index % 2, node_count)
            excess.add_line(line, nodes, np.ones_like(nodes))
        records = list(excess.take_records())
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 16 << 20
    assert [nodes.tolist() for _, _, nodes in records] == [[0], list(range(1, node_count))]
    for (record, line_count, _), expected in zip(records, (lines[::2], lines), strict=True):
        assert line_count >= 1000
        assert unpack_lines(record.split(b"\n", 2)[2]) == expected[:line_count]
    assert list(excess.take_records()) == []
