# The marker of an added id went to the wrong transfer

**Found by** a model that wrote none of the code.

**Symptom.** `vatrena pay` paid transfer A under the reference X, and a repetition added the UETR U. R + 2 days later, B was paid under X, and then C under U. A row with B and U was withheld, although B never had U. A row with A and U was `RJCT`, and one with U as its `TxId` was paid again.

**Cause.** The reservation of U names X. `vatrena pay` and Python took the newest use of X for the original payment.

**Fix, in part.** Both compare that use with the reservation's attribute `transfer`, as `pay-file` does. So B gets no marker.

**Open.** A still gets none, and can be paid twice. Its marker is derived from its payer, payee and amount. The reservation has only their digest, and lookups of X return only B. A marker that is derived from that digest would serve, but is a new stored format and one more read for each id in every client. It was not implemented.

**Tests.** `the_reuse_of_an_added_id_does_not_mark_a_later_use_of_the_original_id` in `crates/cli/tests/payment_cases/reused_ids.rs`, and `test_the_reuse_of_an_added_id_does_not_mark_a_later_transfer` in Python. `the_reuse_of_an_original_and_an_added_id_does_not_hide_their_payment` is expected to fail.

**Cost.** None.

**Deleted or renamed since.** `test_the_reuse_of_an_added_id_does_not_mark_a_later_transfer`, in 5eb76d6a; `the_reuse_of_an_added_id_does_not_mark_a_later_use_of_the_original_id`, `the_reuse_of_an_original_and_an_added_id_does_not_hide_their_payment`, in 8dd6f8ff.
