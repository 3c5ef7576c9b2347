# A second review of the byte budget

A model that wrote none of the code reviewed signed routes, standings, the ranks of the uplink, gap requests and admission.
Unless stated otherwise, figures come from the real machine in virtual time (`crates/lanes/tests`): 16 validators, 7 of them Byzantine, links of 2.2 L,
one deterministic run of 10 s each. *Holding* is the p99 from sealing to a quorum; *assembly* is the p99 from finality to the last honest validator.

## Accomplices request withheld batches first

The owners deliver to two holders, and two accomplices request each batch from them at once (`Preempt` in `budget.rs`). They pay with the credit that
the withheld batches earn. Every honest request is then a further copy, and is referred to Byzantine holders. A busy holder never reaches that rank:
seven honest validators stayed at block 63 of 398, and their windows stalled the honest lanes. Delays over 5 s are limited only by the run's length.

| Rule | Holding / assembly, ms | With four honest validators without clients |
|---|---|---|
| Before | 5,170 / 5,420 | 5,280 / 5,420 |
| A request repeated after a referral is a first copy | 480 / 2,830 | 3,140 / 5,380 |
| A paid answer is also charged to the batch's owner | 135 / 1,240 | 2,610 / 5,420 |
| Both, and serving a referred validator resets the referrals | 138 / 732 | 329 / 1,330 |
| The charge, and served copies count for 150 ms | 246 / 721 | 294 / 1,900 |
| **The charge, and they count for 300 ms** | 139 / 650 | 439 / 1,380 |
| The charge, and they count for 500 ms | 134 / 808 | 312 / 1,500 |

Repeated requests lost because they made duplicates in an overload: the backlog test of `load.rs` rose from 1.06 to 1.12 GB. Only a validator's first copy
renews the 300 ms, so f accomplices defer a batch f times at most. With the next fix too, the figures are 142 / 776 and 333 / 1,192. Plain withholding has 134 / 540 and 312 / 708.

## Owners have their batches relayed to Byzantine targets

Signed routes rely on the target to refuse a second relay. A Byzantine target refuses none, so each owner has every honest validator forward each batch to its six
accomplices (`Reflect`; `reflect_batches` in `vatrena-bench`). They are contributors, so those copies had the rank of first copies and cost no credit.

| Rule | Holding, ms | Without clients | With a lane of 0.4 L |
|---|---|---|---|
| Before | 487 | 565 | 5,260 |
| Copies beyond once an owner's deliveries rank with those for idle validators | 360 | 469 | 755 |
| The same beyond twice | 476 | 944 | 880 |
| A copy is paid from its target's credit, or ranks with those for idle validators | 312 | 353 | 586 |
| **The same, or ranks with those for holders** | 358 | 439 | 542 |
| That rule with the fix above | about 470 | about 690 | 635 |

The chosen rule needs no constant, and keeps an honest copy at the live priority. Among 64 healthy validators it changes holding by at most 1 ms (81 and 92 ms; 119 with 31 down).

**This is only a mitigation.** The honest validators still send 1.6 to 1.8 L at the live priority, which is all that the link carries, and holding is 4 to 5 times that of a crash.
A relay cannot see that other relays got the same targets. The remedy is probably to bind the routes to the batch's digest, or to let relays compare
signed routes, since two different ones prove the owner faulty. Neither was built.
Runs of `reflect_batches` with real processes broke only the bound on waits. They show nothing more: the machine was so loaded that the crash workload broke it too.

## Copies that escaped the audit

A target audited a relayed copy only if it kept the batch. It received eight copies of each batch, and refused no relay, if the owner sent the routes just before
finality (312 duplicates of 40 batches) or first filled the target's four branches (320 discarded copies). Every relayed copy within its sender's message rate is now audited, and at most 49 arrive.

## Reasoned only

- A target forgets a discarded copy after about a second. An owner that keeps a batch unfinalized and asks one relay every two seconds still escapes the audit.
- Each new connection gets the own tip without credit. Only the mesh's limit on reconnections bounds that.
- Gap requests of unassembled blocks share a lane's 32 requests for ancestors, lowest first. A lagging validator may thus not request a live gap.
- No way was found to get an honest relay refused for an honest lane: its routes always verify, so it wins against an earlier or a later copy.
- Admission stays bounded under false acknowledgements, by the dissemination rate times the target delay plus 12Δ, and by the lane's quota. Its counter never falls.
  No new experiment tested admission.

A copy that is longer than its header states is discarded before it is relayed, which was checked.

## Are the changed tests as strict?

| Test | Verdict |
|---|---|
| `budget.rs`, delays | Stricter: every changed bound fell, and the longest delay is new |
| `budget.rs`, bytes sent to feigning validators | **Less strict in one respect.** Spare answers, 0.2 to 0.4 L, are now unbounded. With them the totals were about 1.63 to 1.75 L. The old bound of 1.75 was nearly the link's 1.78, and the new bounds on the other bytes are real |
| `all_owners_together_get_a_bounded_share_of_a_relay` | **Less strict.** The bounds are the same, but the test now paces to 85%. It used to check the cap of 60% of the link, which is gone; two thirds of an unpaced link would fail. Equal shares among owners are gone too |
| The unit test of admission | As strict: exact values, changed as the formula did. It does not cover a lane in which everything waits for ordering |
| The simulator's `traffic.rs` | Stricter: the old assertions are unchanged. The two new seeds allow twice a crash's p99, not 1.5 times. That p99 is noisy: 118 to 490 ms over eight seeds and six variants of these fixes, against 230 ms for a crash |

`false_reports_of_progress_do_not_let_byzantine_lanes_outrun_two_holders` passes while 15 honest validators have assembled 99 of 398 blocks. Its bound follows from its duration.
