# Tests that could fail now and then

Found by a model's reading of the tests. None was seen to fail.

**Cause.** Three tests listed a worker or a compiler and then signalled it, although it could have exited in between.

**Fix.** Two repeat the poll until a signal is delivered. The third takes the worker's pid from the fork server. Their
assertions are unchanged.

**Left as they are.** The live cases of `tests/verdict/test_pairs.py` and `tests/advisors/test_hint_counts.py`, and
`test_each_fault_kind_is_injected`, passed three times out of three with three at once on two cores of a busy machine.
`tests/audit/test_live.py` passed once on those cores. They depend on a host that is not suspended for seconds, and
their limits are the promises' own, so none was loosened.

**Also.** A new file beside an advisor cannot change the replay sample, whose key omits the advisor's files.

**Cost.** None: only tests changed.
