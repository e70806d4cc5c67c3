"""Events: `cN` is a call of round N, `hN` a hint, `x` an invalid line and `.` an empty line.

`tN` is a hint that follows a timeout's call with no empty line between them.
"""

from types import SimpleNamespace

import pytest

from gact.advisors.answers import merge_parts
from gact.advisors.hosting.live.open_answers import OpenAnswers


def record_transcript(transcript):
    """Each event takes 1 us. Return the logged parts, and how many precede `close`."""
    parts = []
    answers = OpenAnswers(SimpleNamespace(max_line_count=4, node_count=4), parts.append)
    for now_us, event in enumerate(transcript.split()):
        round_number = int(event[1:]) if event[1:] else None
        if event[0] == "c":
            answers.open_answer(SimpleNamespace(time_us=now_us, round=round_number), now_us)
        elif event == ".":
            answers.end_answer(now_us)
        else:
            is_in_latest_answer = event[0] == "t" and not answers.is_earlier_answer_open()
            answers.add_line(event.encode(), round_number, is_in_latest_answer, now_us)
    early_count = len(parts)
    answers.close()
    return parts, early_count


CASES = {
    "slow": ("c1 c2 h1 . c3 h2 . h3 .", "h1|h2|h3"),
    "slow_with_invalid_lines": ("c1 c2 x h1 x . x c3 h2 . x .", "x h1 x|x h2|x"),
    "slow_with_empty_answers": ("c1 c2 . c3 . x .", "||x"),
    "slow_before_a_timeout": ("c1 c1 h1 . c2 h1 h1 . h2 .", "h1|h1 h1|h2"),
    "slow_across_timeouts": ("c1 c2 h1 . c2 t2 . c2 t2 . h2 .", "h1|t2|t2|h2"),
    "slow_across_first_round_timeouts": ("c1 c1 h1 . c1 t1 . h1 .", "h1|t1|h1"),
    "slow_with_an_empty_answer_before_a_timeout": ("c1 c2 h1 . c3 . c3 t3 . h3 .", "h1||t3|h3"),
    "timeout_after_a_skipped_first_answer": ("c1 c2 . c2 t2 . c3 . c3 t3 .", "||t2||t3"),
    "timeout_after_a_dropped_observation": ("c1 c2 c3 h1 . h3 . c3 t3 .", "h1||h3|t3"),
    "dropped_observations_before_a_timeout": pytest.param(
        "c1 c2 c3 c3 h3 .",
        "||h3|",
        marks=pytest.mark.xfail(
            strict=True, raises=AssertionError, reason="journal/bug-dropped-observations.md"
        ),
    ),
    "slow_and_stale": ("c1 c2 h0 . c3 h1 . h2 .", "h0|h1|h2"),
    "skipped_first_answer": ("c1 c2 x h2 . c3 x .", "|x h2|x"),
    "out_of_order": ("c1 c2 h2 . c3 h3 . h1 . c4 x .", "h1|h2|h3|x"),
    "stale": ("c1 h1 . c2 h1 . c3 h2 h9 .", "h1|h1|h2 h9"),
    "outside_an_answer": ("c1 . h1 c2 . h2", "h1|h2"),
    "unterminated": ("c1 x h1 x c2 c3 x h3 c3 h3", "x h1 x||x h3|h3"),
    "unterminated_and_slow": ("c1 h1 c2 h1 h2 c3 h2 h3", "h1 h1|h2 h2|h3"),
    "unterminated_and_stale": ("c1 h0 c2 h1 c3 h2", "h0|h1|h2"),
    "unterminated_and_later_stale": ("c1 h1 c2 h2 c3 h1 c4 h2 c5 h3", "h1|h2|h1|h2|h3"),
    "parts": ("c1 c2 h1 h1 h1 h1 h1 . x x x x x .", "h1 h1 h1 h1 h1|x x x x x"),
}


@pytest.mark.parametrize(("transcript", "expected"), CASES.values(), ids=CASES)
def test_each_line_is_logged_with_its_call(transcript, expected):
    answers = merge_parts(record_transcript(transcript)[0])
    assert b"|".join(b" ".join(answer.lines) for answer in answers).decode() == expected


@pytest.mark.parametrize(
    ("transcript", "expected"),
    [
        ("c1 . c2 h2 . h1 c3 h1 .", [[], [1], []]),
        ("c1 c2 h1 . h2 .", [[], []]),
        ("c1 h1 c2 h2 c3 h1", [[], [], []]),
        ("c1 . c2 h2 h2 h2 . h1 h1 h1", [[], [3, 4, 5]]),
    ],
    ids=["timer", "slow", "unterminated", "parts"],
)
def test_only_lines_after_the_end_of_all_answers_are_marked(transcript, expected):
    answers = merge_parts(record_transcript(transcript)[0])
    assert [answer.outside_indexes for answer in answers] == expected


def test_latency_excludes_the_wait_for_the_previous_answer():
    parts, _ = record_transcript("c1 c2 h1 h1 h1 . h2 .")
    assert [part.latency_us for part in parts] == [2, 1]


@pytest.mark.parametrize(
    "transcript", ["c1 " * 500, "c1 c2 " + "x " * 2000], ids=["calls", "lines"]
)
def test_unrecorded_output_is_bounded(transcript):
    parts, early_count = record_transcript(transcript)
    assert len(parts) >= 500 and len(parts) - early_count <= 64
