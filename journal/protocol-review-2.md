# Second review of the protocol

A model's review of consensus, the control loop and the control mesh, after the rules for stalled threads had landed. The reviewer wrote
none of that code. The adversary has at most f validators; settings are the defaults with Δ = 50 ms; the network meets Δ; honest threads
may stall. The method was to read the code, write a failing test for each suspicion, and keep the test after the fix. The simulator
had found none of these faults.

No fork was found within the model. Two permanent halts were, and one that is reproduced in its two halves.

## Findings

"Cluster" means five real state machines in virtual time. "Rule" means one state machine against scripted peers: the defect is
reproduced, and its effect on a whole network is reasoned.

| # | Attack | Effect | Evidence | Fix |
|---|---|---|---|---|
| 1 | A hidden lock at one passive validator | Permanent halt | Cluster: no commit in 20 s and 56 views | The leader waits for every live peer's lock |
| 2 | One honest disk takes 300 ms per sync, and f validators withhold their votes | Halt while the disk is slow | Cluster: no commit in 30 s and 50 views | The hop allowance doubles beyond Δ after f + 8 failed views |
| 3 | Peers provoke recoveries, each of which restarted all blame timers | A Byzantine leader stays, or a victim never votes | Rule: no blame. Real mesh: 60 certificates in one poll | No restart; polls of 48 KiB |
| 4 | A complaint that expires between its verification and the proposal | Any honest leader is deposed | Cluster: three censorship blames at an age of 8,895 ms | The leader adopts a certificate only with I + 8Δ to spare |
| 5 | Late answers to an expired poll displace a complaint | The same, on an idle network | Rule | The same bound |
| 6 | A block that only its victim accepts, W rounds ahead of an idle peer | A payment waits up to W progress timeouts, 54 s | Rule: no blame | The commit timer starts at the leader's signature |
| 7 | Commit votes descend, so their honest sender looked passive | Blames for future honest leaders, and the precondition of 1 | Rule | The highest vote counts |
| 8 | A validator wakes from a long stall, and its Byzantine peers reconnect first | Blames for future honest leaders | Rule | None during a recovery |
| 9 | Rising hidden locks, each of which needs a sync | A late `NewView`, and so 1 again | Rule | The lock freezes, and is reported, when the wait ends |
| 10 | The honest leader's current signature, shown to a lagging validator | It abstains for as long again as it lagged | Rule: still abstaining after catching up | It abstains only through that round |
| 11 | Unsolicited headers within the receive budget | Barriers are late by about 140 ms | Measured 23 µs per header; the product with 31 bursts is calculated | Headers are hashed on first use, and dropped unless one is being fetched |
| 12 | A short stall just after a long one | The recovery's timeout followed the short one | Rule | It follows the sum of the recent stalls |

### 1 and 9: a failed view pays for the next failure

A validator rejects round 0 if its lock is higher than the leader's parent. The other honest validators still vote, and with the
Byzantine signatures that is a certificate that no honest validator has. Shown to the victim after its status and before its activation,
it fails the next view in the same way. The only defense is that the leader hears the victim's `NewView`. It did not wait for passive
peers, and a peer stops being passive only by a commit vote. So one stall of 5Δ, or finding 7, started a loop with no exit.

Anything else that makes one `NewView` late in every view has the same effect: a sync (9), or a barrier behind Byzantine input (11). So
the leader now waits three hops and a sync instead of two hops, which the timeout for round 0 already had room for. That is paid only when a live
peer does not report. The first two versions of the test ended after a few views, because the scripted Byzantine validators spent
a certificate on their own view, and leaked their proposal through an echo.

### 2: timeouts that could not grow

Δ bounds the network, not disks or threads, yet the hop allowance was capped at Δ, and a validator's timeouts know only its own disk.
Lifting the cap of the existing back-off was rejected: f Byzantine leaders in a row would inflate their own timeouts. They cannot fail
f + 8 views in a row. The factor lasts for the successful view, or its leader would be deposed after one block. This is also the last
resort against every other cause of repeatedly late messages, but a slow one: 39 views at n = 64.

