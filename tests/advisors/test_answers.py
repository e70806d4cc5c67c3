import json
from contextlib import closing
from random import Random

import msgspec
import pytest
import zstandard
from blake3 import blake3

from gact.advisors.answers import ANSWERS_FILE, Answer, AnswerWriter, read_answers
from gact.errors import InputError
from tests.advisors.builders import GuardGroup


def test_every_bit_flip_and_truncation_is_reported_before_the_first_answer(tmp_path):
    GuardGroup(tmp_path, kind="good").run_and_close(10)
    assert len(list(read_answers(tmp_path))) == 10
    path = tmp_path / "advisor" / "answers.jsonl.zst"
    content = path.read_bytes()
    value = int.from_bytes(content)
    flipped = [(value ^ 1 << bit).to_bytes(len(content)) for bit in range(8 * len(content))]
    for damaged in (*flipped, *(content[:size] for size in range(len(content))), content + b"\0"):
        path.write_bytes(damaged)
        with pytest.raises(InputError, match="cannot read the recorded hints"):
            next(read_answers(tmp_path))


def test_version_1_still_opens(tmp_path):
    (tmp_path / "advisor").mkdir()
    with zstandard.open(tmp_path / "advisor" / "answers.jsonl.zst", "wb") as stream:
        stream.write(b'{"format_version":1}\n[400000,1,700,["e30="]]\n')
    assert list(read_answers(tmp_path)) == [Answer(400_000, 1, 700, [b"{}"])]


def write_json_log(run_directory, version, *records):
    (run_directory / "advisor").mkdir()
    frame = zstandard.compress(b"\n".join([b'{"format_version":%d}' % version, *records, b""]))
    trailer = b"\x50\x2a\x4d\x18\x20\0\0\0" + blake3(frame).digest()
    (run_directory / "advisor" / "answers.jsonl.zst").write_bytes(frame + trailer)


@pytest.mark.parametrize("version", [2, 3, 4])
def test_version_with_json_lines_keeps_its_count_of_lines(tmp_path, version):
    write_json_log(tmp_path, version, b'[400000,1,700,["YQ==",["e30=",2]],5]')
    assert list(read_answers(tmp_path)) == [Answer(400_000, 1, 700, [b"a", *[b"{}"] * 7])]


def test_line_between_answers_of_version_4_is_late_for_the_first_call_of_its_round(
    tmp_path, monkeypatch
):
    calls = [(0, 1), (10, 2), (20, 2), (30, 3), (40, 4)]
    rows = [{"time_us": time_us, "round": number} for time_us, number in calls]
    monkeypatch.setattr("gact.advisors.upgrades.read_observations", lambda directory: rows)
    lines = [*(b'{"observed_round":%d}' % number for number in (2, 4, 9)), b"malformed"]
    record = msgspec.json.encode([30, 3, 700, [*lines, lines[0]], 0, False, [0, 1, 2, 3]])
    write_json_log(tmp_path, 4, record)
    assert [answer.late_call_ids for answer in read_answers(tmp_path)] == [{0: 1}]


def test_repeated_lines_are_read_back_in_order(tmp_path):
    (tmp_path / "advisor").mkdir()
    answers = [Answer(count, 1, 2, [b"a"] * count + [b"b", b"a"], True) for count in range(40)]
    with closing(AnswerWriter(tmp_path)) as writer:
        for answer in answers:
            writer.append_answer(answer)
    assert list(read_answers(tmp_path)) == answers


def test_long_lines_are_restored_and_small_changes_take_little_space(tmp_path):
    random, answers = Random(1), []
    values = [random.randrange(10**6) for _ in range(1000)]
    for index in range(100):
        values = [value + random.randrange(2) for value in values]
        answers.append(Answer(index, index, 0, [json.dumps(values).encode()]))
    parts = b"0", b"007", b"9" * 40, b"-", b"1", b"\xff", b"1.50e3", b" "
    lines = [b"".join(random.choices(parts, k=300)) for _ in range(12)]
    answers.append(Answer(100, 100, 0, [*lines, lines[-1], b"x" * 2000, lines[0], b"1"]))
    (tmp_path / "advisor").mkdir()
    writer = AnswerWriter(tmp_path)
    for answer in answers:
        writer.append_answer(answer)
    writer.close()
    assert list(read_answers(tmp_path)) == answers
    assert (tmp_path / "advisor" / ANSWERS_FILE).stat().st_size < 40_000
