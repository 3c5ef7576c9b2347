# A marker confirms a guess of another payer's transfer

**Found by** a model that wrote none of the code.

**Symptom.** A credential with only the scope `submit`, with the key of one account at a member and the id of another payer's payment there, reserves the markers of guessed payees and amounts. The right guess gets `id_used`.

**Cause.** A transfer marker is an unsalted hash, and all payers of a member share its ids. With retention, each paid row has markers. Since [the reuse of a lapsed id reserves one](bug-reused-lapsed-id-hides-unmarked-payment.md), a single payment with only a UETR can have one too, which is a regression of that fix.

**Open.** No fix was attempted. Every client of the member must derive the same marker, and they share no secret for a salt. Without the marker, a payment can be made twice.

**Test.** `test_a_marker_does_not_confirm_the_transfer_of_another_payer` in `clients/python/tests/test_reused_ids.py` is expected to fail.

**Deleted or renamed since.** `test_a_marker_does_not_confirm_the_transfer_of_another_payer`, in 5eb76d6a.
