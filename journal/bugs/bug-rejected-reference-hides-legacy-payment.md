# The reservation of a rejected reference hid a payment of version 0.4.0

**Found by** a model that wrote none of the code.

**Symptom.** A row with the `payment_id` X was rejected for funds. Version 0.4.0 paid the transfer with the `InstrId` X. A resending with that `InstrId` and another UETR was paid again.

**Cause.** The rejected row held the claim in which 0.4.0 would have left its trace. The resending found only a rejected holder, and became its successor.

**Fix.** A reference [no longer takes that claim](bug-reserved-reference-hides-legacy-payment.md).

**Tests.** `a_rejected_reference_does_not_hide_a_payment_of_version_0_4_0` in `crates/cli/tests/payment_cases`. With the program of 0.4.0 and a frozen payer, the resending was paid before the fix and withheld after it.

**Cost.** That of the linked fix.

**Deleted or renamed since.** `a_rejected_reference_does_not_hide_a_payment_of_version_0_4_0`, in 8dd6f8ff.
