# `change submit` could not observe a change that ended its own credential

Found by a model that wrote none of the code.

**Symptom.** A member submitted its own removal. The change took effect, and the command timed out with an unknown outcome.

**Cause.** Every node refuses that credential from the boundary on, and a denial proves no block.

**Fix.** The command refuses such a change before it sends anything, and asks for another member's credential.

**Test.** `change_that_ends_the_credential_of_the_submitter_is_refused` in `crates/cli/tests/change_guards`.

**Cost.** Another member must submit it.
