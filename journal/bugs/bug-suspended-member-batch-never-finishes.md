# A file could not be finished after its member's suspension

**Found by** a model that wrote none of the code.

**Symptom.** A file was paid under a batch id with the key of the member's settlement account in the key directory. After the member's suspension, every rerun through another member's credential ended with `cannot reserve the batch id: id_used`.

**Cause.** The settlement account had signed the reservation. Lookups at an inactive member were authorized only with the keys of the file's payers, which cannot read it.

**Fix.** After those are denied, `look_up_claim` tries the keys of that member's settlement accounts.

**Test.** `batch_id_of_a_settlement_account_is_readable_after_a_suspension` in `crates/cli/tests/client_epochs.rs`.

**Cost.** One more lookup per such key after a denial. Without that key, the rerun needs `read-all`: it cannot otherwise check which rows the batch id binds.
