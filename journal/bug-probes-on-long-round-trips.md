# Operator commands missed nodes behind long round trips

**Found by** a model that read the code while it fixed the transport's timeouts.

**Symptom and cause.** A probe allowed 2 s to connect, so `status` and `recover` took a running node for absent. `up` waited one base
timeout for its peers' answers, which take three round trips.

**Fix.** A probe allows the largest round timeout, as the transport does. A query measures each TCP handshake first, and waits for four
times the longest in addition. Always allowing three of the largest timeouts would add 18 s to each first start.

**Tests.** `test_probe_allows_a_round_trip_of_the_largest_timeout`, `test_query_waits_for_three_round_trips`; both mock the delay.

**Cost.** A host that drops packets delays a probe by 6 s instead of 2 s by default, and a first start by 6 s more.
