# A TCP window on each connection

## Problem

The link model charged a message its serialization time and half a round trip. Between two network namespaces with a
round trip of 100 ms, Linux needed 600 ms for 520 kB on a cold connection, and CUBIC needed 5 s for 1 MB at 1% loss. The
model charged about 50 ms for both, so every latency on `wan` was too low.

## Options

| Option | Result |
|---|---|
| One event per packet | Not built: a round of 1,000 nodes at the default load has 360,000 packets, and about 3,000 events today |
| A window per connection that delays each large message by itself (prototype) | No new events. The median latency of 1,000 nodes rose from 1.1 s to 5.3 s under CUBIC and 2.0 s under BBR. But messages of at most ten segments bypassed the window, so splitting a payload would have looked free. Loss was a fixed cap on the window, also for BBR, and the wait was added to the time in the link's queue |
| Flights that consecutive messages share, with drawn segment losses | Chosen. No new events, and 32 bytes per connection |
