# The stamp and the size of a request

## Stamp

The guard needs the time for which a block's commands waited, as one value for all nodes
(`cost-budgets.md`). Clocks of clients and nodes need not agree, so a request states the round.

| Option | Outcome |
|---|---|
| The last certified round that the client saw | A leader that holds every command causes no acknowledgement, so the stamps stand still while the commands are spread over the whole hold. Rejected without a run. |
| That round plus the client's own time since, in whole rounds | A bound of 1.1 times the latency is a sixth of a round. Rejected without a run. |
| The same in sixteenths of a round | Built. The round's duration is the median of the last seven, and at least the round interval. In an outage the stamps run ahead of the rounds, and their waits clamp at zero. |
| A mean stamp per session in the block and the trace | Built in `ca9a904`, and removed in `9f33095`: a mean cannot tell in which leader's rounds a wait passed. Blocks count commands per round of wait instead. |

A stamp of 0 is left out of the request's digest, so blocks that earlier releases stored keep their
digests without a second code path. The stamp has to be in the digest, and not only under the
signature, because a voter checks only the last signature of each session in a block. Stamps make a
run's request digests differ from its control's, and the client records have to hold each one.

## Size

With 16 live nodes at 10 Mbit/s, the library packed 250 puts of 10 kB into one request of 2 MiB. A
block always holds at least one request, so every leader proposed it and timed out, and no other
client's command committed.

A limit from the declared bandwidth alone would not help where the links are slower than declared,
and a signed request cannot be cut again. Commands therefore share a request only up to 32 KiB, and
less on links that are declared thin. A single put that needs more than two base timeouts is refused.
The largest baseline timeout would be the exact bound, but a client does not know it.

One run on that cluster, with a second client that puts one small value at a time:

| The first client's calls | They take | The second client's slowest put |
|---|---|---|
| 250 puts of 10 kB | 14.0 s | 2.9 s |
| 250 gets of them | 3.3 s | 0.8 s |
| One put of 600 kB, just under the limit | 8.9 s | 5.2 s |
| 12 gets of it | 8.4 s | 0.9 s |

The load generator's requests are unchanged. They depend on the specification alone, and an
experiment whose largest request cannot commit gets a warning when it is loaded.
