# What gact's agents must not inherit from Ray

| Problem | Choice | Rejected |
|---|---|---|
| Ray puts the runner's working directory first on each worker's `sys.path`. | A `JobConfig` that clears those paths. It overrides a private method, so a test has a `statistics.py` there. | Changing the directory during `ray.init` affects other threads, and keeps the script's directory. |
| Workers start at nice 15, and the nodes inherited that. | `RAY_worker_niceness = 0` for a live run's agents, as Ray's own job manager sets it. | Without a privilege, a process cannot lower its nice value later. Simulations keep 15, which protects Ray's heartbeats. |
| Agents request no CPU, so an autoscaler saw no demand. | One placement group of one CPU per run that could start. | `request_resources` persists after a killed runner, and its hosts would keep running. Tasks that hold a CPU each start an interpreter. |
| Values of `advisor.environment` crossed the network and the object store in clear. | A sealed box for a key that each agent generates. | A key derived from the token is no better, because the token is sent in clear too. |
| An agent that Ray killed for memory raises no `RayActorError`. A replacement that died in its constructor counted as returned. | Any `RayError` but a task's own exception is a loss. Replacements start every 2 s until one answers. | A list of error types: Ray has about 40. |

The demand was checked in Ray's cluster status, and not with a real autoscaler. Sealing does not authenticate the agent's
key, and whoever captures the token can run code on a host, so the network must still be private.

When the nodes that lost their records are a quorum, `durability` cannot know which blocks they committed. Commands above
the recorded log then make it `not_checked`. With fewer such nodes, or within the log, a missing command still fails it.
