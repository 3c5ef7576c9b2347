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

**Open.** The network still halts if the peer went silent during the first stall, or within 8 s before it: 2 s until the connection closes, and 6 s to reconnect. For stalls of `startup_timeout_ms` or more, step 3 shows that no rule can do better for a peer that went silent during one.
The rule also needs that no other responder is recovering.

**Workaround.** Restart the hung validator, or keep the other from stalling for 66 s.

**Tests.** In `crates/consensus/tests/cluster/known_issues.rs`, `repeated_stalls_do_not_restart_the_timeout_for_a_silent_peer` passes, and `repeated_stalls_do_not_halt_a_network_whose_peer_fell_silent_at_the_first` is expected to fail.
