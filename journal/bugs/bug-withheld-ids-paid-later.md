# The ids of a withheld row were paid in a later version

**Found by** a model that wrote none of the code.

**Symptom.** Version 2 of a paid row was withheld but reserved nothing, if it had another UETR, met only a reservation, or was in the same file. Version 3, with only the new id, was paid. A dry run could also disagree with the run, and any error of a reservation counted as success.

**Cause.** A withheld row kept its ids whenever it might be a new payment.

**Fix.** Every row that is withheld because of another reserves its unused ids before it is reported. If another transfer has one, it reserves a marker of that id and the transfer. A failed reservation is `unknown`. `pay` and Python do the same, and a dry run uses the same lookup as a run.

No client rule ends these:

| Case | Why |
|---|---|
| All ids replaced, a new batch id, or another member's account | It is identical to next month's payment |
| A forgotten id under a later date | The network was configured to forget it. `pay-file` looks as far back as the network knows |
| A program that signs its own transactions | The ledger would have to consume ids on `id_used`, which changes the replay of stored logs |
| An earlier binary gets a file, or its payment is resent with ids that it did not record | Nothing on the ledger links the two |

**Tests.** The [enumeration](../payment-enumeration.md#without-exceptions), `repeat_ids_within_a_message` in `crates/cli/tests/payment_cases`, and `test_no_id_of_a_withheld_payment_is_paid_later` in Python. `legacy_claims.rs` there has expected failures for the last two cases.

**Cost.** A withheld row that is in fact new needs all its ids replaced.

**Deleted or renamed since.** `repeat_ids_within_a_message`, in 8dd6f8ff.
