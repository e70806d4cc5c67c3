# Commands truncated their output, or lost their exit status

**Found by** a model's independent tests of the clients and of campaigns.

**Symptoms.** With `PYTHONUNBUFFERED=1`, `gact client get` printed 65,536 of 200,000 bytes and exited with 0. With its
log on a full disk, a command exited with the status of a failed promise.

**Cause.** Unbuffered output is a raw file, whose `write` may be partial. Printing an error message could itself raise.

**Fix.** `cli/main.py` puts a line-buffered writer over a raw standard output, and no failed write changes an error's
status.

**Tests.** `tests/cli/test_output_streams.py`.

**Cost.** Unbuffered output appears by the line.
