# A marked or settled transaction was reported as `RJCT` when its resending was refused

**Found by** a model that wrote none of the code. The last case below was found by a model that worked on the code.

**Symptom.** While a marked attempt was delayed, a resending was `RJCT`, and the attempt then settled. The resending had the amount `100,00`, an unknown `DbtrAcct`, the id in another field or spelling, or a second id that was used or rejected.
With `100,00`, a second `UETR` element, or only its `InstrId` and an invalid account, even a settled transaction was `RJCT`.

**Cause.** A refused row was `RJCT` by default. [The check for attempts](bug-pending-attempt-reported-rjct.md) and the lookups each skipped a row or an id that they could not handle, and that check ran before the ledger had refused some rows.

**Fix.** One last step, `rejections.rs`, checks every row that would be rejected, whichever step refused it:

- No marked attempt with any of its ids, in any field or spelling, may be valid. A marker now names all ids of its attempt, which is over once one of them is used. Attempts with different ids or dates take consecutive markers, so a rejected one does not hide a valid one.
- If its transfer has an invalid amount or currency or a malformed account, or it repeats an id element, nothing shows that a use of its ids is another payment. Then every id, alias and the reservation of its `InstrId` must be unused.

**Limits.** CSV files, `vatrena pay`, the libraries and earlier versions mark no attempt. A row of the second kind cannot derive the markers within a transfer. So it misses a version with which it shares only an `InstrId` under another `EndToEndId`, or only an id that the network has forgotten.

**Tests.** In `crates/cli/tests/payment_cases`: `no_refusal_rejects_a_transaction_with_an_id_of_a_valid_attempt`, `an_attempt_with_other_ids_takes_the_next_marker`, `a_rejection_of_one_id_is_not_final_while_an_attempt_with_the_other_is_valid` and `an_illegible_field_does_not_reject_a_settled_transaction`.

**Cost.** A rejected row takes a read for each id, three more for each marked attempt, and five more for each UUID if it is of the second kind. Such a row is `PDNG` even if the use of its id is another payment. A row that is sent takes one more transaction for each earlier attempt with one of its ids and other ids or another date.

**Deleted or renamed since.** `a_rejection_of_one_id_is_not_final_while_an_attempt_with_the_other_is_valid`, `an_attempt_with_other_ids_takes_the_next_marker`, `an_illegible_field_does_not_reject_a_settled_transaction`, `no_refusal_rejects_a_transaction_with_an_id_of_a_valid_attempt`, in 8dd6f8ff.
