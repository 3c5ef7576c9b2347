# What a lookup and a proven balance cost

**Problem.** `main-reads` needs 100,000 reads a second beside the payments, on hosts where packets are scarce. With 20,000 a second in one
process most reads had no answer, and on 64 hosts a balance took 546 to 605 ms at p99 even at 500 reads a second.

All runs below had four validators in a network namespace, on a machine with a load average of 40 to 240 on 32 cores. Counts are reliable
there, and latencies are not. Nothing here has run on hosts yet.

## The generator

Its loops no longer slept for every arrival. The report had three other faults: it counted a read that the library refused at once as a
timeout, it compared the generator's lag with the latency of balances, which is ten times that of lookups, and it left out the blocks that a
log reader never reached.

## Why 20,000 a second failed

The load process was out of CPU. A read cost it about 110 µs and six TCP segments, on four threads that also carried the payments. The
library then lets reads wait and refuses the excess, as designed (`client-overload.md`). Balances that wait for a checkpoint also hold the
group's 4,096 permits for reads in flight: 10,000 a second for up to 0.5 s is all of them.

Reads without an answer, of 160,245 in 8 s beside 5,000 payments a second, in alternating runs:

| | First | Second | Third |
|---|---|---|---|
| 0.3.0 | 69,555 | 76,199 | 135,281 |
| Now, all refused at once | 31,441 | 37,890 | 50,156 |

Two of three earlier runs of the new code answered every read, and one of 0.3.0 all but 5,675. The client's profile is flat: no function has over 7% of it.
One process still needs 85 to 110 µs per read, which limits it to about 10,000 a second per core.

## Segments

Counted by `tc` on the API ports, less a run without reads. Each of the group's connections had 65 reads a second, as in `main-reads` on 24 load hosts.
One run each, except for the first and the last row.

| Change, each added to the previous | To the node | From it | In all |
|---|---|---|---|
| 0.3.0: each client reads on its own connection | 3.2-3.7 | 3.1-3.5 | 6.5-6.9 |
| One connection per validator for the group's reads | 2.8 | 2.9 | 5.7 |
| The node writes once per poll of a connection | 2.4 | 1.7 | 4.1 |
| The client yields once before it writes a call | 1.5-1.8 | 1.3 | 2.7-3.1 |

The guess was that sharing connections would give two segments, since acknowledgements then ride on data. `strace` and `ss` showed why it did not.
`h2` flushes after every data frame above 256 bytes, so an answer and its trailers were two writes. It also grants a new stream no capacity until
the connection has been polled, so the request's headers left before its message. The rest above two are acknowledgements.

Not built: a stream that carries many reads per message. It gets below two segments only if a process sends its reads to few validators, which the
benchmark's clients do not. Reads that are ready together already share a segment.

## Bytes

At 64 validators a certificate is 2.2 kB, about two thirds of an answer. The busiest validator of `main-reads` gets 6,800 reads a second, so that is
15 MB/s of a link that is nearly full. A request now lists which of the newest 64 certificates the group holds. The alternative, that the node remembers what
it has sent, would also cover the balances that wait for a new certificate. But calls are cancelled and reordered, so the client would need a wait and a
second call. Those balances still carry the signatures.

## The balance

A read may not be older than what its client has seen, and a paying client has always seen a block after the last checkpoint. So the p99 is the
window between checkpoints plus about 75 ms. A window of 150 ms took it from 405-412 to 89-97 ms in the quieter runs. The cost is a state
certificate for every third block instead of every tenth, and hashing the busy accounts more often: by estimate 1.5 times the nodes, of 0.11 cores.

A network before genesis version 4 keeps 500 ms. A node that replays its log waits for a state certificate at each checkpoint, and nobody has
those of the new ones. Changing the window there needs an agreed height.

## The node's budget

Reads get a quarter of the cores, but were charged 20 µs for their shard's work, which measured 33 to 100 µs. On 32 cores that budget was twice all
four shards, which also handle the payments. The charge is now 50 µs, and the budget at most half of the shards.