### 3: a stall without a stall

The mesh reports interrupted input when it has not run for Δ/2 and some socket is half full. Any peer can half-fill its own socket. The
control loop does not poll while it has events, and one poll of 256 KiB held 88 valid complaints, which take 29 ms by the simulator's cost model. So
the peers could supply the gap too, every 300 ms, which is about the length of a recovery that they do not answer. The whole chain was not run: the
simulator's mesh has no socket buffers. A poll now also counts the bytes of frames that an earlier poll decrypted. The flood test's bound on an honest
frame's delay was three polls; it is now the same 768 KiB of input.

### 10: abstention by doubling

To bound verifications, a signature too far ahead doubled the distance of the abstention. A validator that restarts with an empty disk at round
1,000,000 then abstained for another million rounds. It now keeps each sender's highest such signature unverified, and verifies those only when it
could vote again.

## Not fixed

All of these are reasoned, not reproduced.

| Attack | Effect | Why it stays |
|---|---|---|
| A stall closes a validator's connections, and every honest validator that knows the latest lock stays stalled past S4's timeout | Fork. For n = 3 that is one stall of 2 s, and then one of 5 s | Those peers cannot be told from crashed ones. The model counts the validator as faulty |
| A host is suspended, and its monotonic clock with it | S4 does not start | The same; it is now among the documented limits |
| f Byzantine leaders in a row, each using all of its timeouts | About 1.3 s each, so 39 s at n = 64 | The schedule is fixed, and nothing identifies them in advance. The simulator's search found 2.3 s for f = 3 |
| A Byzantine leader serves one honest validator well, and the others by complaints | About 1 s per payment, indefinitely | A view ends only with q blames |
| A real stall of Δ/2, and a peer with a half-full socket that then does not answer | No votes for 6Δ plus four times the stall | The peer may be honest and blocked |
| Fast Byzantine answers end each poll early, and keep the two newest polls productive | Beyond a round trip of about 45 ms, honest lanes are ordered by complaints | One conclusion verifies two polls. The complaint bounds the delay |
| Saved-up complaints and old commit certificates, all at once | One barrier is about 50 ms late | They are rate-limited, and within the three hops of finding 1 |
| State requests to the leader while it orders f complaints per block | Up to tens of MB/s of its uplink | They are rate-limited per peer |

## Checked and found sound, by reading

- **A fast and an ordinary certificate in one round.** Confirmation with a recorded rival, with a dropped signature, and after a reconnection; the
  rule that a certificate for the locked block is ignored; a `ParentCertificate` that replaces a lock on the same block.
- **Lock skipping.** A skipped peer has sent a lock that ranks as high or is for the same block, and its echo precedes that lock.
- **Commit votes** for ancestors, and for a block that already has a commit certificate.
- **Deferred echoes.** Every accepted round gets an echo or a certificate.
- **Start-up.** Nonces, the 2W abstention with an odd n, a restarted leader, and locks of future views.
- **The write-ahead log.** Replay order, tokens across a rewrite, and headers that a checkpoint must keep.
- **Muting.** Every violation needs content that an honest sender has verified or built. That includes polls in several parts, across view changes and reconnections.
- **Panics.** Views, rounds, heights and timestamps from peers are compared, saturated or certified before any arithmetic. No peer input makes an own message invalid.
- **Memory.** Every collection is bounded per peer, per lane or by the window.
- **Receive budgets.** Echoes, locks, headers and forwarded complaints between honest validators stay within them, whatever the leader does.
- **Timers.** Byzantine peers alone cannot toggle the live quorum, and old commit certificates restart only the progress timeout.
- **The selection of poll candidates.** Its state is per lane, and an announcement overrides a prediction that Byzantine answers have raised.
- **Ledger time** and **handshakes:** nothing found, although the simulator found at the same time that a Byzantine leader could ratchet ledger time. TLS and the handshake's stages were not read in depth.

After the fixes of 1 to 4 and 6 to 12, 3,000 fresh simulator seeds passed. The healthy path was not timed again: it gains no wait, and a poll
that has more than 48 KiB of input is followed by another.
