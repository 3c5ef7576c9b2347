# `vatrena pay` and a concurrent run with its reference in another field both pay

**Open. Found by** a model that worked on the code.

**Symptom.** `vatrena pay --reference X` is delayed after its lookups. A file has an equal transfer with X as its `InstrId`, or as its UETR if X is a UUID. Both settle.

**Cause.** `pay` only reads the reservation of that `InstrId` and the aliases of that UUID. It writes nothing before its payment, so the file finds no claim. Python's `send_payment` has the same steps.

**Possible fix.** Both would make [the reservations of a file](bug-concurrent-moved-id-paid-twice.md), and withhold the payment if another version holds one. That adds a commit to the latency of every payment with a reference. It was not attempted.

**Tests.** `an_instruction_id_is_not_paid_while_an_attempt_of_pay_has_it_as_its_reference` and `a_uetr_is_not_paid_while_an_attempt_of_pay_has_it_as_its_reference` in `crates/cli/tests/payment_cases` are expected to fail.
