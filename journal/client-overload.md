# What a client does beyond capacity, and with old answers

## Payments

**Problem.** Offered 4,000 payments a second on a network that carried 1,700, the library confirmed nothing after 50 s while 120,000
more were ordered. Its backlog is first in, first out, so once the wait reached the timeout, each payment was sent just before its
deadline. The benchmark did not show it, because it replaced every deadline by the end of the run.

| Option | Judgment |
|---|---|
| Last in, first out under overload | Quick confirmations, but a payment that was refused once may be in the log, and would wait longest |
| Refuse at once if the queue's length predicts a timeout | A new group has no commit rate, so it would refuse the burst of a payment file |
| Withdraw a payment that has not left the process by half of its timeout | Chosen. It needs no estimate, and leaves the other half for the outcome |

Only the last was built. A refusal does not make a payment "not sent", since the validator may be Byzantine and order it. So one flag
per transaction, set when a connection takes its bytes, decides between sending and withdrawing; probes obey it too.

Five validators on 13 Mbit/s links, 4,000 a second for 60 s: 1,737 commits a second, 320,276 submissions not sent (the benchmark
repeats them), and none with an unknown outcome. The cost is that under sustained overload a confirmation takes half of the timeout.

## Reads

**Problem.** With 20,000 lookups a second, a process's payments waited 29 s. Reads and payments share the runtime's queue, so excess
reads delay every step of a payment. Late reads were hedged and failed ones repeated at every validator, without any limit.

Reads now start only as fast as the runtime gets through its ready tasks, at most 4,096 are in flight, and repeats share a rate.
A separate runtime for reads would isolate them better, but a library should not own threads. Four validators, 2,500 payments and
22,000 lookups a second, the load process confined to two cores; one run each, and the three changes were not measured apart:

| | Commit p50 / p99, ms | Lookups without an answer in 10 s | Copies sent again |
|---|---|---|---|
| Before | 3,564 / 14,795 | 63,258 | 16,326 |
| After | 98 / 125 | 0, with a p99 of 4.5 s | 0 |

## The age of an answer

A high-water mark protects only a client that has seen something. A new one accepted balances that were 100 s old. Every balance,
absence and head carries a block timestamp, so the client compares it with its own clock. Asking f + 1 validators for their heads
needs no clock, but costs 32 calls per read, and a cut-off honest validator still answers with an old one. The price of the clock is
that a client more than 5 s ahead, or a halted network, gets errors; a Byzantine validator can still serve a state of that age.
