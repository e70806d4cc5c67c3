import json
import random
import time
import timeit

import pytest

from gact.advisors.context import build_context
from gact.advisors.hosting.line_budget import LineBudget
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment
from gact.spec.node_sets import resolve_node_set

TERMS = [f"{low}%-{high}%" for low in range(101) for high in range(low, 101)]


def list_admitted_node_sets(node_sets, comma=","):
    """Return those of the first part of an answer to 150 nodes."""
    spec = build_experiment({"cluster": {"node_count": 150}})
    budget = LineBudget(build_context(spec, build_cluster_config(spec)))
    for count, text in enumerate(node_sets, 1):
        nodes = json.dumps(text).replace(",", comma)
        budget.charge_line(f'{{"observed_round":1,"nodes":{nodes}}}'.encode())
        if budget.is_exhausted:
            return node_sets[:count]
    return node_sets


@pytest.mark.parametrize("comma", [",", "\\u002c"])
@pytest.mark.parametrize(("term_count", "expected_count"), [(20, 120), (1000, 3)])
def test_each_term_of_a_node_set_counts_as_a_line(comma, term_count, expected_count):
    node_sets = [",".join(TERMS[:term_count])] * 200
    assert len(list_admitted_node_sets(node_sets, comma)) == expected_count


def test_node_sets_that_fill_every_mailbox_are_not_throttled():
    node_sets = [",".join(map(str, range(150)))] * 9
    assert list_admitted_node_sets(node_sets) == node_sets


def test_node_sets_of_one_part_take_a_tenth_of_a_round():
    node_sets = [",".join(random.Random(seed).sample(TERMS, 1900)) for seed in range(16)]
    node_sets = list_admitted_node_sets(node_sets)
    durations_s = timeit.repeat(
        lambda: [resolve_node_set(text, 150, 49) for text in node_sets],
        setup=resolve_node_set.cache_clear,
        timer=time.thread_time,
        number=1,
        repeat=20,
    )
    assert min(durations_s) < 0.04
