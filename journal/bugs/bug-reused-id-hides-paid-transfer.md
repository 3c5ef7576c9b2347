# With retention, the reuse of an id hid its earlier payment

**Found by** a model that wrote none of the code.

**Symptom.** Another transfer had reused a lapsed `TxId`. The first transfer was resent under a past date that its ids still covered. It was rejected as `id_used`, or paid again if only its `InstrId` was kept.

**Cause.** Two uses can cover one date, and lookups return the newer. The clients took it for the only one.

**Fix.** An earlier use cannot cover the date of the newer, which would not have executed. So a receipt is the only use for its own date and later ones. For an earlier date it proves no rejection: `pay-file` withholds the row, and the libraries report an unknown outcome.

A fuzzer found the same for a resending under a current date, which files withhold for as long as they find the id. So each id of a paid or a withheld row also gets a marker within its payer, payee and amount. No other transfer can renew or hide it, and a row that has one is neither sent nor rejected.

**Limits.** `pay` and Python make no such markers. A credential that cannot read the newer use does not learn its date, and gets `id_used`.

**Tests.** `a_later_use_of_an_id_makes_no_backdated_resending_new_or_rejected` and `the_reuse_of_a_lapsed_id_makes_no_current_resending_new_or_rejected` in `crates/cli/tests/payment_cases`, and `test_a_use_with_a_later_date_proves_no_rejection`.

**Cost.** With retention, a payment whose id another transfer has used under a later date is unknown or withheld, even if it is new. A file costs one more read and one more transaction for each id.

**Deleted or renamed since.** `a_later_use_of_an_id_makes_no_backdated_resending_new_or_rejected`, `the_reuse_of_a_lapsed_id_makes_no_current_resending_new_or_rejected`, in 8dd6f8ff; `test_a_use_with_a_later_date_proves_no_rejection`, in 5eb76d6a.
