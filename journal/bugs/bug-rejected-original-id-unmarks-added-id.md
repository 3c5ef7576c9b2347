# A rejection under the original id left its added id without a marker

**Found by** a model that wrote none of the code.

**Symptom.** `vatrena pay` paid under a reference, and a repetition added a UETR. After both had lapsed, a repetition under each was rejected. A file then paid the transfer again, with the UETR as its `TxId`.

**Cause.** `vatrena pay` and Python followed the reservation of the UETR to the newest use of the reference. That was a rejection, so they concluded that the transfer had not settled.

**Fix.** The reservation of an added id states that the transfer with its digest has settled. The newest use only supplies the payer, the payee and the amount. A reservation without that digest, or that of a withheld row, is treated as before.

**Tests.** `rejections_under_an_original_and_an_added_id_do_not_hide_their_payment` in `crates/cli/tests/payment_cases/reused_ids.rs`, and `test_a_rejection_under_the_original_id_does_not_unmark_an_added_id` in Python.

**Cost.** One commit for the marker.

**Deleted or renamed since.** `rejections_under_an_original_and_an_added_id_do_not_hide_their_payment`, in 8dd6f8ff; `test_a_rejection_under_the_original_id_does_not_unmark_an_added_id`, in 5eb76d6a.
