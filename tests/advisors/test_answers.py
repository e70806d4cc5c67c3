import json
from contextlib import closing
from random import Random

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


@pytest.mark.parametrize("version", [2, 3, 4])
def test_version_with_json_lines_still_opens(tmp_path, version):
    (tmp_path / "advisor").mkdir()
    header = b'{"format_version":%d}\n' % version
    frame = zstandard.compress(header + b'[400000,1,700,["e30=","e30="],5]\n')
    trailer = b"\x50\x2a\x4d\x18\x20\0\0\0" + blake3(frame).digest()
    (tmp_path / "advisor" / "answers.jsonl.zst").write_bytes(frame + trailer)
    assert list(read_answers(tmp_path)) == [Answer(400_000, 1, 700, [b"{}", b"{}"], 5)]


def test_repeated_lines_are_read_back_in_order(tmp_path):
    (tmp_path / "advisor").mkdir()
    answers = [Answer(count, 1, 2, [b"a"] * count + [b"b", b"a"], 3) for count in range(40)]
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
