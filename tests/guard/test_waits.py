"""The charge for the wait of commands. A view has 400 commands per session, and lasts 1,600 ms."""

import pytest
from msgspec.structs import replace

from gact.state.commands import SessionHead
from gact.state.heads import pack_heads, summarize_payload
from gact.state.requests import describe_requests
from tests.guard.builders import GuardDriver
from tests.support.tables import build_request

PROMPT = ((100, 100),)
ONE_ROUND = ((100, 100), (100, 100))
CARRIED_US = 1_600_000
MARGIN_US = 15_625


def count_waits(round_number, session_count, requests):
    """Each of `requests` is a session, a stamp and a command count."""
    table = describe_requests(
        [
            replace(build_request(session, 1, [(b"k", None)] * count), stamp=stamp)
            for session, stamp, count in requests
        ]
    )
    return summarize_payload(
        table, pack_heads([SessionHead()] * session_count), round_number
    ).wait_counts


class ChainDriver(GuardDriver):
    """Has no refill, and starts with a view of baseline leaders."""

    def __init__(self, counts=PROMPT, session_count=2):
        super().__init__(budget_percent=0, session_count=session_count)
        self.block_round = 0
        self.commit_views(counts, 3, is_advised=False)

    def commit_block(self, counts, is_advised, **fields):
        self.block_round += 1
        fields |= {"block_round": self.block_round, "is_block_advised": is_advised}
        self.evaluate(block_wait_counts=counts, **fields)

    def commit_views(self, counts, view_count=1, is_advised=True, **fields):
        for _ in range(4 * view_count):
            self.commit_block(counts, is_advised, **fields)

    def get_lost_us(self):
        return 2_000_000 - self.guard.get_balances_us().leader


@pytest.mark.parametrize(
    ("stamp", "expected"),
    [
        (0, ()),
        (2**40, ((0, 5),)),
        (16 * 10, ((0, 5),)),
        (16 * 9, ((0, 5),)),
        (16 * 9 - 1, ((0, 5),) * 2),
        (16 * 7 - 1, ((0, 5),) * 4),
        (1, ((0, 5),) * 10),
    ],
)
def test_wait_is_the_rounds_between_the_stamp_and_the_block(stamp, expected):
    assert count_waits(10, 2, [(1, stamp, 5)]) == expected


def test_wait_is_at_most_fifteen_rounds():
    assert count_waits(100, 2, [(1, 1, 5)]) == ((0, 5),) * 16


def test_sessions_share_sixteen_groups():
    requests = [(1, 144, 5), (17, 128, 2), (255, 144, 1)]
    assert count_waits(10, 256, requests) == ((0, 7, *[0] * 13, 1), (0, 2, *[0] * 14))


