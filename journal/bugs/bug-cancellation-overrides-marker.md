# The cancellation of another payment rejected a paid transfer

**Found by** a model that wrote none of the code.

**Symptom.** A transfer was paid under the UETR U. R + 2 days later, another payment under U passed its deadline and was cancelled. A row with the first transfer and U was then `RJCT`, despite its marker.

**Cause.** A cancellation states no transfer, but `pay-file` took it for the row's own outcome, and read no markers for a row with an outcome.

**Fix.** `pay-file` reads the markers of a cancelled row, and withholds it if one shows that its transfer may be paid. `vatrena pay` and Python already read the markers after a cancellation.

**Open.** Those two read only markers that cover their business date. If a file paid the transfer, its marker lapses with U, and they report the transfer as expired until a file has renewed the marker.

**Tests.** `the_cancellation_of_another_payment_does_not_reject_a_marked_transfer` in `crates/cli/tests/payment_cases/reused_ids.rs`. `the_cancellation_of_another_payment_does_not_expire_a_transfer_with_a_lapsed_marker` is expected to fail.

**Cost.** With retention, one more read for each id of a cancelled row.

**Deleted or renamed since.** `the_cancellation_of_another_payment_does_not_expire_a_transfer_with_a_lapsed_marker`, `the_cancellation_of_another_payment_does_not_reject_a_marked_transfer`, in 8dd6f8ff.
