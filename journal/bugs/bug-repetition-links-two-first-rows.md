# A row is paid although a repetition links it to a settled one

**Fixed.** **Found by** a model that wrote none of the code, on real processes. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers unless stated.

**Symptom.** `,,U0 | ,,U0 ,T, ,T,U0` paid twice.

**Cause.** `pay-file` assumed that the first row with a claim can be decided by its own ids, and each repetition by one pointer to it. A repetition of two rows did not link them.

**Fix.** `row_groups.rs` replaces the pointers by groups: the equal transfers of a file that any id in any field links, transitively. `resolve_repeated_rows` looks up every id of every row of a group, and every id that their reservations name. No row is sent if one leads to a payment that has settled or may settle. Otherwise `withhold_surplus_rows` leaves at most one to send. Sending no row of a group with differing ids would be simpler, but the documentation promises that the first valid one is paid.

**Tests,** in `crates/cli/tests/payment_cases/row_groups.rs`: `a_row_that_a_repetition_links_to_a_settled_one_is_withheld`, `one_of_two_new_rows_that_a_repetition_links_is_paid`.

**Cost.** Every file hashes and sorts its ids, which temporarily takes 24 bytes for each. Only rows in a group make further lookups.

**Deleted or renamed since.** `a_row_that_a_repetition_links_to_a_settled_one_is_withheld`, `one_of_two_new_rows_that_a_repetition_links_is_paid`, in 8dd6f8ff.
