# A node that had only waited counted as having signed

**Found by** a model's independent test of the operator's tools.

**Symptom.** After a recovery, a plain `up` asked for `--first-start`, which was then refused. Two starts before the data volume
was mounted made its intact disks old.

**Cause.** A node with a lost disk stores its peers' certificates, and copied their rounds into its signing record. The first
start took any stored round for evidence, the epoch's initial one included.

**Fix.** A node with a lost disk leaves its record alone until it rejoins. A first start is refused only for a round or a block
beyond the epoch's initial state.

**Tests.** `test_starts_on_an_empty_mount_point_leave_the_volume_intact`,
`test_plain_up_after_a_recovery_leaves_the_first_start_possible`. No cost.