@pytest.mark.parametrize("row_count", [2, 3])
def test_each_round_of_wait_costs_one_round_interval_per_view(row_count):
    driver = ChainDriver()
    driver.commit_views(PROMPT)
    driver.commit_views(PROMPT * row_count, 10)
    expected_us = 10 * ((row_count - 1) * 400_000 - MARGIN_US) - CARRIED_US
    assert driver.get_lost_us() == pytest.approx(expected_us, abs=10 * 400_000 // 256)


def test_wait_that_baseline_leaders_cause_too_is_not_charged():
    driver = ChainDriver(ONE_ROUND)
    for _ in range(50):
        driver.commit_views(ONE_ROUND, 3)
        driver.commit_views(ONE_ROUND, is_advised=False)
    assert driver.get_lost_us() == 0


def test_wait_belongs_to_the_advised_rounds_although_a_baseline_leader_commits():
    driver = ChainDriver()
    for _ in range(10):
        for counts in (PROMPT, (), (), ()):
            driver.commit_block(counts, True)
        for counts in (((400, 400), (300, 300), (200, 200), (100, 100)), *[PROMPT] * 3):
            driver.commit_block(counts, False)
    assert driver.get_lost_us() == pytest.approx(10 * 600_000 - CARRIED_US, rel=0.02)


@pytest.mark.parametrize(
    ("baseline_counts", "advised_counts"),
    [
        (((100, 100), (0, 100), (0, 100), (0, 100)), ((100, 100), (100, 0))),
        (((100, 100), (0, 100), (0, 100), (0, 100)), ((100, 0), (100, 0))),
    ],
    ids=["future-stamps", "no-stamps"],
)
def test_false_stamps_do_not_cancel_the_wait_of_another_session(baseline_counts, advised_counts):
    driver = ChainDriver(baseline_counts)
    driver.commit_views(PROMPT)
    driver.commit_views(advised_counts, 20)
    assert driver.get_lost_us() >= 19 * (400_000 - MARGIN_US) // 2 - CARRIED_US // 2


def test_session_whose_stamps_are_always_stale_is_not_charged():
    stale = ((100, 100), *[(0, 100)] * 3)
    driver = ChainDriver(stale)
    for _ in range(50):
        driver.commit_views(stale, 3)
        driver.commit_views(stale, is_advised=False)
    assert driver.get_lost_us() == 0


def test_session_whose_stamps_are_always_fifteen_rounds_old_is_not_charged():
    stale = ((100, 100), *[(0, 100)] * 15)
    driver = ChainDriver(stale)
    driver.commit_views(stale, 100, is_advised=False)
    for _ in range(50):
        driver.commit_views(stale, 3)
        driver.commit_views(stale, is_advised=False)
    assert driver.get_lost_us() == 0


@pytest.mark.parametrize("failed_round_count", [0, 4])
def test_each_round_of_a_long_wait_is_charged_also_before_a_failed_view(failed_round_count):
    """Advised leaders hold 100 commands per session for eight rounds."""
    driver = ChainDriver()
    driver.commit_views(PROMPT, 300, is_advised=False)
    for _ in range(10):
        driver.commit_views(PROMPT, 2)
        driver.block_round += failed_round_count
        driver.commit_block(((200, 200), *PROMPT * (8 + failed_round_count)), False)
        for _ in range(3):
            driver.commit_block(PROMPT, False)
    expected_us = 10 * (800_000 - 2 * MARGIN_US) - CARRIED_US
    assert driver.get_lost_us() == pytest.approx(expected_us, rel=0.05)


def test_wait_in_a_burst_weighs_by_its_commands():
    def measure_loss_us(factor):
        driver = ChainDriver()
        driver.commit_views(PROMPT, 300)
        driver.commit_views(((100 * factor,) * 2,) * 4)
        return driver.get_lost_us()

    assert measure_loss_us(1) == 0
    assert measure_loss_us(4) == pytest.approx(4 * 1_200_000 - CARRIED_US, rel=0.05)
    assert measure_loss_us(100) == pytest.approx(8 * 1_200_000 - CARRIED_US, rel=0.02)


def test_rounds_without_a_quorum_are_neither_charged_nor_sampled():
    driver, backlog = ChainDriver(), ((5000, 5000),) * 4
    driver.commit_views(PROMPT)
    driver.block_round += 4
    for counts in (backlog, backlog, backlog, PROMPT):
        driver.commit_block(counts, False)
    assert driver.get_lost_us() == 0
    driver.commit_views(PROMPT)
    driver.commit_views(((1000, 1000),) * 2, 10)
    assert driver.get_lost_us() > 2_000_000


@pytest.mark.parametrize(
    ("fields", "is_charged"),
    [
        ({"block_bytes": 1 << 20}, False),
        ({"block_bytes": (1 << 20) - 1}, True),
        ({"block_command_count": 49_001}, False),
        ({"block_command_count": 49_000}, True),
    ],
)
def test_full_block_excuses_its_round_only_near_a_limit(fields, is_charged):
    driver = ChainDriver()
    driver.commit_views(ONE_ROUND, 10, is_block_full=True, **fields)
    assert (driver.get_lost_us() > 0) == is_charged


def test_full_baseline_blocks_do_not_raise_the_mean_wait():
    def measure_loss_us(**fields):
        driver = ChainDriver()
        driver.commit_views(ONE_ROUND, 30, is_advised=False, **fields)
        driver.commit_views(ONE_ROUND, 10)
        return driver.get_lost_us()

    assert measure_loss_us() == 0 < measure_loss_us(is_block_full=True)


def test_wait_is_charged_at_the_length_of_the_baseline_rounds():
    def measure_loss_us(round_ms):
        driver = ChainDriver()
        for _ in range(1000):
            driver.evaluate("qc", round_ms, committed_height=12)
        driver.commit_views(ONE_ROUND, 10, elapsed_ms=round_ms)
        return driver.get_lost_us()

    assert measure_loss_us(800) == pytest.approx(2 * measure_loss_us(400), rel=0.001)


def test_full_advised_blocks_do_not_raise_the_mean_wait():
    driver = ChainDriver()
    driver.commit_views(ONE_ROUND, 30, is_block_full=True, block_bytes=1 << 20)
    driver.commit_views(ONE_ROUND, 10)
    assert driver.get_lost_us() > 2_000_000


def test_wait_under_an_advised_leader_counts_although_an_earlier_round_is_excluded():
    driver = ChainDriver()
    for _ in range(20):
        driver.commit_block(PROMPT, False, is_block_full=True)
        for counts in (PROMPT, ONE_ROUND, ONE_ROUND):
            driver.commit_block(counts, True)
    assert driver.get_lost_us() == pytest.approx(20 * (200_000 - 11_719) - CARRIED_US, rel=0.01)


def test_mean_wait_forgets_old_baseline_views():
    driver = ChainDriver(ONE_ROUND)
    driver.commit_views(ONE_ROUND, 200, is_advised=False)
    driver.commit_views(PROMPT, 32, is_advised=False)
    driver.commit_views(PROMPT)
    driver.commit_views(ONE_ROUND, 20)
    added_us = 400_000 * (1 - (31 / 32) ** 32) - MARGIN_US
    assert driver.get_lost_us() == pytest.approx(20 * added_us - CARRIED_US, rel=0.01)


@pytest.mark.parametrize(("wait_count", "is_charged"), [(8, False), (9, True)])
def test_eight_waits_are_carried_under_any_load(wait_count, is_charged):
    driver = ChainDriver(())
    driver.commit_views(())
    for _ in range(wait_count):
        for counts in (((1, 0), (1, 0)), (), (), ()):
            driver.commit_block(counts, True)
    assert (driver.get_lost_us() > 0) == is_charged


@pytest.mark.parametrize(
    ("advised_ms", "excess_round_count"), [(400, 0), (640, 0.586), (800, 0.961), (810, 0.961)]
)
def test_faster_rounds_may_leave_a_command_out_more_often(advised_ms, excess_round_count):
    """A baseline round takes 800 ms, so a command that does not wait takes 1,200 ms."""
    driver, losses_us = ChainDriver(), []
    for _ in range(100):
        driver.commit_views(PROMPT, 2, is_advised=False, elapsed_ms=800)
        driver.commit_block(PROMPT, True, elapsed_ms=800, is_leader_advised=True)
        for index in range(7):
            fields = {"elapsed_ms": advised_ms, "is_leader_advised": index < 6}
            driver.commit_block(ONE_ROUND, True, **fields)
        losses_us.append(driver.get_lost_us())
    # Seven blocks of the eight wait, and each is a quarter of a view.
    expected_us = max(excess_round_count * 8 - 1, 0) / 4 * 800_000
    assert (losses_us[-1] - losses_us[-11]) / 10 == pytest.approx(expected_us, rel=0.03)


def test_single_commands_and_single_waits_count():
    def measure_loss_us(counts):
        driver = ChainDriver(((1, 0), (1, 0)))
        for _ in range(200):
            driver.commit_views((), is_advised=False)
            for block_counts in ((), (), counts, ()):
                driver.commit_block(block_counts, True)
            driver.commit_block(((1, 0),) * 3, False, is_block_full=True)
            for _ in range(3):
                driver.commit_block((), False)
        return driver.get_lost_us()

    assert measure_loss_us(((1, 0),)) < measure_loss_us(()) / 2
