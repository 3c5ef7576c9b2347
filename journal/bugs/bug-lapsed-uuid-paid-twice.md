# Two versions with a lapsed UUID were both paid

**Found by** a model that wrote none of the code.

**Symptom.** With retention, another transfer had used a UETR R + 2 days earlier. One message had two equal transfers, with that UUID as the UETR of one and the `TxId` or `InstrId` of the other. Both settled.

**Cause.** The second found the UETR used and reserved only its marker. The ledger accepted the lapsed UETR for the first, so they shared no claim.

**Fix.** A row reserves a UETR whose lapsed use is no version of it, and then the marker.

**Test.** `two_versions_with_a_uuid_whose_other_use_has_lapsed_are_paid_once` in `crates/cli/tests/payment_cases`.

**Cost.** One more transaction for such a row. Like any reuse of a lapsed id, it hides the earlier use from lookups, so that one [gets a marker](bug-reserved-lapsed-uetr-hides-payment.md).

**Deleted or renamed since.** `two_versions_with_a_uuid_whose_other_use_has_lapsed_are_paid_once`, in 8dd6f8ff.
