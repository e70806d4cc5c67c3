import pytest

from gact.verdict.plans import do_undelayed_trials_lose
from gact.verdict.results import PairValues
from tests.verdict.test_confirmation import EQUAL, GAIN, GAP, LOSS


@pytest.mark.parametrize(
    ("undelayed", "delayed", "expected"),
    [
        ([], [], True),
        ([LOSS, LOSS, EQUAL], [EQUAL] * 12, True),
        ([LOSS, EQUAL, EQUAL], [EQUAL] * 12, False),
        ([LOSS] * 3, [GAIN] * 4 + [EQUAL] * 8, True),
        ([LOSS] * 3, [GAIN] * 5 + [EQUAL] * 7, False),
        ([(6500, 2900)] * 3, [GAIN] * 12, False),
        ([(9000, 2900)] * 3, [GAIN] * 12, True),
    ],
)
def test_loss_of_a_run_needs_pairs_if_it_recurs_undelayed_and_is_uncommon(
    undelayed, delayed, expected
):
    trials = [PairValues(0, *LOSS)]
    trials += (PairValues(0, *x, index, is_undelayed=True) for index, x in enumerate(undelayed))
    trials += (PairValues(0, *x, index) for index, x in enumerate(delayed))
    assert do_undelayed_trials_lose(trials, GAP) == expected
