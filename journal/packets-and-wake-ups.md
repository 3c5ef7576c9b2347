# Packets and wake-ups

## Problem

On 64 hosts `main` took 188-202 ms at p50 and 281-290 at p99, against 138 and 177 at a tenth of the load. The reports of those runs show where it goes:

| p50, ms | 15,000/s | 150,000/s |
|---|---|---|
| Sealing to a quorum of acknowledgements | 71 | 90-92 |
| of which verification, and the sync beside it | 2 and 2 | 7 and 3 |
| From there to finality | 51 | 73-86 |
| One control message, lazy waits included | 10 | 15 |
| Busy cores on the busiest host; of the mean validator | 3.0; 1.2 | 5.2; 2.8 |

So nearly two cores move packets before there is any load, and the control thread takes 0.31 core at either rate. Validator 0, the hottest
lane, had 21-33% of the slowest 1% of payments. In a profile of 32 validators on one virtual machine, 25% of the control thread was in the kernel's
unlock of a wait queue, which is where the wake-up of another CPU is paid, and 16% in resuming from a switch or an interrupt. No function of the protocol exceeded 1%.

## The floor

| Step | Mean, ms | Added at p99 |
|---|---|---|
| Client to validator, and the receipt back | h | |
| Sealing | 11-14 | 14 |
| The workload's bulk delay, until a quorum of a poll's responders has the batch | 45-50 | |
| Verification and sync | 3 | |
| Waiting for the next poll | 25 | 25 |
| Attestation, proposal, fast votes, commit votes | 4 h | |
| Two syncs of the write-ahead log | 2 | |

That is about 90 + 5 h at p50 and 130 + 5 h at p99, where h is a control hop. The hosts' h of about 9.5 ms gives the measured 138 and 177, so the fixed part has no
wait that the protocol does not need. The workload's own h of 3 ms would give 105 and 145. A p99 of 200 leaves load 23 ms on these hosts.

Their packet path carries about 150 MB/s each way. `main` at 300,000/s is 154 MB/s of batches, so it cannot finish there. `peak` was 130 MB/s and is now 115. Its CPU
time is extrapolated, not measured: 5.7 cores per validator and 2.8 for packets, of 8.

## Changes

One dedicated machine with 32 threads; it had no IFMA wherever that was checked. Runs of 10 s. **Nothing here was timed on separate hosts.** Segments and bytes are from the sockets' counters.

*Timing of `main`* is `local` with 16 validators, 16,000 payments a second, Δ = 100 ms, 51 ms blocks, 28 ms batches and control delays of 7-15 ms. Three alternating runs of all changes together:

| Per link and second | Before | After | Due to |
|---|---|---|---|
| Control segments with data | 76.3, 77.2, 78.6 | 68.8, 68.7, 68.6 | Lazy deadlines |
| Control segments without | 21.4, 23.1, 24.4 | 22.3, 22.2, 22.2 | |
| Bulk kB | 538, 521, 529 | 499, 499, 498 | The chain id |
| Control thread, millicores | 155, 148, 140 | 116, 124, 125 | Fewer segments and wake-ups |
| Commit p99, ms | 212, 189, 185 | 186, 187, 186 | Packets are cheap on loopback |

With 64 validators at 800 payments a second, the only pair without contention on the machine's host took 286 / 435 ms before and 213 / 283 after. Segments fell from 66.8 + 9.6 to 59.6 + 8.3,
and the control thread from 255 millicores and 1,275 wake-ups to 199 and 570. In the two contended runs, the new code took a p99 of 410 and 414; the old one took 417 and, on a host that withheld a third of the CPU time, 21,971.

### Each lazy message has its own deadline

All lazy messages shared one deadline, to save wake-ups. It expired every 30 ms, and then sent a packet to every peer with a waiting acknowledgement, however briefly that had waited.
By itself, in an overloaded `local-64`, the change took a link from 74 + 11 segments a second to 60 + 9. The three all-to-all steps of a block need 59. A delay of 45 ms instead of 30 gained nothing.

### Wake-ups are paced

The mesh sleeps without watching its sockets while events come faster than `wake_interval_us`. Holding another lane's batch no longer wakes the control thread. `local-64`, which overloads the development machine, one run each:

