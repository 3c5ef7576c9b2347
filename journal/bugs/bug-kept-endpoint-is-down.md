# `change submit` counted the endpoint of a validator that was down

**Found by** a model that wrote none of the code.

**Symptom.** One of three validators was down. A change resumed standby members and replaced the keys of the other two. The running nodes served in the new epoch, but `pay`, `change export` and the Python client reached none.

**Cause.** `check_known_endpoint` assumed that every active member's node runs.

**Fix.** The member that keeps its transport key and API address must also answer. The check follows the quorum checks, which name the nodes that do not answer. The ledger's rules are unchanged.

**Test.** `kept_endpoint_counts_only_if_its_node_answers` in `crates/cli/src/commands/change/readiness/tests.rs`.

**Cost.** Such a change must be split into two.
