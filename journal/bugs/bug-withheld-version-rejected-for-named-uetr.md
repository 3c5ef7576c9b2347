# A version of a withheld row was rejected

**Found by** a model that worked on the code, with the seed 23 of `id_model.rs`.

**Symptom.** A transfer was paid with one UUID as its `InstrId` and its UETR. Another transfer with only that `InstrId` was withheld. Resent with the UUID as its UETR, it was `RJCT`.

**Cause.** The withheld row's reservation names that UETR. The resending took it for its own, and let the use of the UETR decide, although that belongs to another transfer.

**Fix.** Only a withheld version reserves a UUID as a reference. Such a reservation withholds a payment if another transfer has settled under the id that it names: in files, in `vatrena pay` and in `send_payment`.

**Tests.** `a_version_of_a_withheld_row_is_not_rejected_for_the_uetr_that_its_reservation_names` in `crates/cli/tests/payment_cases`, and the Python test of that name.

**Cost.** One more read for such a payment.

**Deleted or renamed since.** `a_version_of_a_withheld_row_is_not_rejected_for_the_uetr_that_its_reservation_names`, in 8dd6f8ff.