| Variant, cumulative | Committed of 5,000 a second | Control thread, millicores |
|---|---|---|
| Before | 1,520 | 280 |
| Lazy deadlines, and no wake-up for a held batch | 1,615 | 252 |
| A pause of 0.5 ms | 2,423 | 245 |
| 1 ms | 2,694 | 229 |
| 2 ms | 3,308 | 260 |

At 1,500 a second and Δ = 100 ms, the final rule took 260 / 415 ms against 387 / 672 without the pause. Its price is up to one interval per hop, so the default is 1 ms at most.

**Failed:** pausing after every wake-up. An event that comes alone then costs two wake-ups, and `local` went from 125 / 165 to 133 / 184. The API threads suffered most, from 1,608 wake-ups and 157 millicores
to 2,009 and 184, since requests arrive evenly. The commit "Keep the measured pacing of the API threads" has that design.

### The chain id is omitted on links

Every transaction contains it, so that saves 30 bytes each: 5.8% of `main` and 11.5% of `peak`. LZ4 would save an estimated half as much again, and far more on real remittance text. It was not built, because a batch
mixes the payments of strangers, and compressed sizes would let someone who submits payments and watches a link test guesses about the others.

### A dedicated leader

The leader sends 21 MB/s of control messages, the others 4, and an earlier experiment without its clients won twice (`ordering-latency.md`). No API signal is needed, since a commit certificate names its view. A leader with an idle
lane would be the preferred relay, and a non-contributor that serves the slow members, so owners exempt it. In virtual time it relays nothing, and the other validators 18 MB/s each. With 32 processes, the leader sent 3 MB of its own batches in 10 s, and the next lane 56. Below 32 validators its uplink is too large a part of the byte budget.

### The verifier

A model that had not written the hand-over between its threads reviewed it. No wake-up can be lost: a thread that leaves checks behind always looks at the queue again. Two findings:

- While arrivals outran authentication, no thread checked anything, so a flood of signed batches could stop a validator's attestations. Due checks now run in every round.
- While the lock's holder waits for an arrival, no idle thread can join a backlog of checks. The next arrival ends that, so it stays.

Deferred checks now run on at most two threads. One run each:

| Threads for deferred checks | `unshaped-16` at 60,000 | `local` |
|---|---|---|
| 4 | 1,316 / 1,889 | 139 / 191, 121 / 167, 117 / 152 |
| **2** | **447 / 942** | **112 / 137** |
| 1 | 629 / 855 | 125 / 158 |

`main` needs 1.1 cores of verification, so one thread would delay its quorums. A later series did not confirm the gain: p99 was 5,100, 1,142 and 1,319 before all changes and 2,472, 2,228 and 1,016 after, in step with the
contention on the machine's host. At 100,000 a second, `unshaped-16` carried 56,500 before, 62,300 and 63,600 with earlier variants, and 54,600 with the final code on another machine: no gain is shown.

## The targets on one machine

`local` for 15 s without IFMA, alternating with 0.1.0. The target is a p99 of 170, and the worst run misses it.

| Series | 0.1.0 | Now |
|---|---|---|
| Four threads for deferred checks | 320, 177, 167 | 191, 167, 152 |
| Final code, another machine | 315, 239, 199 | 185, 209, 176 |

`local-64` still overloads that CPU: the final code committed 2,800 of 5,000 a second, with 17 cores in the control threads.

After 2 s of 400 ms extra bulk delay, `local` at 20,000 a second had a p99 of 643 in the next second and 139 in the one after, against 129-138 before. So the leader's learned age falls again.

## Considered and not built

| Design | Why not |
|---|---|
| Corking the lock, so that it shares the commit vote's packet | A stalled sender's kernel may hold it for 200 ms, which breaks S2 |
| A lock of signer indexes only | A Byzantine voter's signature may have reached the sender alone |
| Only 44 validators lock and commit-vote at once | A fifth fewer control packets, but the quorum moves from the median to the upper quartile, and it needs one more timer |
| A proposal as indexes into its poll | 2.7 of the leader's 17 kB per peer and block, an estimated 1 ms |
| Sealing just in time for the next poll | The margin for the bulk delay's jitter costs what the alignment saves |
| A quarter of the validators skip each signature check | A quarter of verification, but the quorum comes an estimated 8 ms later |
| A settlement that waits for the connection's next commit | It would wait 90 ms on average. The other client segments are TCP's own (`client-transport.md`) |

The slow first second of `main` does not reproduce on one machine. On hosts, lanes 0 to 2 had 70-79% of its slowest payments in two of three runs.
