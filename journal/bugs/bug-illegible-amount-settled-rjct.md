# A settled transaction was `RJCT` when it was resent with an illegible amount

**Found by** a model that wrote none of the code.

**Symptom.** A settled pacs.008 transaction was resent with the amount `100,00`. Its UETR was reported as `RJCT` with `AM12`.

**Cause.** The reader dropped every field of a transaction without a legible amount, so none of its ids was looked up.

**Fix.** The reader keeps the other fields, and [the rule for all rejections](bug-marked-attempt-reported-rjct.md) applies, with the cost that is stated there.

**Test.** `an_illegible_field_does_not_reject_a_settled_transaction` in `crates/cli/tests/payment_cases`.

**Deleted or renamed since.** `an_illegible_field_does_not_reject_a_settled_transaction`, in 8dd6f8ff.
