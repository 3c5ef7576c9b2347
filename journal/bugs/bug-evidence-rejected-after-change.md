# Genuine evidence was rejected after a change

Found by a model that wrote none of the code.

**Symptom.** After any change, `vatrena evidence` called a node's own proof of a fork or an equivocation invalid. It called every `lane-I.fork` corrupt.

**Cause.** It knew only the epochs of the genesis file. Lane forks shared a format version with equivocations, and had no verifier.

**Fix.** All three kinds have one format, which includes the node's changes, as a receipt file does. For a file of an earlier version, the command applies the changes of the node in which it lies, and otherwise names `change export`.

**Tests.** `fork_after_a_change_has_valid_evidence_and_the_minority_chain_continues` and `lane_fork_is_verified_in_both_formats` in `crates/cli/tests/epoch_recovery`.

**Cost.** Format version 2 of the evidence files, which earlier versions cannot read.
