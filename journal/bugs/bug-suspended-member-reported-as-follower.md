# A suspended member was an anonymous, healthy follower

Found by a model that wrote none of the code.

**Symptom.** Its page said "Follower at ADDRESS" and "Healthy" while the active members had no fault to spare. For a dead peer it advised a `followers` entry.

**Cause.** The report derived the identity from the voting role.

**Fix.** The page and the command show the member's name and standing. `member_suspended` says that the node cannot judge the fault tolerance. A member's node gets no advice about `followers`.

**Test.** In `crates/cli/tests/monitoring`: `suspended_member_reports_its_name_and_its_suspension`.

**Cost.** The node is `degraded`, and raises `VatrenaDegraded`, while the suspension lasts. It stays ready.
