# Review of the new rules and the replaced tests of 0.8.0

A model that wrote none of the code read each rule before it became a default, and tried to break it. Latencies are in virtual time, and the verdicts on tests are model-labelled.

## Voter sets

**Safe.** Lemmas 1 to 6 and Theorems 2 and 3 were derived again from the code: the casting and counting of fast votes, ranks, the write-ahead log, the summaries of the epoch gate,
the operators' recovery and both decoders. A set's certificate has at least q signers, so every argument that needs one correct signer is unchanged.
4,000 new seeds of the protocol simulator passed, 1,500 of them with a change.

Three real validators activated version 4, and one was then paused. Payments settled in under Δ, and `verify`, `audit` and the Python client accepted the blocks.
The commands and the Python client of 0.7.0 named the protocol that they lack, although they cannot decode such a header.

Byzantine members never cost a correct leader its view, but they avoided the growing exclusion in two ways. The table has the commit p50/p99 in ms for 64 validators, 31 of them Byzantine, and Δ = 50.
In each set, only the fewest members that can delay it misbehave.

| Their fast votes | Without voter sets | With them | After the fix |
|---|---|---|---|
| Withheld | 86/133 | 36/46 | |
| With an invalid signature | 86/108 | 36/142 | 36/46 |
| 30 ms late | 66/78 | 41/84 | Not fixed |
| 45 ms late | 81/93 | 41/114 | Not fixed |

An invalid vote counted as present, so its sender was only muted for 10 s. Votes that are under Δ late cost an exclusion of one second, which does not grow.

The first version had a switch in `node.toml`. Validators with different values would have refused the headers of a correct leader, so it was deleted.

## Availability at f + 1

**Removed.** The rule is correct with f faults. But C7 lets validators without a log continue after f + 1 stored answers, because those meet every quorum. In an even committee they need not meet f + 1 attesters.
In a test, two of four validators held a batch, it was finalized, and both lost their disks. The network resumed after 283 ms, with a committed body that no disk had. With q attesters the batch is not ordered until a third validator holds it.

## The sustained budget for complaints

**Accepted after one fix.** While a quorum is timely, it never acts before the ordinary budget, and no way was found for Byzantine validators to pause it.

It did halt a network without any of those. Three sites were 220 ms apart at Δ = 100, so each validator kept a timely link within its site, and saw its neighbor's complaints early. All blamed the leader,
and round 0 of the next view got no votes, since those need a recently timely quorum. A lane finalized 203 batches in 30 s instead of 1,430. The budget now pauses 10Δ after the last timely quorum.

From 250 ms on, that network orders no batch with or without the budget. The cause was not examined.

## The batch verifier

**No defect was found.** The `unsafe` code has only instructions of the detected features, and conversions by value. The interval proof runs the generic code of both backends, but not their transpositions or the hashing in lanes.

The existing tests compared the verifier only with `ed25519-zebra`, whereas a node stops if it contradicts the *library*. Random inputs also never have extreme digits or limbs.
`library_agreement.rs` and `chosen_coefficients.rs` close those gaps, and passed at once on both backends. The second chooses every coefficient, and balances arbitrary points with one more signature, so it compares the exact sum.

## Datagrams and delayed acknowledgements

**S1, S2, the barrier and Lemmas 3, 6 and 7 hold,** since TCP still carries every byte. But a peer could cost more than its budget.

| Finding, on loopback | Before | After the fix |
|---|---|---|
| Datagrams had no send limit, and a peer that acknowledges late got each write up to five times | 4.9 MB for 1.3 MB of frames | 0.9 MB |
| A segment that repeats a datagram was read at no charge | 422 free reads for one datagram | Charged to the limit on datagrams |
| Short frames filled the congestion window, and the next waited for the delayed acknowledgement | 28 to 36 ms in 6 of 6 runs | About 0.1 ms in 6 of 6 |

