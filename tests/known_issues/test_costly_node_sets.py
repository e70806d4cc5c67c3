import random
import time

import pytest

from gact.spec.node_sets import resolve_node_set


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-costly-node-sets.md")
def test_node_sets_of_one_answer_take_a_tenth_of_a_round():
    terms = [f"{low}%-{high}%" for low in range(101) for high in range(low, 101)]
    node_sets = [",".join(random.Random(seed).sample(terms, 1900)) for seed in range(16)]
    start_s = time.thread_time()
    for text in node_sets:
        resolve_node_set(text, 150, 49)
    assert time.thread_time() - start_s < 0.04
