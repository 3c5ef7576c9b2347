# Python reserved no added id after the deadline

**Found by** a model that wrote none of the code.

**Symptom.** A repetition with an added UETR after its deadline raised `OutcomeUnknownError`. The UETR alone was then paid.

**Cause.** Only the path of `id_used` reserved ids.

**Fix.** Every path that finds a version [reserves the other ids](bug-withheld-ids-paid-later.md). A denied lookup counts as another payer's id only if the credential can still read an unused one.

**Tests.** `test_no_id_of_a_withheld_payment_is_paid_later`.

**Cost.** Up to four lookups before a rejection.
