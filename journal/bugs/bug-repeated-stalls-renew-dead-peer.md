# Repeated stalls restart the wait for a silent peer

**Partly fixed. Found by** a model that wrote none of the code.

**Symptom.** With n = 3 and Δ = 200 ms, one validator hung permanently. From 20 s later, another was paused for 2.5 s every 30 s. No block was finalized during those 180 s, in 2 of 2 runs.
With the same pauses from 100 s after the hang, every payment settled. Nothing is lost.

**Cause.** At each interruption, `renew_presence` restarts the absence timeout (66 s) of every peer that is not absent yet. `restart_recovery` also restarts the recovery's own timeout, and keeps its expected peers.
So neither expires while interruptions are less than 66 s apart, although [S4](../../docs/protocol.md#stalls) has no wait for a peer that was silent for B.

**Would it be safe to extend the timeouts by the stall instead?** The present proof does not cover it. This argument is on paper; no fork was reproduced, and the model checker has not run that variant.

1. A barrier writes nothing to a closed connection (S1, S2), so a disconnected peer can commit-vote without this validator getting its lock. The validator may ignore that peer only if its silence proves it faulty. [A shorter wait forks](../protocol-review-5.md#the-wait-after-a-long-stall).
2. A correct peer may stall for B any number of times, if it runs for `startup_timeout_ms` in between. So silence proves a fault only over one continuous interval of B + `startup_timeout_ms` in which this validator could accept a connection.
3. A sum of shorter intervals proves nothing. The peer may resume during this validator's stall, fail to connect, finish its own recovery with the answers of f + 1 others, commit-vote in a later view, and stall again. This validator sees the same silence as from a crashed peer.
4. A stall of 2.5 s cannot hide all of that, but it can split the peer's running time into two parts that are each shorter than `startup_timeout_ms`. Excluding that needs a bound on reconnection across stalls, which neither S3 nor the model gives.

**Fix.** The argument assumes that the silent peer may have signed something unseen. That is false if its connection closed while this validator was running: the peer then stalled first, and waits in its own recovery for this validator's answer.
S4 calls such a peer *known to be stalled* once it has had the time to reconnect, and a recovery that lacks only those ends after 6 s instead of 66 s. [Lemma 6](../../docs/protocol.md#proofs) has the proof.
That also shortens the halt after a single stall within a minute of a peer's loss.

Three conditions are needed, and each has a test in `crates/consensus/tests/rules/recovery.rs`.

| Condition | The fork without it |
|---|---|
| The connection closed outside a recovery | The own stall closed it, and the peer signed afterwards. The simulator finds this fork within 60 seeds |
| It had carried a message | One side completes a handshake and the other stalls before that, so each knows the other to be stalled |
| It stayed closed for `startup_timeout_ms` + 10Δ | One stalled peer ends its recovery with the answer that another gave just before it stalled |

The proof needs the stalled peer to notice that its connection is closed. If the other host is suspended by then, only the idle timeout of 20Δ shows that. A recovery waited at most `startup_timeout_ms` for a connection that seemed open, which by default is no longer from Δ = 250 ms on.
That was a gap in the earlier rule too, found by reading, and the wait may now last 30Δ. A review by a model that wrote none of the change found no fork in the new rule, but the same gap after a short stall:
the wait was then far below the idle timeout, although a suspended peer may hold a lock behind a closed window. The short wait now ends only once each such peer has been heard again.

**Search.** 6,000 seeds of the simulator passed with 3, 5 and 7 validators, f of them twins, and pauses of up to eight times `startup_timeout_ms`. An instrumented earlier run of that campaign ended about 1,500 recoveries by the new rule.
The model checker has no recoveries, so it says nothing about this rule.

**Second fix.** Protocol version 3 has two more cases of the short wait. Neither needs a new assumption, and Lemma 6 has both.

- **A peer that was absent before the interruption is one of the f faulty validators.** So each such peer replaces one of the f + 1 current answers. With an odd n, one earlier crash thus ends the halt, whenever the others went silent.
- **A committee of three needs no time to reconnect.** That condition excludes a stalled peer's recovery with the answer of a third correct validator. If the only responder is faulty, there is none.

The first case was reverted, since it [forked the chain](bug-suspended-peer-hangs-up-and-forks-chain.md). The rest of this record describes the code with it.

These scenarios of the simulator passed, with pauses of up to four times `startup_timeout_ms`, and Byzantine twins. So did 4,000 generated seeds from 1,400,000,000, and 1,000 with a change from 1,410,000,000.

| Validators | Byzantine | Crashes | Seeds | Recoveries with f current answers that a new case ended |
|---|---|---|---|---|
| 3 | 1 | No | 3,000 | 418 with the second |
| 5 | 1 | Yes | 2,000 | 109 with the first |
| 7 | 2 | Yes | 600 | 28 with the first |
| 5 | 2 | No | 600 | None |

**Open.** The halt takes f peers that all went silent within 66 s before the first stall, or during it. The last of them must be disconnected only after that stall began, or with n ≥ 5 at most 6 s before it. A responder that is recovering too has the same effect.

**Review.** A model that wrote neither the first fix nor its argument checked steps 1 to 4, and tried to do better.

| Attempt | Verdict |
|---|---|
| Any rule, for stalls of S or more | Step 3 holds. In one run the silent peer has crashed, and the responder is correct. In the other the responder is Byzantine, has committed a block with that peer during the first stall, and the peer runs only during the later stalls. The inputs are equal for ever, and only the first run permits a vote |
| Count the peer's silence across own stalls of length d < S | A running time of S overlaps one of this validator by (S − d)/2. So this is safe if two running validators reconnect within R, and d + 2R < S. The model has only R = S, and the mesh gives no less: a dial that is pending when a host is suspended may last for the handshake timeout, which is at least 5 s. Assuming R = 1 s would cover stalls up to 3 s, but a slow handshake could then fork the chain. Not adopted |
| Take a refused connection as proof of a crash | It is not authenticated, and a proxy refuses connections to a stalled process. A hung peer sends none anyway |
| Ask for the f + 1 current answers again at the end of the wait | On paper that removes the 6 s for every n, since the peer that answers is then running. It shortens the window and leaves the halt, for a second round in every such recovery. Not built |

So the earlier claim was too strong for the peer that is disconnected just before the stall, and for a network with an earlier crash. It is right for the rest.
The same two runs show that [one wait of 66 s](bug-finality-exceeds-a-second.md) cannot be shorter when f peers hang up and no other fault is known. The wait of 6 s is S, within which a missing correct peer that runs may still sign.

**Workaround.** Restart the hung validator, or keep the other from stalling for 66 s.

**Tests.** `crates/consensus/tests/cluster/known_issues.rs` has five whose names begin with `repeated_stalls`. The expected failures are those `whose_peer_fell_silent_during_the_first` and `whose_two_peers_fell_silent_at_the_first`.
Since the revert, so is the one that ends with `with_an_absent_peer`.
