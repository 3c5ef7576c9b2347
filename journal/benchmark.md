# The benchmark and its history checker

Unless a figure says otherwise, it comes from a 32-vCPU AMD EPYC machine on tmpfs that other jobs kept at a load average of 45 to 140. Such figures show behavior, not speed.

## Checking 9,000,000 payments without collecting them

**Problem.** The main workload has 9,000,000 payments on 76 hosts that are paid by the minute, and a result file must stay far below a megabyte. A list of 32-byte transaction ids would be 288 MB.

| Option | Verdict |
|---|---|
| A set hash of the transactions of each block, on both sides | Rejected on paper. Hedged and duplicated copies are in the log at heights for which no client holds a receipt, so the sets differ in a correct run. One run had 355,198 such copies among 2,999,960 payments |
| Compare only block hashes, and rely on the receipts' Merkle paths | Rejected on paper. It trusts the verifier that is under test, and cannot see a double debit |
| Serial numbers in the remittance bytes, compared as ranges | Chosen. Each load process numbers funded, overdrawn and badly signed payments separately, so in a correct run every set is one range and the subset test is exact |

Outcomes are compared as one order-independent checksum per 16,384 serials, over content, verdict and height. A double debit shows in no receipt, so clients finally read certified balances of 256 accounts, half of them the busiest, and the checker compares them with its own replay.

Measured on separate 8-core hosts at 150,000 payments a second for 15 s: a validator host's result file had 9,553 bytes, and a load host's 36,464.

**Limits.** A double debit of an untracked account is found only if it changes an outcome or a tracked balance. Under Zipf 1.0 over a million accounts, the 128 busiest are the payers of 38% of all payments (computed), so a systematic defect is seen and an isolated one may not be.

**A gap found on review.** The `vary_body` forgery first flipped a random remittance byte. The checker does not verify signatures, so it would not have noticed that payment in the log. The forgery now rewrites the payment's tag to the class of invalid signatures.

## Showing that the lies do harm

A run with liars and no violation proves nothing if the lies are harmless. Every lie is therefore counted, and one test leaves the fault model on purpose: a partition of three validators that only the equivocating leader bridges. The log forks, and the checker reports P2.

That test failed intermittently, and reading the strategy showed two weaknesses:

- The victims still received the original chain's certificates, which raced the rival's. The coalition now withholds them.
- An accomplice that switched to the behavior a moment before the leader echoed a rival that the leader had not sent. In one `local-byzantine` run the view ended with 7 rival echoes and no rival proposal. The leader now signals each rival to its accomplices.

After both changes it passed 33 of 34 runs. The other ended after 0.5 s, before any fault, and its output was not kept; the likely cause is two concurrent runs that had probed the same free ports. Ports are now reserved.

## Where a link is delayed

Delaying bytes in the sender needs no extra read path, but SIGSTOP or SIGKILL would then hold back bytes that the sender has already written. The protocol starts its waits once a message is in the kernel, so that would inject a fault outside the model. The receiver delays them instead. The cost is a second wake-up per message and a late arrival stamp when the thread is busy; both only lengthen delays. The sender-side design was not built.

## A starved load generator

**Symptom.** The first `local` run (16 validators, 30,000/s) collapsed: commit p50 13 s and a scheduling lag of p50 317 ms, while the validators and the load used only 15 of 32 cores.

**Wrong guess:** a lock convoy on the statistics mutex. **Cause:** Linux's autogroup scheduling divides CPU time between sessions first. The whole network was one session, with the weight of one compiler job, and `nice` has no effect between sessions. Late clients then hedged (420,076 hedges for 599,968 payments), which added load.

Each child process now has its own session, and the report shows the time that threads waited for a core. With 64 validators on the saturated machine the load process then got the share of one validator: 0.57 cores, with 3.88 threads waiting and a lag of p50 129 ms. It now raises its session's weight where that is permitted. In one run each of `withheld-bodies`, that took the lag's p99 from 31.8 to 4.9 ms.

## One runtime, or one per thread

A payment costs the load generator about 0.1 ms of CPU time, 48% of it in the kernel (`perf`), because each client has its own connection. Commit 3f145ad pins each client to one of four single-threaded runtimes. Three alternating runs, with 3 validators, 3,000 clients and 12,000 payments a second:

| Design | Load cores | Load cores per validator core | Scheduling lag p99, ms |
|---|---|---|---|
| One work-stealing runtime | 1.30, 1.28, 1.49 | 2.03, 2.37, 2.40 | 5.8, 5.9, 3.6 |
| One runtime per thread | 1.05, 1.23, 1.28 | 1.88, 2.12, 2.03 | 19.1, 3.1, 5.1 |

Pinning saves about 12% of the CPU time, but had the worst tail: a descheduled thread delays all of its clients. The generator exists to measure tails, so the work-stealing runtime stayed.

## Ending a run without a coordinator

No host may command another, yet a validator must stay up while clients retry and peers catch up. A fixed wait long enough for the worst case costs minutes on every run. Each validator host instead exits once no transaction has been ordered and no history served for 4 s plus the longest bulk delay.

**Defect.** A host that lagged kept measuring while the others exited, and one 13 s run on 64 hosts reported a view change at 17.0 s. The merge step knows when the last receipt arrived, and now discards later view changes and control delays.

## Checks that could not fail

The P4 check was skipped after any breach of Δ, and every run on 64 hosts has some. A late message shows only that one of its two ends
was untimely, so the report now covers the late links with as few validators as a greedy choice finds, and checks each view change
against that set. An exact minimum could be smaller, but any cover is a valid explanation, so the greedy one causes no false report.
Sparing the leader in every case was rejected: a stalled leader sends nothing, so only part of its links show the stall.

The timeouts are now shorter than Δ, so a leader can lose its view without any breach. It is excused if enough of its links had a
message over 80 ms. On hosts where that is common, the check is therefore weak. A slow disk at the leader is not seen at all.

The replay skipped a repeated serial whatever its content. It now keeps a checksum per serial, which costs about 20 bytes per payment.

## How many load hosts

Six hosts with 8 cores have the CPU time for 150,000 payments a second, at 55% busy. Yet the slowest 1% spent 507 ms between the
block's timestamp and the receipt, while the validators' finality had a p99 of 77 ms, and lookups took 36 to 120 ms on average per host.
The first guess was the log readers on those hosts, but the worst host had none. The likely limit is the packet rate of each host's tunnel.
With 24 hosts of 4 cores, the receipt stage of the slowest 1% took 105 ms, and the p99 fell from 640 to 417 ms (another cluster and commit).
