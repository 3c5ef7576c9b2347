# After a BIC moved to another member, an unchanged file was paid again or rejected

**Found by** a model that wrote none of the code.

**Symptom.** A transaction without `DbtrAcct` was paid again by the new member. One without `CdtrAcct` was `RJCT`.

**Cause.** The accounts, and the member that owns the ids, came from today's directory.

**Fix.** An account that the row does not name is the first payment's if both name the same agent. Such a row is also looked up at each member whose settlement key the client has. A client of the new member alone cannot read the old one's payments, so it still pays: ids are unique within one bank.

**Tests.** `a_transaction_without_accounts_stays_settled_when_its_bics_move_to_other_members` in `crates/cli/tests/payment_cases`.

**Cost.** Reads, for a client with several members' keys.

**Deleted or renamed since.** `a_transaction_without_accounts_stays_settled_when_its_bics_move_to_other_members`, in 4c2a55dd.
