# An overloaded network keeps itself overloaded with state requests

**Found by** the model that fixed it, while asking why `local-64-byzantine` does not drain (at 5baf45e).

**Symptom.** On a machine that other work also saturated, 97,368 of 100,144 payments stayed unresolved after the load had ended. Control messages took up to 49 s, and a validator sent 10 MB/s of them.

**Cause.** The recovery assumed that interruptions are rare. A long input backlog reports one at every turn, 60 to 80 a second. Each restarted the recovery under a new nonce, and at once asked all 63 peers for their states.
The requests and the long answers added to every backlog, and no answer counted, since its nonce was outdated on arrival.

**Fix.** An interruption during the recovery from another defers the request until none has occurred for 2Δ, and until 4Δ after the last request. The conditions that end a recovery are unchanged, and so is its bound.

| `local-64-byzantine`, alternately on a busy machine | Before | After |
|---|---|---|
| Longest control delay | 4.4 s, 11.4 s | 1.1 s, 1.4 s |
| Interruptions | 15,748, 34,475 | 4,349, 6,385 |
| Longest wait for a settlement | 27.9 s, 35.2 s | 24.8 s, 19.7 s |

The workload still saturates 32 cores, and exceeds its longest wait of 3 s.

**Test.** `repeated_interruptions_request_no_states_until_they_end` in `crates/consensus/tests/rules` fails without the fix.

**Cost.** A recovery that is interrupted again lasts up to 4Δ longer. It so ends only after about 6Δ without an interruption: in one run with a step of the clock every 3Δ, none of 20 ended, against 14 in 0.4.0.
