# Failures and answers that an advisor's host lost

**Found by** models that tested advisors, the core and the libraries.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Live advice ended for good with the state `ok`, after a model server was killed and its next `setup` failed. | The exception ended a task that nothing awaits. | Any exception of that task is a failure of the host, which voids a run. | `test_live_host_reports_a_model_that_does_not_start_again` |
| Every live run with `hung` was void. | The host stopped itself with SIGSTOP, which counts as an outside disturbance. | It blocks instead. | `test_scripted_hang_is_no_stopped_process` |
| A stuck command that logged to standard output never timed out. | Each 1,024 lines started a new stopwatch. | The waits for all parts of one answer add up. | `test_stray_lines_do_not_extend_the_response_timeout` |
| A hung live replica was replaced after 30 s, and its call then repeated twice. | It had the simulator's timeout. | It gets twice the live timeout, and the stale call is not repeated. | `test_live_replica_that_hangs_after_its_warm_up_is_replaced_sooner` |
| A live `BatchAdvisor`'s answer after the timeout had no row. | The run closed its connection. | The next call first reads that answer, whose hints are late. | `test_live_answer_after_the_timeout_is_late_and_leaves_the_state_unchanged` |
| A long hint for a region without nodes broke the replay. | Its compact node set was `""`, which is invalid. | It is `[]`. | `test_compact_form_of_an_empty_node_set_is_valid` |
| A subclass of `int` made a hint malformed. | msgspec passed it to a hook that returns `repr`. | Such a hint goes to `json`. | `test_subclass_is_encoded_as_its_base_type` |
| `CUDA_VISIBLE_DEVICES=-1` counted as a GPU. | Every entry counted. | The list ends at the first invalid entry, as CUDA's does. | `test_invalid_entry_hides_the_remaining_gpus` |

**What failed.** Replacing a live replica at the run's own 3 s leaves no late answer to trace. It also kills a model that compiles for longer in its
first call, again after each restart. So a replica has twice the time, and the earlier 30 s in its first four calls and in `create_state`.

**Cost.** A live batch that takes between 6 and 30 s now costs a restart of the model. An endless flood within one call ends as `unresponsive`.

**Still open.** The hints of a flood that is throttled when the run ends have no row. A trace that 0.4.0 recorded with an empty node set still does not
replay.
