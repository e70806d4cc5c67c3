"""Live, a command's first answer that is still open when the second call starts."""

import asyncio
import json

import pytest

from gact.advisors.answers import merge_parts, read_answers
from tests.advisors.builders import create_command, create_spec, read_status, start_advisor_host
from tests.advisors.hosting.test_host import receive_flood

PAUSING_COMMAND = """
import json, sys, time
for index, line in enumerate(sys.stdin):
    hint = {"observed_round": json.loads(line)["round"]}
    %s
    time.sleep(%s)
    print(json.dumps(hint), end=%r, flush=True)
"""
EARLY_HINT = "print(json.dumps(hint | {'timeout_ms': 900}), flush=True)"


@pytest.mark.parametrize(
    "parameters",
    [
        (EARLY_HINT, "index == 0", "\n\n"),
        (EARLY_HINT, "index == 0", "\n"),
        ("pass", "1", "\n\n"),
    ],
    ids=["paused", "without_empty_lines", "always_slow"],
)
def test_each_hint_is_logged_with_its_own_call(tmp_path, request, parameters):
    spec = create_spec(tmp_path, **create_command(PAUSING_COMMAND % parameters))
    host = start_advisor_host(spec, tmp_path)
    request.addfinalizer(host.stop)
    asyncio.run(receive_flood(tmp_path, 4))
    host.stop()
    rounds = [
        (answer.round, json.loads(line)["observed_round"])
        for answer in merge_parts(read_answers(tmp_path))
        for line in answer.lines
    ]
    assert len(rounds) >= 4 and {first for first, second in rounds if second == 1} == {1}
    if parameters[-1] == "\n\n":  # without empty lines, any later call may overlap an answer
        assert all(first == second for first, second in rounds), rounds
    assert read_status(tmp_path)["state"] == "ok"
