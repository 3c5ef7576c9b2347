# `audit` reported an unapproved change in an intact log

**Found by** a model that wrote none of the code.

**Symptom.** For a node that had the headers up to a boundary but not the bodies, it said that no quorum had approved the change.

**Cause.** It checked the boundary against a ledger that had not executed the approvals.

**Fix.** A boundary is checked against the ledger only if every body before it was executed. The note on the missing bodies says how far that is.

**Tests.** `a_boundary_is_checked_only_if_the_bodies_before_it_are_stored` in `crates/execution/src/audit/tests.rs`.

**Cost.** None.
