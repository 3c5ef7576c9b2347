# Safety under stalled threads

## The problem

A model's review forked the chain at `7790a5d` with valid messages alone. The proof of the view change needed a commit voter to handle the
blames and *then* send its lock within Δ, so whoever kept that thread busy for 2Δ could have the lock ignored. Lazily verified availability
certificates did that (88-142 ms in one input), and so did pending TLS handshakes (over 300 ms). The model counted a stalled validator as faulty,
which is true and useless: the adversary could cause the stall.

Bounding each of those costs was necessary, but it is a list that can never be known to be complete, and a hypervisor stalls threads too. So the
rule became: no proof may need a thread to act in time. Only what is already in a kernel counts.

## One primitive

The old driver had three obligations about time: flush tokens, ticks dated before a poll, and stall reports that restarted waits. A barrier
replaces all three. It writes, reads the clock, and then handles what had arrived. The clock reading sits between the two, so a stall on either
side makes the barrier prove less, never more. Timeouts ask for a barrier themselves, so a tick is now only a wake-up. Stalls no longer *restart*
anything; they extend the blame timers by their length, since a restart is something an adversary could repeat.

## Fast votes without a packet of their own

The starting proposal sent an echo, passed a barrier, and then sent a fast vote: two all-to-all packets. With the lock and the commit vote that
is four per block, where there had been one, on hosts where packets are the bottleneck.

| Option | Result |
|---|---|
| The fast vote *is* the echo, and nothing else changes | Forks on paper. E - f validators stall after writing to Byzantine peers only, the others wait 2Δ and certify a rival, and both certificates have one rank |
| Cork the echo (`MSG_MORE`), so that both leave in one packet | Not built. A corked segment may wait 200 ms for a stalled thread, which would have to be added to every wait |
| One system call for all 63 writes | Not built. A thread can be preempted inside a system call, and the read after the write is needed too |
| Let a round have two certificates, and make only one *extendable* (chosen) | The lock, which must be written before a commit vote anyway, does the echo's job. An ordinary certificate outranks a fast one, and a second fast vote waits for a barrier after the first, so stalled validators can complete one rival round and no more |

The first draft skipped a peer that had sent any lock of the same round. A second model found the hole by hand within minutes: a peer locked on the
rival's fast certificate never gets the ordinary one. The test is by rank or by block now. The model checker forks when any of these rules is removed
(`model-checker.md`).

Round 0 became narrow instead of wide. Its setting must be fixed, since rivals can have different parents. Narrow costs Δ after a view change with
everyone up, and saves Δ with 17 to 31 absent, which is the case that sets the longest wait. Early votes on 63 echoes went with the other commit rules.

A validator that gets a commit certificate before it has voted was to broadcast the certificate. That is the slower half of the committee in every
block, at 2.2 KB each. It sends its 150-byte vote instead, which is safe because the block is final, and lazily.

## What the lock costs

Every attempt to avoid writing the lock to everyone failed on paper for one reason: a commit certificate has only two correct signers, so a new view can
learn of it only from what those two wrote, and Byzantine validators can imitate anything shorter than the certificate. `ordering-latency.md` has its price.

## Long stalls

Waiting `startup_timeout_ms` for every peer after any interruption was the first version. But a Byzantine peer can half fill its socket during a real stall of
Δ/2 and then not answer, and with f of them that halts the network for 5 s per stall. The timeout is now in proportion to the stall.

## Blame timers

They were multiples of Δ, although nothing in the proofs needs that. They now count hops at twice the measured quorum round trip, with a floor of 40 ms.
A smaller floor was not tried: a plain ping on the benchmark's hosts has a p99 round trip of 80 ms. The leader proposes after 2h even without a quorum of answers, so that
one slow validator among exactly q does not make it look dead.

Skipping leaders that take no part needed three tries on paper. "No commit vote for W heights" marks everyone after a validator's own jump in height. "None for 3Δ
after a commit" lets a Byzantine leader commit at two validators only and end the view, after which those two sign blames for every honest leader. The
rule that stayed needs two commits of one view, 5Δ apart.

## Clocks

chrony slews `CLOCK_MONOTONIC` by up to 8.3%. A margin of that size would add 8 ms to every wait at Δ = 100 ms; `CLOCK_MONOTONIC_RAW` is not slewed at all.

One block with a future timestamp stopped ordering, because polls expired against the block's timestamp. They now expire against the verifier's own clock. That alone
would have left every payment expired, so ledger time also refuses to follow a forward step. The first idea filtered the wall clock for polls too, which
would have kept a validator that *started* with a slow clock out for 64 times its error after the correction.
