# Python found a payment that 0.5.0 had not made as settled

**Found by** a model that wrote none of the code.

**Symptom.** `find_payment` returned the settled receipt of the `ReserveId` with which 0.5.0 held the id of a withheld or rejected payment.

**Cause.** Python applied the status table only to duplicates.

**Fix.** `compute_stored_status` decides every lookup, and raises `WithheldError` for such a reservation, as Rust reports it.

**Tests.** `test_status_of_a_lookup_equals_that_of_the_rust_library`, on the shared vectors.

**Cost.** An id that 0.5.0 added to a settled payment is withheld too, as in `vatrena lookup`.