The third did not show after earlier frames of 100 bytes, but only after some of the size of a lock. Those probably raise the kernel's estimate of the segment size.

## The lane window

**Nothing was found beyond its known issue.** No statement of f validators enters the window, and no fetch waits for it. In the lanes' cluster, with 16 validators, two holders and links of 25 MB/s,
owners that withheld 6 MB/s and signed results caused a lag of 0.3 s after the first second. An offered burst of 420 MB caused one of up to 37 s, which had ended in three of four runs after a minute. A mix with 0.7.0 was only read.

On real processes, a bare quorum with a validator 14 s behind paid 300,000 rows exactly once. At 20 Mbit/s, settlement paused for 30 to 32 s, and for 28 to 38 s with 0.7.0. The machine was loaded, so the two cannot be told apart.

## Early signature checks

Only read. No way was found to change a result. One forged batch in 10 s, which need not be ordered, turns them off.

## Payments and the spare count

On real processes, with an id window of two days:

- A payment that was signed anew with a replaced key was reported as settled, renewed no id, and was paid again under a new date one day later. That held for the Python client, and for `pay` with a credential that cannot read the account.
- A return whose `InstdAgt` and `RtrChain/CdtrAgt` named different banks paid the first of them.
- `INSTTC01` as a proprietary instrument settled without an answer.

All three are fixed. On the second day, the Python client, `pay` and `pay --deadline` now report an unknown outcome, and a frozen payer still renews its ids.
The contradictory return gets `PDNG`. The first version of that fix refused a chain whose agent had only a name or an LEI.

`issue`, `pay --deadline`, `pay-file` with a replaced key, ten spellings of amounts, four of times and eleven other quotations of agents gave right answers.

No report was found whose "more may fail" is too high. The one suspicion was that a validator which has yet to start an epoch covers breached links without counting as faulty. A test refuted it.

## Replaced tests

| Tests | Verdict |
|---|---|
| Rules of a version; a bare quorum on loaded hosts; pinned simulator seeds, which now run with and without voter sets | As strict or stricter |
| Canonical amounts and the time zone in fixtures | Unchanged assertions |
| Renewals at a gateway: one on each day, instead of exactly two | As strict on renewals. It no longer bounds their number, which hedging makes variable |
| The spare count | As strict. Two expectations are reversed, since one broken link is one fault; the test of that now also makes the worst permitted stop, and pays |
| Transport version 1, deferred signature checks, availability at f + 1, starvation and the estimated settlement rates | Deleted with their mechanisms. The tests of grants without a relay, and of f false statements of validity, keep their assertions |
| Three searches over messages, replaced by one model | It has as many steps, and detects ten defects instead of four. Six exhaustive searches became random ones, so **a rare combination is no longer certain to be tried** |
| About 18 examples of selection | As strict on wrong answers, and five expected failures now pass. **Weaker on availability, by design:** a status that was final is now `PDNG` if the request leaves a choice, if the id was reused, or if only a resending keeps it |
| The payment check's ambiguity | **Weaker, by the same design:** any reuse of an id excuses a `PDNG`. It no longer moves BICs, which the model and `gateway/selection.rs` do |
| `lag_behind_withheld_batches_stops_growing`, which now includes the case of a single victim | **A regression, by design:** it passed with 0.7.0, and is an expected failure. Its limits are unchanged |
| The lag and the backlog while withholders sign no results; false reports of progress | **Regressions, by design.** The first replacements were looser (11 s instead of 8 s, 1,000 MB instead of 700 MB). The former limits are now expected failures with known issues, beside tests of the new bounds |
| The client's renewals, split in two | As strict. The former test asserted the behavior that paid twice |
| A leader's resignation, which either other validator may now observe | As strict: it still requires that the leader blamed itself |
| A slow minority | **Replaced by another claim:** it no longer stays within 15 s, but does not slow the ledger, and catches up once the load fits its links |
