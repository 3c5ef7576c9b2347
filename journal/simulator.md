# The simulator, and the holes that it found

## Problem

The model checker covers C0-C5 on paper. Start-up, blames, availability, lanes, disks and the code itself rested on
argument. The simulator was written without the authors of those state machines, from their interfaces.

## Design

| Question | Choice | Why not the alternative |
|---|---|---|
| How do liars act? | Real machines behind a filter, plus a coordinator with all their keys | Twins alone equivocate only by accident, and never time a certificate |
| When is a block committed? | When the liars *could* assemble its certificate | Waiting for an honest validator to finalize misses the forks that liars keep for later |
| How many faults? | A budget that releases a validator exactly as the fault model says | A fixed set of victims never tests faults that move |
| How do liars get to lead? | Blame certificates without cause | Otherwise the first honest leader stays for the whole run |
| Signatures | A forgeable hash, selected at run time | Ed25519 costs about 45 µs each, and an event about 0.8 µs |

A seed takes about 10 ms on one core: 12,000 events and 6 s of simulated time.

At commit 37c2409, seeds 0 to 199,999 pass: 2.3 billion events and 13 days of simulated time in 230 s on 8 cores.

## Does it find bugs?

The first version passed 60,000 seeds with two failures, and found forks for the three removable rules. That said little,
so 26 bugs were planted one at a time, and each was run for 5,000 seeds. Ten of the first 25 survived, and one more
showed only as a stray blame. Four changes followed: faults just after the victim signs, link delays that follow the
audiences of rival chains, rivals offered to a restarted validator, and direct checks of Lemmas 1 and 4 and of syncs
before signatures. The last helped most: a missing sync had needed a power loss within milliseconds and then a fork.

| Planted bug | Failing seeds, first | Now |
|---|---|---|
| Commit vote before its sync | 2 | 4,813 |
| Vote before its sync | 2 | 3,991 |
| Checkpoint omits the lock | 3 | 2,603 |
| Checkpoint omits unstored headers | 1,136 | 980 |
| Blame certificate not forwarded | 195 | 304 |
| Echo threshold too low by one | 4 | 85 |
| Batch held without its ancestors | 116 | 61 |
| View-change wait of Δ | 6 | 48 |
| Voting continues after evidence | 5 | 35 |
| Availability not checked | 10 | 30 |
| Future timestamps accepted | 8 | 25 |
| No margin for clock drift | 1 | 22 |
| No abstention after a restart | 0 | 15 |
| Lock sent only after the sync | 1 | 6 |
| Lane gaps not rescanned | 7 | 5 |
| Certificates not forwarded to the leader | Not run | 5 |
| Wide waits Δ | 0 | 2 |
| Status sent before its sync | 0 | 2 |
| Abstention of W rounds; no quorum of statuses; no wait at start-up; start-up on q - 1 answers; expired availability certificates; a block selects its own setting | 0 | 0; a rule test in `crates/consensus` fails for each |
| Vote for the child of a block that lost its round; echoes not resent on reconnection | 0 | 0; no test failed, so each now has a rule test |

