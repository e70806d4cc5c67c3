# The command protocol names each call

## The problem

Up to 0.3.0 a command wrote one hint per line, and optionally an empty line. A hint named only its round, and a round has
several calls if it times out. The host inferred the answered call from the position of the line and from the states of the
command's threads in `/proc`. Seven journal entries describe its repairs, and five known issues remained. The worst: a command
that answered call k on reading call k + 1 had a hint applied that was 2 s old, and `envelope` passed. Its output equalled a
punctual command's, so no inference could fix it.

## Options

| Option | Result |
|---|---|
| More inference | Impossible for the case above. |
| An optional `call_id` | Keeps all of the inference, and its wrong answers, for programs that omit it. |
| A required ready line and `call_id` | Chosen. It breaks every command advisor, by an edit of three lines. |

## Consequences

- Output is read only while a call is open. A line therefore belongs to the call of the next answer in the stream, whenever it
  was written, and a simulation no longer depends on wall time.
- With that rule, the live host needs no reader of its own. A thread runs the simulator's `BlockingCaller`, and one coroutine
  serves built-in and external advisors. The live callers shrank from 505 lines to 78, and `activity.py` is gone.
- A late answer's hints get a `call_age_ms` above the deadline. The guard already rejects those, so neither it nor its checkers
  changed. The log of answers has the earlier call's id, for the export.
- A stray line gets a prefix. Otherwise an old-style hint would be valid.
- An answer is one JSON value, so one bad hint could void it and leave the call open. Python's `json` writes `NaN`, which a
  learned model does produce. The Python worker turns such a hint into a string. msgspec, its fast encoder, writes `NaN` as
  `null`, which the guard would accept as an omitted value, so output with `null` is encoded again.

## Recognizing the old protocol

A silent process may be loading a model or waiting for input. Sending an observation before the ready line would tell at once,
but a program that reads from a thread would then be called before its model is loaded. So gact waits for `setup_timeout_s`, then
writes one byte, and reports the edit if the byte is read. A hint before the ready line ends the wait at once.

## The rules at a10a56b5

An advisor that does not start within `setup_timeout_s` causes exit status 3, or 2 if it is a command that omits its
ready line. If it dies later, or exceeds `response_timeout_s` (30 s in the simulator, 3 s live), the nodes fall back,
and a dimension without harm is `inconclusive`. Live, the calls continue after a timeout, and a standing cluster clears
the failure at the next answer.
