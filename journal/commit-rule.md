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

## With processes

Commit a861c58 with only `--commit-rule` changed: the traffic and links of `workloads/local-crash.toml` at 8,000
payments a second, 16 validators, on a dedicated 32-core machine. One validator is killed at 4 s and six more at 9 s.
Three alternating runs with different seeds; each cell is commit p50 / p99 in ms of one second (the third, seventh and
fourteenth), as the range over the runs.

| Rule | 0 down | 1 down | 7 down |
|---|---|---|---|
| `alter_bft` | 107-119 / 133-143 | 209-221 / 234-245 | 243-248 / 272-278 |
| `wide` | 116-122 / 140-147 | 117-123 / 142-147 | 240-241 / 268-270 |
| `narrow` | 114-123 / 139-149 | 116-125 / 141-152 | 190-193 / 218-219 |
| `adaptive` | 117-120 / 141-144 | 118-123 / 143-148 | 187-194 / 212-224 |

`adaptive` saves AlterBFT's 2Δ with one validator down and Δ with seven, and costs 5 ms on average when all are up.
`narrow` tolerates one absent validator of 16, so these runs do not show its wait with two to four down.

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
