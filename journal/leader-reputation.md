# No view for a dead leader

## Problem

Under round-robin, each turn of a dead node costs a timeout. With f of 1,000 nodes crashed there were 43 view changes in
240 s, and the mean latency was 3.1 s. Production systems skip such leaders, so the control was weaker than they are.
Most of the measured gain of `good` advice was that skipping.

## The rules

T is the base timeout, and M the longest legal one. `consensus/suspicion.py` has the rules.

1. A node probes a baseline leader a few views before its turn, unless it has signed the latest QC. It repeats an
   unanswered probe every T/2, and then also probes the leaders of the next eight views.
2. It *suspects* a leader that has answered no probe for T. For the leader of a reserved view the wait is M.
3. In a view's last round, a leader that suspects the next baseline leader nominates the first later one that it does
   not suspect. A voter endorses exactly the substitute that it would have named. More than n/2 endorsements elect it.
4. A node that enters a view with a suspected baseline leader signals at once. If its last commit is over M ago, the
   leader must have been silent for M.

Every node verifies and follows an elected substitute under both schedules. A cluster can therefore change the key, and
its stored blocks still verify.

## Proofs

Assume what the progress deadline assumes: from time t0 on, at most f nodes are faulty, and correct nodes complete a
round, and so a round trip, within M.

**Agreement.** A substitute is a nominee with another encoding, and the voting rules do not depend on who leads. Rule 4
sends a signal, which never counts toward a TC.

**Lemma.** From t0 + T/2 + M on, no correct node has seen a correct, caught-up node silent for M. It sent a probe by
t0 + T/2, or at the start of that silence, and the answer came within M. The answer limit admits four probes per T/4, and a
correct node sends at most three queries of all kinds. If round trips take under T, the same holds for the wait T.

**f nodes skip no correct leader.** An election needs more than n/2 > f endorsements, and a signal certificate a quorum.
So a correct node suspects each leader that is skipped. Only the suspect's own silence causes that: a leader that omits
its votes causes a probe, which it answers.

**Nobody steers the substitute.** A correct voter endorses one node, which follows from the baseline order and from who
answers. It depends on no parameter of the guard. A leader's choice of votes can clear a node, but only one that has
voted for its block. A faulty leader can only decline to nominate, and the view then goes to the baseline leader.

**Censorship.** By the lemma, each reserved view with a correct baseline leader keeps that leader, after the first
T/2 + M. A substitute takes only the view of a faulty one, which the bound already counts as lost. The bound of
16 (R + 1)(M + I) stays, and the initial delay is within the extra view of each of the two commit deadlines.

**Progress.** Rule 3 needs the QC of a view's last round, so that view has committed. A substitute can thus waste only
the first view of a gap, which the deadline already allows an advised leader. Rule 4 can end a slow, correct leader's
view, but with the wait T only until M after the node's last commit or start. By the lemma, it ends none later than
T/2 + M after t0 or the last commit. That is less than the time of one view, M + I + C, and the earlier argument
applies from there. The deadline therefore grows by one view. This counts a node's own commits, so it assumes that no
quorum is still committing old blocks by then.

**Checker.** `checks/protocol/suspicions.py` recomputes each wait from the traced silences, and compares each endorsed
substitute with the baseline order. `elections.py` counts the endorsements. A node's record of a silence is its own
statement: the trace has no record of an answer's arrival, so only tests cover a node that ignores answers.

## Options

| Option | Result |
|---|---|
| Suspect a node that is absent from recent QCs, as Carousel does | Rejected: a leader selects the votes, so f leaders can exclude correct nodes. |
| The upcoming leader announces itself | Half of the messages, but a node that faulty leaders keep behind would miss its turn to do so. |
| The prototype: the substitute is the first voter of the last QC in a hashed order | 1.2 to 1.35 s with f of 1,000 crashed. The leader steers it through its choice of votes, also for a reserved view. |
| The prototype: the wait includes the advised timeout | Advice then decides whether a reserved view gets a substitute. |
| Probe only after a view has failed | Not built. It costs nothing without faults, but the first dead leader always costs a timeout. |
| No probes at a node's start | With three of ten nodes dead from the start, the mean latency was 1,458 instead of 948 ms for one seed. |

The next baseline leaders are the substitutes because they are being probed anyway. Such a node leads several views in
a row, but faulty nodes together lead no more views than under round-robin plus those of the dead ones that they follow.
A substitute takes precedence over an advised nominee. Otherwise advice to the leader alone would fail the election, and
leave the view to the dead node at no charge.

## Later figures

With seeds 831 to 833, the mean latency with f of 1,000 crashed is 1.74, 1.39 and 1.38 s, and the gain in Carousel's set-up is 6.9, 7.1 and 5.6 times. Seed 831 has six dead leaders in a row
at the crash. Four cost a timeout each: nobody probes them before the first TC, one has a reserved view, and after M without a commit only a silence of M counts. The last two waits carry the proofs above.
Seeds 941 to 946 have 1.33, 1.36, 1.39, 1.28, 1.37 and 1.37 s, with at most one view change (692fc0cb).
Seeds 981 to 983 have 1.33, 1.32 and 1.49 s at e46c3b79, against a target of 1.4 s. There, Carousel's set-up without congestion control gains 4.0, 4.9 and 8.6 times, against a target of 5.
Under CUBIC, its load exceeds the capacity with either schedule.

## Figures

Simulated, without an advisor, for seeds 701 to 703.

| Case | Mean latency, s | View changes |
|---|---|---|
| f of 1,000 nodes crashed for 240 s, `wan` with CUBIC | 1.39, 1.54, 1.49 | 0, 2, 1 |
| Carousel's set-up: 3 of 10 dead, a timeout of 5 s, no congestion control | 1.44, 1.07, 0.95 | 1, 1, 1 |
| The same under round-robin | 6.03, 4.32, 5.86 | 33, 36, 36 |

The gain in Carousel's set-up is 4.2, 4.1 and 6.2 times; the paper's data has 10. What remains is one timeout at the
start, before any wait has passed. The problem's 3.1 s and the prototype's figures were measured without congestion
control. Without faults, 500 nodes took 5.0 to 6.6 s of processor time for 150 s under either schedule, on a busy host.
