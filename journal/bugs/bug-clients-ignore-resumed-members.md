# An accepted change left clients no endpoint

**Found by** a model that wrote none of the code.

**Symptom.** One change resumed two members and replaced the transport key of the only active one. All nodes served in the new epoch, but `pay`, `change export` and the Python client reached none.

**Cause.** `change submit` assumed that clients know the unchanged quorum. It can consist of suspended members, to which clients do not connect.

**Fix.** `submit` refuses a change that replaces the transport key or the API address of every active member. The ledger's rules are unchanged, so approvals that are submitted by other means are not checked. If the member that keeps its endpoint leaves the committee, clients still depend on its node or on `change export`.

**Test.** `change_must_keep_an_endpoint_that_clients_know` in `crates/cli/src/commands/change/readiness/tests.rs`.

**Cost.** Such a change must be split into two.
