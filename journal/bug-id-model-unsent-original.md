# The model of ids forbade the payment of an unsent original

**Found by** a model that worked on the code, with the seed 13 of `id_model.rs`.

**Symptom.** A row was rejected because another transfer had its UETR. An equal version with another spelling of its UUID reference was withheld. The first row was resent without the UETR and paid, which the model reported as "paid after a paid or withheld version".

**Cause.** The model was wrong. The first row had reserved its UUID, and its reference was unused, so the second was withheld for it. A row that is withheld for an unsent one must not block that one, or neither of two concurrent versions would be paid.
The transfer was paid once, by the remedy that the rejection names.

**Fix.** The model allows that payment only if no equal version is paid, and if a rejected one with the same spelling of the UUID reference precedes every withheld one. `docs/payment-files.md` states the exception.

**Test.** `only_the_unsent_original_is_paid_after_a_withheld_version` in `crates/cli/tests/payment_cases`.

**Cost.** None in the product.
