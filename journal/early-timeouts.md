# Early timeouts that need a quorum

## Problem

A timeout gives up the node's vote for the whole view. An advisor that gave n - q + 1 nodes the lowest accepted timeout
and all others the longest one denied the QC and the TC at once: the commit gap was 8.5 s against the control's 2.0 s.
It could rotate through victims, so a budget per node did not bound it.

## Options

| Option | Result |
|---|---|
| Count the early timeout toward a TC, and keep voting | Unsafe. The node can vote after reporting its highest QC, so the TC no longer covers the lock. Not built. |
| A separate signal; its certificate forces only the nodes that are still in the signalled round | Has the counterexample below. |
| A separate signal; its certificate forces every node in the signalled round's view | Chosen. |

The counterexample, for n = 7 and q = 5: a Byzantine collector holds a certificate for round r. It shows it to two correct
nodes just before they see the QC for r, and then goes silent. They give up the view. Their collectors broadcast the
certificate, but the other four nodes are in round r + 1 by then and would ignore it. Four votes make no QC and two timeouts
make no TC, so the view stalls until the other nodes' own timers expire. If the certificate holds for the view, the view
changes within 20 ms instead (`test_certificate_shown_to_a_few_nodes_just_before_a_qc_does_not_stall_the_view`). The
collector can now end the view up to three rounds later than before, but still only once per certificate.

A collector relays a certificate only if it is one of the 12 nearest, or if more than f nodes have addressed it. Otherwise one
Byzantine timeout that is sent to everyone would cause n broadcasts.

The cost of an early view change is one more exchange with the collectors, and one more aggregate check on each node.

## A leader that disowns its view

A mid-view QC named an advised leader only with more than n/2 endorsers, like the QC that enters a view. A quorum can
have as few as q - f correct voters, which is at most n/2, so f Byzantine voters could make an advised view look like a
baseline one at any cluster size. Carrying the view's entry certificate in each header would fix that, at the cost of a
second aggregate check per round for a node that joins in mid-view. It is not needed: correct voters always endorse an
advised leader in mid-view and never endorse a baseline one, so "more than f endorsers" separates the two cases exactly.

## The rules at bfa1273

A collector that holds signals or timeouts of q nodes broadcasts them as a *signal certificate*. Every node in that view,
in either mode of its guard, then signs, syncs and sends its ordinary timeout. The timeout carries the certificate, and its
collectors broadcast it again, so a Byzantine collector cannot show it to a few nodes only.
