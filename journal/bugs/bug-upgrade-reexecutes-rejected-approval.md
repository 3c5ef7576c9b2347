# An approval that 0.4.0 had rejected stopped every node after the upgrade

**Found by** a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** On 0.4.0, one member approved a change with the action that 0.5.0 adds, and got `invalid_change`. After the upgrade the same bytes settled, so every node exited, or `audit` failed for good.

**Cause.** A remittance is stored whether or not it decodes. So the set of decodable actions is a ledger rule, and 0.5.0 had extended it for all heights.

**Fix.** A change with the new action is approved by a new operation, `ApproveExtendedChange`, and `ApproveChange` rejects it as 0.4.0 does. A batch with an unknown operation does not decode, so no earlier version has stored one.
Every new rule of 0.5.0 begins with such a change. The actions of 0.4.0 came with `ApproveChange` itself.

Encoding the action as one that 0.4.0 decodes and rejects at the majority would have needed no operation, but approvals that reach a network before its upgrade would still replay differently.

**Test.** `approval_of_a_stored_log_with_the_new_action_stays_invalid` in `crates/ledger`.

**Cost.** Clients before 0.5.0 cannot decode a batch with the operation, which [a member or a Byzantine validator](bug-new-operation-stops-old-log-readers.md) can put into the log of an upgraded network. Their payments and lookups are not affected.
