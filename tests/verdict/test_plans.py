import pytest

from gact.verdict.confirmation import DifferenceTest
from gact.verdict.plans import is_undelayed_loss_chance
from gact.verdict.results import PairValues
from tests.verdict.test_confirmation import EQUAL, GAIN, GAP, LOSS


@pytest.mark.parametrize(
    ("undelayed", "delayed", "expected"),
    [
        ([EQUAL] * 4, [GAIN] + [EQUAL] * 11, True),
        ([LOSS, LOSS, GAIN, EQUAL], [GAIN] + [EQUAL] * 11, True),
        ([EQUAL] * 3, [GAIN] + [EQUAL] * 11, False),
        ([EQUAL] * 4, [EQUAL] * 12, False),
        ([LOSS, EQUAL, EQUAL, EQUAL], [GAIN] + [EQUAL] * 11, False),
        ([LOSS] * 3 + [GAIN], [GAIN] * 12, False),
    ],
)
def test_loss_of_a_run_is_chance_if_a_control_has_it_and_undelayed_forks_do_not_repeat_it(
    undelayed, delayed, expected
):
    trials = [PairValues(0, *LOSS)]
    trials += (PairValues(0, *x, index, is_undelayed=True) for index, x in enumerate(undelayed))
    trials += (PairValues(0, *x, index) for index, x in enumerate(delayed))
    assert is_undelayed_loss_chance(trials, DifferenceTest(GAP, trials[0], 1, False)) == expected
