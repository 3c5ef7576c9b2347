# Defects that random resendings still show

**Open.** **Found by** models that wrote none of the code. Their fuzzers resend transfers with their ids moved between fields, on real processes. The tests are in `crates/cli/tests/payment_cases`.

## `vatrena pay` repeats a recently withheld row

**Symptom.** With retention, `vatrena pay` settles under the UETR of a row that was withheld three days earlier: 1 of 150 groups of versions.

**Cause.** A withheld row cannot renew a marker that is in force, and `vatrena pay` ignores a lapsed one. Reading lapsed markers would withhold the permitted reuse of an id after R + 1 days. Renewable markers need a new derivation in both clients. Neither was attempted.

**Expected failure.** `pay_does_not_repeat_a_row_that_was_withheld_just_before_its_markers_lapsed`.

## Concurrent versions withhold each other

**Symptom.** None of the versions with swapped ids is paid: 5 and 8 of 150 groups in two runs had a violation.

**Cause.** Each run reserves its `InstrId` and then finds its `TxId` reserved by the other. No reservation can be released. A fix was not attempted.

**Expected failure.** `one_of_two_concurrent_versions_with_swapped_ids_is_paid` submits the first run's reservations itself.

## A row that is withheld for a rejected row

If that row was a version of a settled payment, its ids could pay again. That is [fixed](bug-repeated-row-instrid-released.md).

The fuzzers still flag 13 of 3,500 groups, in which a later row with one of those ids is `ACSC` or `RJCT`. In none had a version settled before. A withheld row does not block an unsent one, so that a corrected file is paid: `a_rejected_row_with_a_repetition_is_paid_once_corrected`. If the correction has settled, such a row is [a second payment](bug-withheld-repetition-instrid-paid-after-correction.md).

**Deleted or renamed since.** `a_rejected_row_with_a_repetition_is_paid_once_corrected`, `one_of_two_concurrent_versions_with_swapped_ids_is_paid`, `pay_does_not_repeat_a_row_that_was_withheld_just_before_its_markers_lapsed`, in 8dd6f8ff.
