# The fixes of 0.4.0's bugs at scale

## Questions

Each needs hundreds of experiments, so they run together on one machine with 32 cores.

1. Do 5,000 schedules hold under the [rule for conflicts](conflict-rule.md), and 5,000 explored ones per protocol under the
   [extended notices](rolling-restart.md#notices-for-a-third-view)?
2. Which rolling restarts still halt, among 300 with 4 to 150 nodes?
3. Are at most 0.5% of 400 placebos `harmed`, and at most 5% `inconclusive`?
4. Are as many planted harms found as at 1d686f08, on the same seeds?
5. Does a whole night on new seeds keep every promise, and what did the fixes cost it?
