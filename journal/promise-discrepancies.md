# Where the manual promised less than the requirements, or contradicted itself

A model's comparison of the documents with the requirements listed 26 such places.

## Less than the requirements

| Topic | Outcome |
|---|---|
| A commit needs a certified child | It stays: one round of 2f + 1 votes is unsafe across a view change. The `durability` checker no longer counts lost records as synced |
| A rolled-back signing record counts toward f | No protocol avoids it (bug-whole-directory-rollback.md) |
| No envelope or fallback at `guard.level = "off"` | It stays: that level exists to show what the guard prevents, and is never the default |
| Excess hints were only counted | Fixed; see the entry on untraced hints |
| A standing cluster cannot be replayed | It stays: replay from a seed needs commands that a seed determines. An experiment replays in both runtimes |
| Fallback "within one timeout" | The switch is at the third miss (bug-late-fallback.md). Leader order is shared, so one node cannot revert it |
| Progress needs the full guard and enough capacity | It stays: no protocol commits a request that its links cannot carry. Such a request is refused, and halts nothing |
| Advice changes how sessions interleave | It stays: any choice of a leader or a batch does. Each session's order and content are checked |
| The baseline's checks are bounded | It stays, and is stated |
| The night is simulated | It stays: 400 live runs of 30 minutes on 1,000 nodes need thousands of cores |
| Rare harms were mostly missed | Risky advice now gets all replicate pairs |
| The simulator ignores real response times | It stays: they would break byte-for-byte replay. `advisor.latency` models them, or measures them |

## Contradictions

Each of these pages now states what the code does: which lost disks count toward f; the threshold of a halt; `--first-start`
once per epoch; the paths after a recovery; the signing record of a replaced host; the cache's registry of ports; exit status 0;
the size of a request; the client's errors; commands in a standing cluster's trace; the `[search]` table; and the README's headline.
A campaign refuses to resume after its model was edited, as the guide says.
