# `change submit` returned while a lagging node still accepted a replaced key's credentials

Found by a model that wrote none of the code.

**Symptom.** A follower that was cut off served such a credential for 8 s after the command had reported the change.

**Cause.** Only transactions counted as revocations. The delay also came from the newest parameters, although a node that has missed a change applies its own.

**Fix.** The command waits for the revocation delay after a suspension, a removal or a new administrative key. In both clients, that delay covers what remains of each earlier epoch's.

**Test.** `submit_waits_until_a_node_of_the_ended_epoch_refuses_the_credentials` in `crates/cli/tests/change_guards`.

**Cost.** Such a change is reported 7 s later at Δ = 50 ms.
