# Repeated stalls restart the wait for a silent peer

**Open. Found by** a model that wrote none of the code.

**Symptom.** With n = 3 and Δ = 200 ms, one validator hung permanently. From 20 s later, another was paused for 2.5 s every 30 s. No block was finalized during those 180 s, in 2 of 2 runs.
With the same pauses from 100 s after the hang, every payment settled. Nothing is lost.

**Cause.** At each interruption, `renew_presence` restarts the absence timeout (66 s) of every peer that is not absent yet. `restart_recovery` also restarts the recovery's own timeout, and keeps its expected peers.
So neither expires while interruptions are less than 66 s apart, although [S4](../../docs/protocol.md#stalls) has no wait for a peer that was silent for B.

**Would it be safe to extend the timeouts by the stall instead?** The present proof does not cover it. This argument is on paper; no fork was reproduced, and the model checker has not run that variant.

1. A barrier writes nothing to a closed connection (S1, S2), so a disconnected peer can commit-vote without this validator getting its lock. The validator may ignore that peer only if its silence proves it faulty. [A shorter wait forks](../protocol-review-5.md#the-wait-after-a-long-stall).
2. A correct peer may stall for B any number of times, if it runs for `startup_timeout_ms` in between. So silence proves a fault only over one continuous interval of B + `startup_timeout_ms` in which this validator could accept a connection.
3. A sum of shorter intervals proves nothing. The peer may resume during this validator's stall, fail to connect, finish its own recovery with the answers of f + 1 others, commit-vote in a later view, and stall again. This validator sees the same silence as from a crashed peer.
4. A stall of 2.5 s cannot hide all of that, but it can split the peer's running time into two parts that are each shorter than `startup_timeout_ms`. Excluding that needs a bound on reconnection across stalls, which neither S3 nor the model gives.

Blame timers [are extended](../stall-safety.md#one-primitive), but no safety proof depends on them. For n = 3, step 3 lacks the f + 1 other peers, so a narrower rule may be provable there, or for short stalls. None was attempted.

**Workaround.** Restart the hung validator, or keep the other from stalling for 66 s.

**Test.** `repeated_stalls_do_not_restart_the_timeout_for_a_silent_peer`, in `crates/consensus/tests/cluster/known_issues.rs`, is expected to fail. Its control, with the first interruption after 100 s, passes.
