# Launching and faulting a live cluster

## Problem

Up to 1,000 node processes, on one host or several, must start together, take real signals and disk
faults, be accounted for, and never outlive their runner.

## Decisions

These were made by reasoning; the alternatives were not built.

- **Our own fork server, not `multiprocessing`'s.** The standard one is a per-process singleton that
  re-imports the caller's main module in each child and reports no resource usage. Ours builds the
  public-key table once, and `wait4` gives the exact CPU time of killed nodes too.
- **Two ways to die.** The server kills its process group when its owner's connection closes, and
  an experiment's children also get a parent-death signal, in case the server itself is killed. A
  standing cluster's nodes do not, so that the server is no single point of failure.
- **Ports are held, not probed.** A bound socket that does not listen lets the node listen on the same
  port, and keeps a concurrent run from taking a crashed node's port.
- **A lost Ray host keeps its bundle.** Each bundle requires its host's `node:ADDRESS` resource, so Ray
  waits for the host with the disks instead of moving the nodes to another one. One thread per host keeps
  the fault schedule going meanwhile.

## Measurements

All on the shared 32-core VM.

- Start, with key generation and disk set-up: 1.1 s for 16 nodes and 2.5 s for 150. 1,000 nodes took
  26 s, pinned to 8 cores at a load average above 85.
- `examples/faults/campaign.toml`: all 30 experiments passed all eight promises, replay included, with
  100.0% of the commands acknowledged. In the rolling wipe and both restarts of all nodes, all 31 nodes
  recorded a rejoin. Other jobs drove the load average to 225, and the saturation rule marked liveness
  `inconclusive` in 21 experiments. Median latency was 0.9 to 3.1 s in the runs that it flagged, and 0.7
  to 1.4 s in the others.
- A 2 s outage of all nodes gave a commit gap of 7.4 to 7.9 s on an unsaturated host. Restarted nodes
  do not vote for two views, so both have to time out.
- 16 nodes on four Ray hosts emulated on loopback addresses, at 20,000 commands/s: one host was killed
  at 14.0 s and its agent was back at 25.4 s. Every command was acknowledged and the run replayed. This
  kills processes only: the page cache survives and connections are reset.

## What failed

- The first example for five crashes killed four nodes: the leader was one of the fixed nodes.
- SIGTERM aborted `gact run --ray`, because `ray.init` replaces the signal handler. It is now restored.
- With a host that never returned, safety was reported `unharmed` although four traces were missing.
  A missing trace now makes the verdict `inconclusive`.
- Ray 2.61's source shows that a head queries cloud metadata services even with usage statistics off,
  unless `~/ray_bootstrap_config.yaml` exists. Tests give it a home directory with that file.

## The rules at bfa1273

A host counts as saturated, which makes the affected dimensions of the verdict `inconclusive`, if for
five consecutive samples:
- its cores are at least 95% busy and nodes wait for a core at least 25% of the time; or
- nodes wait at least 75% of the time, as under a CPU quota; or
- less than 2% of its memory is available.

It also counts as saturated if, averaged over ten samples, nodes spend at least 75% of the time waiting
for a core or for real syncs. The delay of a `slow_disk` fault is not counted.

A cluster that catches up may use every core for a while. A period of waiting counts as such a catch-up, and not as
saturation, if all of these hold:
- it begins at most 30 s after a fault, a Byzantine window or a burst has started or ended, other than at time zero;
- it ends within 60 s, and before the run does; and
- while the nodes wait for CPU, they use at least 60% of the host's cores themselves, which outside load or a quota prevents.

- A member connects to a node when it first has a message for it. A full mesh of 1,000 nodes would
  be 500,000 connections; a node needs only those with recent leaders and relays. A node that expects to
  lead the next view connects to all nodes when it votes in the last round of the current one.
- A connection carries both directions. A node answers a session over the session's newest
  connection.
- If a connection fails, its queue is dropped and the next message opens a new one, at most ten times
  a second.
- A connection that is idle for 30 s is half-closed, which loses no frame in flight.
- Data that stays unacknowledged for 10 s ends the connection, so TCP's backoff does not make
  recovery depend on the length of an outage.

*Bulk replies* are the answers to payload and sync queries, and read results.

| Resource | Limit | Beyond it |
|---|---|---|
| Frame body | `cluster.max_block_bytes` + max(`cluster.max_block_bytes`, 8 MiB) + 1 MiB | The connection is closed |
| Send queue per peer | 8 MiB and one message | New bulk replies are dropped |
| The same, for other messages | 8 MiB and 2 largest bodies | New messages are dropped |
| Partly received bodies, all peers together | 4 largest bodies + f MiB | The connection with the largest one is closed |
| Unauthenticated connections | members + 64, for at most 15 s | The oldest is closed |
| Inbound connections per member | 1 | The older one is closed |
| Input while the node syncs its disk | one read per connection | TCP flow control stops the sender |

## The rules at a10a56b5

Node i listens on `live.base_port` + i, by default in a free range outside the ephemeral ports. That choice avoids the
ports of your standing clusters, which are registered in `$XDG_CACHE_HOME/gact/ports`. Each host needs about two open
files per node, and checks that, its ports, its memory and its disk before it starts. An experiment's processes are
forked from one server per host, which ends them if the runner dies. Their data goes below `live.data_directory`, with
Ray by default `/var/tmp`, and is deleted after the run. If the runner is killed, the server deletes it, or with Ray a
process that outlives the runner. After a power loss, the next run with that `live.data_directory` and Ray address does.
A campaign does not overlap runs whose ports could collide through `live.base_port`.

A live run is *void* if a disk of one of its hosts fills up, if a host is frozen, or if a process is stopped from
outside, by a signal, a debugger or a cgroup freezer. The limit is a quarter of the base timeout (at least 0.5 s, at
most 5 s). Repeated stops add up, less a tenth of the time between them; freezes of a whole host count from 0.1 s on. A
run is also void if its Ray host is silent for 3 s without being lost; silences from 0.5 s on add up in the same way. A
simulated run with a measured advisor latency is void on a frozen host.

A campaign retries a void run; `gact run` exits with 3, and the same command repeats that run. There are two exceptions,
in which the run is kept and its host counts as saturated:

- A check other than `progress` fails on complete evidence. A plug-in checker counts only until it first reads
  `latency_us`, `is_acknowledged` or an evaluation's time. One that forbids another effect of a stop, such as a view
  change, fails the run.
- An advised run fills a disk, a control that runs next does not, and the repeated advised run does again.

The cache directory keeps automatic ports away from those of stopped standing clusters, until their next `up` registers
them again.

To test a real power loss, cut the same hosts at the same times in both arms.
