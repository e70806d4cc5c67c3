# One Submit of 980,000 empty requests blocked a node for 5 s

**Found by** a model's review of the code.

**Cause.** Only the frame's size bounded the requests that a node decoded and hashed in one step.

**Fix.** A node reads the first 1,024 requests of a `Submit`, and a client's 128 KiB hold fewer. The decoder rejects more
than 16,384 from the array's length. That bound is higher so that stored traces of earlier clients still decode.

**Test.** `test_submit_has_a_bounded_number_of_requests`.

**Cost.** None for gact's clients, which stay below the bound.
