# Returns that another bank prompted could exhaust a member's quota

**Found by** a model that wrote none of the code, by a reading of the code.

**Symptom.** A hub that returned every unwanted payment could have its own payments refused.

**Cause.** Returns, refusals of recalls and payments had equal access to one quota.

**Fix.** The former two [use only half](../limits-that-others-can-exhaust.md) of the burst and of the disk share.

**Test.** `prompted_transactions_leave_a_part_of_each_quota_to_the_members_own` in `crates/api/src/access/quota.rs`.

**Cost.** A member whose own payments fill its quota can send no return meanwhile.
