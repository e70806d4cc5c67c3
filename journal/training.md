# Training on the testbed

## The problem

To train a model, a user had to log their own data and invent a reward, because an observation had neither the offered
load nor the clients' latency.

## The clients' status

The meter reads the schedules that the load generator draws, and does a few list operations per acknowledgement. It costs
0.13 ms of a step's 8.4 ms at 150 nodes. Counting commands when they are signed would have hidden those that wait behind a full
window, which is when latency matters. Live, the load process overwrites a small checksummed file, so it never waits for the advisor.

Both runtimes log each observation without its per-node lists: 0.6 MB for 30 minutes at 1,000 nodes, beside a trace of 12 MB.
Exporting that run takes 4 s. Simulating it again to recover the observations would take 206 s and the same version, and is
impossible for a live run.

## The reward and the example

Each row is one training run of PPO, with 45,000 advisor calls and seed 1. Latencies are means over 20 unseen seeds.

| Policy | Mean latency | 95% interval of the difference from the baseline |
|---|---|---|
| The baseline | 1,180 ms | |
| Untrained | 1,177 ms | |
| Reward: acknowledged commands minus waiting | 1,018 ms | -230 to -94 ms |
| Reward: costs only | 951 ms | -300 to -157 ms |
| Costs only, with state-dependent exploration and normalized rewards | Stopped halfway, at a training return of -65 against -64 | |
| Costs only, with each action held for 9 calls in training | 963 ms | -267 to -166 ms |
| The constant action of the shortest timeout with advised leaders | 947 ms | |

The first reward was a mistake: its training return fell from 58.1 to 55.8. The likely cause is that a step lasts until the
next call, so a positive reward per command pays a discounting learner for long steps. Subtracting the offered commands leaves
the ranking of policies by return unchanged, and removes that incentive.

Holding actions was expected to learn faster, because a nomination pays off a view later. One run each shows no difference.
The example keeps it because it needs a ninth of the network's evaluations: 192 s against 212 s. The learned policy is close to
the constant one, so this scenario shows the workflow, and not that learning beats a heuristic.

## Speed

The target was 200 steps per second at 150 nodes and 20,000 commands/s. On a machine whose cores were shared, a step took 8.4 ms:
4.2 ms in node steps, 2.2 ms in the clients, 1.0 ms in the rest of the simulator, and 1.0 ms in the environment, with its JSON
observation and garbage collection. An episode already records no trace. Skipping the clients' proof checks would gain 0.15 ms,
and lazy per-node lists at most 0.7 ms. Neither reaches the target, and both make an episode differ from a run, so neither was built.

## After the simulator's redesign

The same benchmark gave 125 to 215 steps per second, mostly under 200, on a machine with about twice as many runnable processes as cores; on one core it went from 214 to 141 within a single command.
The simulator is 80% of a step, the observation's encoding and decoding 9%, and resets 4%.

The example, with two workers that together got about one core, took 10.7 minutes of wall time. Its policy had 888 ms against the baseline's 1,174 ms (-347 to -225 ms),
and live 1,101 ms against 1,341 ms.

## The rules at a10a56b5

A command counts once its request is due, at the end of its `load.run_interval_ms`, and an unsent one waits until it
expires.

In an export, `hints` has the lines in order, with consecutive equal ones once. `hint_timeout_ms` and its like are the
fields of the last valid line, or of its last node if it has arrays.
