# A `random:` set could exceed f beside a later fault

**Found by** a model that read the code of the faults.

**How it showed.** With four nodes, `random:1` from 7 to 9 s, `random:1` from 8 to 12 s and node 2 from 9 to 12 s, two nodes
were down at once unless the first draw was node 2. Of 3,000 random schedules of two to four faults on 4 or 7 nodes, 43
exceeded f although an exhaustive search found a draw that does not.

**Cause.** The sets are drawn in order of time, and each sees only the windows that it overlaps. The second set has to
equal both of its neighbors, and the first did not know that.

**Fix.** After the draws, each moment above f replaces a drawn node by another faulty one, in the whole chain of overlapping
windows that have it. That raises the count at no time, and changes only schedules that exceeded f. Drawing against all
connected windows was rejected, because it would change most seeds' schedules, and one rolling restart connects all nodes.

**Test.** `test_draw_keeps_within_f_beside_a_later_fault_that_it_does_not_overlap`.

**What remains.** 4 of the 3,000 still exceed f. In three, a drawn window lies between two fixed sets, and took a node of the
first where it needed one that both have. The general problem is a search over all draws.
