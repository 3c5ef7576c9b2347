# The commit rule

AlterBFT waits 2Δ before it commits unless all n validators vote. With 64 banks, one is usually down. Rule C2 moves the
wait before the vote, and skips it on enough echoes. All four rules are one machine, selected by `commit_rule` in the
genesis file; `docs/protocol.md` states them.

## In virtual time

The real state machines, 64 validators, Δ = 50 ms, 3 ms links, 10 ms bulk delay, 1 ms syncs, no CPU cost. Worst time
from a batch's creation to its finalization at its owner:

| Rule | 0 down | 1 down | 16 down | 31 down |
|---|---|---|---|---|
| `alter_bft` | 61 ms | 162 ms | 162 ms | 162 ms |
| `wide` | 63 ms | 63 ms | 63 ms | 162 ms |
| `narrow` | 63 ms | 63 ms | 111 ms | 111 ms |
| `adaptive` | 63 ms | 63 ms | 63 ms | 111 ms |

The baseline is 2 ms faster when nobody is down, because its echoes travel alongside its votes instead of before them.

## Votes go to the leader

The paper design broadcasts votes and commit votes: 3n² messages per block, and each validator verifies two quorums
that it assembled itself. Sending them to the leader adds two message delays, and leaves n² echoes. The proofs use only
echoes and locks, so they are unchanged, but the leader now controls who learns what. That opened one hole
(`consensus-design-holes.md`) and needed rule C8.

## Cost of the state machine

Time inside `handle_input`, release build, real signatures, 64 validators with a batch every 20 ms in every lane and 40
blocks a second, on one AMD EPYC core of a busy machine. One run; sockets and decoding are not included.

| Work | Follower | Leader |
|---|---|---|
| Quorum and commit certificates (0.33 ms per batch of 33) | 28 ms/s | 39 ms/s |
| Attestations | 1 ms/s | 23 ms/s |
| 8,900 acknowledgements, echoes and held batches a second | 6 ms/s | 8 ms/s |
| Total | 37 ms/s | 75 ms/s |

Every rule runs after every input, so that no order of messages can lose a wake-up. That looked wasteful, but a whole
input costs 0.4 to 0.8 µs at the median, far below the system call that delivers it, so nothing is cached or skipped.
