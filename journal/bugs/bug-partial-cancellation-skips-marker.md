# A partial cancellation skipped the markers of a row

**Found by** a model that wrote none of the code.

**Symptom.** A row was paid under a UETR. After that had lapsed, another payment cancelled it. The row was resent with an added `TxId` and withheld, but then paid again under only that `TxId`.

**Cause.** `pay-file` read no marker for a row with one cancelled id of two, so it did not reserve the other id.

**Fix.** It reads them, as for a row whose ids are all cancelled.

**Test.** `a_marked_row_with_one_cancelled_id_reserves_its_other_id` in `crates/cli/tests/payment_cases/reused_ids.rs`.

**Cost.** One more read for each id of such a row.

**Deleted or renamed since.** `a_marked_row_with_one_cancelled_id_reserves_its_other_id`, in 8dd6f8ff.
