# A hint for each node

## The problem

A model that gave each of 1,000 nodes its own timeout cost 30 to 44 times the CPU of one hint for all. The hint was in
the guard's state, the timeout in the replica's, and both in the trace's entries. So no two nodes had equal states, each
of their steps ran in Python, and the checkers had one case per evaluation.

## The design

The host splits per-node advice into a template and words, and the words are local integers from the mailbox to the
timers. docs/internals/simulator.md describes it.
