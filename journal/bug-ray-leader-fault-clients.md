# On Ray, a fault on the leader did not affect the clients' messages

Found by a model's independent test of operations.

- **Symptom.** With 500 ms of `latency`, a node proposed 3,790 commands if selected as `"leader"`, and 1,512 if selected by id.
- **Cause.** Only the agents published the selected node, each in its own directory. The load process reads the runner's.
- **Fix.** The runner publishes it too, with the same function.
- **Test.** `test_load_process_learns_the_selected_leader`.
- **Cost.** One small synced file for each such fault; not timed.