The last two rows are the limit of this evidence. Two of those bugs (q - 1 answers, a block's own setting) did fail one or two
seeds with an intermediate version of the generator, so they are rare, not unreachable.

## Holes found

None broke safety. Each is fixed.

**A lane stopped for good after a restart** (about 4 seeds in 1,000). A gap was requested only at the moment its child was
stored. One found on disk, or beyond the bound of 32 requests, never was. Lanes are now scanned every 500 ms.

**A poll's transit time counted as clock skew** (up to 9 in 1,000). The starting design accepts polls "dated within
`max_clock_skew`". With clocks almost that far apart, a timely validator ignored a timely leader and then blamed it.

**Retried fetches filled the server's queue** (3 in 10,000). Once the queue took longer than the 100 ms timeout, it held
mostly repeats. Overlapping requests are now ignored. On narrow links with partitions, 20 seeds fetched 23,550 copies
before and 18,418 after. The three seeds also exceeded what their links could carry, so the timeout for progress now
includes the transfer time.

**A forked lane was fetched at one batch per round trip** (1 seed, by chance, under a planted bug). A range was narrowed
to the heights at which the lane had no batch. A liar that gives a validator a rival branch, or every second batch, of
8,192 small batches would have stalled its execution for minutes. Rivals and long ranges are now fetched 32 at a time.

**Broadcast votes let liars depose an honest leader** (5 in 5,000 once the adversary aimed at it). Liars send their votes
to one honest validator. It assembles the certificate and never votes, so the others lack a quorum. It now forwards the
certificate to the leader, who broadcasts it.

**Two timeouts ignored how long round 0 may take** (2 in 60,000). A new leader asked 1, 4, then 16 peers for its parent's
header, although the timeout allows one round trip. And the timers for complaints and announcements ran from activation.

**A censoring leader could shed a complaint** (1 in 300,000) by requesting a validator's state when the complaint was too
old to forward but not yet overdue. That needs an `availability_ttl_ms` far below the default. The genesis file even
allowed one so short that no complaint was ever accepted.

**An idle lane stayed split between two branches after its owner lost its disk** (three seeds, three causes). The owner
announced the highest digest instead of the acknowledged one; it did not resend its tip to peers that held a rival of
that height; and it ignored a peer's tip that arrived late. Any further batch would have healed each, so the simulator
stops the load in half of its runs.

## Failures that changed the check, not the code

| Failure | Why it is not a bug | Change |
|---|---|---|
| A timestamp one second ahead was committed | Two validators had wrong clocks one after the other, never more than f at a time. No rule can prevent that | At most f clocks are ever wrong in a run. `docs/protocol.md` states the limit |
| A validator signed in a view that its status had left | The status was in flight when its disk was lost, so nobody knew of it | After a lost disk, only views that the timely validators entered count |
| A timely leader was blamed in round 0 | A validator that was cut off during the view change held a higher lock, and then another failed | Excused unless q validators were timely throughout. `docs/protocol.md` states the limit |
| A lane took over 11 s to recover from a ten-minute outage | Its owner had sealed 2,400 batches that nobody else had, and a hash chain is fetched 32 per round trip | Like the client API, the load admits nothing without a live quorum |

## Second reading of the changed checks

The verdicts are model-labelled, by a model that wrote neither the checks nor their changes. The question for each was
whether it excuses more than the failure that prompted it.

| Change | Verdict | Now |
|---|---|---|
| At most f clocks are ever wrong | Too wide. It is right for the timestamp bound, but it also removed schedules within the fault model from the tests of P1 and P2 | A scenario with `has_rolling_clock_jumps` allows them. A future timestamp waives only that bound and progress. 3,000 such seeds passed, at least one with a future timestamp; the test runs 200 |
| A lost disk forgets a status that the timely validators had not acted on | Sufficient. The check on signing a rival is unchanged, and only P7 needs the status, where a lost disk counts as a liar | Unchanged |
| A blame in round 0 is excused unless q validators were timely | Too wide. It excused every reason, including silence and equivocation | Only no progress, censorship and a slow leader, which a rejected round 0 can cause |
| No load without a live quorum | Too wide. It applied to every partition and start-up, and took effect after 3Δ, while the client API admits for up to about 3 s without finality | The load stops only 10 s into a ten-minute outage |
| The progress timeout includes the transfer time | Too wide. It allowed for sending every batch of the run to every validator again | Only the copies that are missing when the faults end |
| `fork_outside_the_fault_model_is_reported` starts the equivocation 1 s after the partitions | Sufficient. The test stages a fork for the benchmark's checker to find, and its assertions are unchanged | Unchanged |
| `relays_keep_a_hot_lane_within_the_uplink_and_avoid_bad_relays` lets the bad relays fetch | Right, since they must hold a batch to acknowledge it. But they also served fetches, and nothing showed that one was ever selected | They serve nothing, and the test asserts that a forwarded batch was dropped |

With these checks, seeds 0 to 99,999 pass at commit 06fa04a. The stricter checks found no bug.

## Five attacks that 100,000 seeds missed

A review reproduced a fork, a halt and three ways to slow the ledger, all with default settings. Each had its own reason for being missed.

| Missed | Because the simulator | Now |
|---|---|---|
| A fork through busy commit voters | Charged no CPU time, and counted a pause as a fault | It charges CPU time, and stalls any number of control threads beside f Byzantine validators |
| Finality that falls behind; a lane censored for 9 s | Checked only that some batch arrived within 10 s and f timeouts | Every payment has a deadline |
| Junk headers; complaint floods | Had Byzantine validators that only filtered what honest code sends | The coordinator saves up certificates, and floods both planes |
| Faults of the drivers, of header sync and of certification | Ran copies of the drivers, and read missing headers from a peer's memory | It runs the machines of `crates/replica` |

### How CPU time is charged

| Option | Verdict |
|---|---|
| Measured thread CPU time | Not reproducible, and real signatures make a run several times slower. Kept for the `cpu` command, as a check of the model |
| Counting at the committee's verification calls | Not built. It would miss the cost of isolating invalid signatures, which was one of the attacks |
| Counting where Ed25519 is called (chosen) | The real batching and isolation run, on forgeable signatures |

An iteration runs at one instant on a local clock, and its writes take effect at their own times. A stall is a jump of that clock at one of the
loop's calls to its host, so it can fall between a clock reading and its use, or between two writes.

With 64 validators under all attacks for 3 s, three seeds each. The machine was oversubscribed, and one thread ran all 64 validators, so the measured
figures include cold caches and two clock readings per event.

| Leaders | CPU time | Longest iteration (Δ/5 is 10 ms) | Busiest thread, start-up included | Honest leaders replaced |
|---|---|---|---|---|
| Byzantine | Counted | 1.6, 1.7, 1.8 ms | 34-63% | |
| Byzantine | Measured | 1.8, 4.1, 4.3 ms | 47-74% | |
| Honest | Counted | 2.7, 2.9, 3.1 ms | 49-52% | 0, 0, 0 |
| Honest | Measured | 4.5, 5.2, 6.3 ms | 53-69% | 0, 1, 1 |

So the model is optimistic by up to a factor of two, and the last row is an open weakness: 31 floods at their full budgets can still saturate a leader.

### The attacks under the new rules

- **Busy commit voters** fork only without both the limit on verifications and the early lock. Without the limit alone an iteration exceeds 2Δ, and
  nothing forks.
- **The oldest certificate** cannot be withheld any more, since everyone assembles certificates. Its equivalent dates proposals far apart. With only the
  commit timer weakened, complaints still replaced that leader within 1.2 s, so the switch also lets a mere proposal satisfy a lane's owner, as it once did.
- **The dropped complaint** needed one validator to finalize late. Under broadcast commit votes no scripted timing achieved that in 96 seeds, nor did six
  climbs of the search. A stall does, in about one seed of ten.
- **The complaint flood** replaced an honest leader in two of four seeds without the limit per lane. Time slices alone absorb much of it.

`search` with seven validators, three climbs of 300 steps, found 1.7, 2.4 and 2.6 s to settlement, each with three Byzantine leaders in succession. With 64
validators, where 31 lead in succession, the longest delay among the generated seeds was 15 s. The bound is per faulty leader, and that is its price.

### Holes found

Each is fixed, and has a regression test unless noted.

**One peer could halt a validator for good** (4 seeds in 400). A header response with an altered block and the true certificate of its height passed as
evidence of a fork: nothing compared the certified hash with the own one.

**Small valid frames deposed honest leaders** (64 validators). No iteration was long, but the leader's budgets, counted in bytes, admitted 330,000 frames a
second, and a barrier waits for the whole backlog. Each frame now costs a further 4 KiB, which leaves about 100,000.

**Requests for ancestors displaced ordered batches** (5 in 15,000, on narrow links). They shared the urgent queue at the server. They now have the lowest.

**A Byzantine leader could ratchet the timestamps** (2 in 40,000) while a quorum's clocks were stepped forward. The ledger clock trusted each committed
timestamp, which may be ahead by the skew. It now trusts that minus the skew.

**A slow monotonic clock left the ledger clock behind** (2 in 50,000, after ten minutes without a quorum). Finalizing a block consumed the elapsed time
without slewing, and the validator then deferred every proposal.

**An honest leader was blamed for a complaint that round 0's parent resolved** (1 in 40,000). The lane did not count as proposed, so it lacked the commit timeout.

**A leader's state exceeded its receive budget** (2 in 50,000). The simulator also reconnected without the mesh's rate limit, and now has it. By
calculation two states of 2W rounds exceed the burst even so, which now covers them; no test isolates that.

**A leader outwaited its followers** (10 in 100,000). Timeouts double after f + 8 failed views, and each validator counts those itself. A leader
that had counted one more waited twice as long for locks, and was blamed. Its own waits now stay one doubling behind. That was not enough:
a leader that learned of a commit after its view had ended never reset its count (4 further seeds). Any commit now resets those waits.

### Failures that changed the simulator

| Failure | Why it is not a bug | Change |
|---|---|---|
| Two conflicting certificates | A pause outlived a power loss, and cut the restarted validator off without counting it as faulty | A stall ends with its process |
| A timely leader was blamed | It was waiting for its peers' states after a long stall | That wait counts as a disturbance |
| A future timestamp | Consensus takes its wall clock as it is at a start, and after `startup_timeout_ms` without finality | Allowed in exactly those cases, and listed in `docs/testing.md` |
| Timely leaders were blamed for 5 s | A validator had started with its clock behind, so the correction was a forward step | Excused for `startup_timeout_ms` after the correction |
| A late payment | Bulk messages that a fault had slowed were still in transit | The disturbance lasts until they arrive |
| Late commits after f + 8 forced view changes (6 in 100,000) | The timeouts had doubled, by design. That is a real cost: a Byzantine leader who comes next keeps them for its whole view | The bound doubles with them |
| An honest peer was throttled (1 in 100,000) | Its link had breached Δ, and delivered the backlog at once | Excused until 2Δ after that fault |

Two restrictions are deliberate. No stall outlasts a peer's wait for states, since the protocol counts that validator as faulty. And blames are checked only
where a link leaves time to handle a message within Δ; the runs that aim at forks use the whole Δ.

A seed now takes about 70 ms: 28,000 events and 6 s of simulated time.

### Open failures

At commit 6ce8c64, 99,996 of the seeds 4,000,000 to 4,099,999 pass: 2.8 billion events in 485 s on 12 threads. None of the four failures concerns safety.

All four pass since [the send budget](send-budget-and-stalls.md).

With [the lottery](leader-bounds.md), 11,999 of the seeds 7,000,000 to 7,011,999 pass. In seed 7010356, two of four honest validators had not received a batch after 4 s, so it was never announced. Its owner was distant and its nearest peer Byzantine; [byte-budget.md](byte-budget.md) has the fix.

| Seed | Failure | Diagnosis |
|---|---|---|
| 4004077 | A timely leader was blamed | A bug. A validator finalized each block before the leader's proposal arrived. Only a buffered proposal clears `proposal_awaited_since`; a finalized block of the view should too |
| 4017225 | Nothing settled within 12.5 s | 200 views were forced to end without a commit, and then a Byzantine validator led. It probably held the doubled timeouts, up to 64 times the usual |
| 4072238, 4095840 | A lane had not settled after 10 and 22 s | Not diagnosed. Both have links of 200 kB/s, and blocks were still being finalized. The first has no Byzantine validator |

### Three seeds after the byte budget

| Seed | Cause | Change |
|---|---|---|
| 92000149 | **A lane stopped for good, without a Byzantine validator.** A holder acknowledged batch 17 and restarted. It forgot the lane's share of the log, so its smaller window ended at batch 14. The owner never lowers its announced tip, so every poll named 17, and only ordering advances a window | While its own polls fail, an owner halves the polled batch's distance from the ordered height. Lowering the tip instead would not cover false acknowledgements |
| 92003644 | A validator lacked 300 unordered batches after a stall, and fetched four per round trip. The lane had no ordered batch, so its batches were estimated at 64 KiB, and an owner that had announced nothing never qualified for long ranges | Asking the owner first ([byte-budget.md](byte-budget.md)) had removed the second cause. Fetched ancestors now update the estimate; before that, the test took ten requests |
| 92003767 | A validator started with its clock behind. The simulator excused it for `startup_timeout_ms` after the correction, but each finalized block restarts that timeout, and confirms only its timestamp less the skew | The simulator tracks the lag, and excuses blames while it exceeds the skew, as the fault model says. The product is unchanged |

The first two seeds had begun to pass through unrelated changes. They were diagnosed at 46bf0ed, and pass there with the fixes, but those runs draw
other faults and so prove little. Each fix has a test in its crate. With all three changes, the 4,000 seeds from 93,200,000 pass.

Open:

- A source whose reliability a stall has lowered gets short ranges until it has completed up to eleven. With large batches that is still slow.

### An audit of the allowances, and 100,000 more seeds

A model that had written none of them checked each allowance that was relaxed with the send budget and the lottery.

| Allowance | Verdict |
|---|---|
| Blames are excused while a ledger time lags | Removed, with [its cause](interruptions-and-clocks.md). A lag of over ten minutes before the first block is still excused |
| Any recovery postpones the progress check by up to a minute | Now only with a Byzantine validator |
| Any blame of a leader that has blamed its own term is excused | Now only its resignation |
| The slow leader need not be blamed | It hid a fault of the simulator: the coordinator served the delayed headers at once. Fixed, and a blame is required again |
| Four bulk delays more for the progress check | Kept. Links of 2 s need them, and no promise bounds bulk data |
| The payment bound grows with every term; a failed election is excused with a Byzantine validator; a lost disk counts as a fault for longer | Kept, as Theorems 3, 5 and 6 state |

| Seed | Failure | Cause |
|---|---|---|
| 310000004 | A lane stopped for good | A full control queue dropped the owner's own held batches up to the end of the holders' windows. The bulk plane now repeats them |
| 310016608 | Settlement stopped for over 20 s | A range estimated at 64 KiB per batch was partly declined, and stayed charged in full on a link of 200 kB/s |
| 320049165 | A timely leader was blamed | It abstained after a recovery, and did not count itself among the abstainers, so it proposed only idle blocks |
| 320023999 | Nothing settled within 87 s | Open, in the check. The rigged lottery gives 31 silent leaders in a row, so the hop allowance doubles as documented; the progress check assumes a fixed term |

Of the 100,000 seeds from 320,000,000, only the last two failed. They ran before the fixes of the second and third row.

Under all attacks among 64 validators, `cpu` found no iteration above 4.9 ms of measured CPU time, against a limit of 10. `search --objective sustained` sustains 543 ms among 7; its leaders do not inflate the hop allowance.

## 100,000 seeds of version 0.4.0

At `4af6c0f`, 99,998 of the seeds from 610,000,000 pass. Neither failure is a fork, and neither has been analyzed:

| Seed | Failure |
|---|---|
| 610026642 | A timely validator blamed a timely leader for a complaint that it did not order in time |
| 610035222 | A batch was not committed within its bound of 1.36 s |

## Seeds of version 0.5.0

From seed 800,000,000 on, a quarter of the scenarios with Byzantine validators put them near everyone. No run forked or lost a payment.

| First seed | Seeds | Code | Failures |
|---|---|---|---|
| 810,000,000 | 20,000 | f849fe8, without that profile | None |
| 820,000,000, 832,000,000, 840,000,000; 830,000,000 with `--change` | 8,000, 20,000, 30,000; 5,000 | Between the fixes of 4ef39f3 | [832006931](bugs/bug-responsive-peer-misses-tip.md) |
| 831,000,000 | Stopped at a failure | The same | [831005291](bugs/bug-complaints-fall-behind-a-lane.md) |
| 900,000,000 | 100,000 | The consensus of 4ef39f3, on 6945ea2 | None |
| 910,000,000 | 100,000 | 70d395b | [910013844](bugs/bug-round-zero-dated-in-the-past.md), fixed |
| 920,000,000 with `--change` | 5,000 | a427936, with a check of blames that has since been tightened | None |
| 930,000,000 | 100,000 | a21bc18 | None |

Each of the three is a test in `crates/simulator/tests/time_bounds.rs`. The two older failures [have their own file](bugs/bug-simulator-seeds-miss-time-bounds.md).
