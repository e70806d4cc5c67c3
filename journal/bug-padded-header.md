# A leader's padded header filled every disk

**Found by** a model's follow-up of a review's leads, with a program in the place of one node.

**Symptom.** Empty blocks whose `execution.state_digest` had 16 MiB took 700 MiB of each correct node's disk.

**Cause.** A block is stored before its execution digests can be compared, and nothing checked their length. Its
`payload_bytes` was 0, so it brought no snapshot closer.

**Fix.** `check_header` bounds every field before a header is adopted, relayed or stored: five digests, the recent leaders,
the signature, and five counts that must fit into int64. Certificates and the fields of requests already had bounds.

**Cost.** None: no correct leader's header is affected.

**Test.** `test_header_has_no_unbounded_field`.
