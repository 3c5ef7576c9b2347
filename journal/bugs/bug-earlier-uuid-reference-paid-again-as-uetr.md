# A UUID that an earlier release paid as a reference was paid again as a UETR

**Found by** a model that wrote none of the code.

**Symptom.** Release 0.5.0 paid with a UUID as the reference. After the activation, a dated payment with that UETR moved the money again, and `lookup --uetr` denied the first.

**Cause.** The text encodings of a UUID were probed only for an undated payment, as if the horizon protected every dated one. It does not if the first payment had no date, or another one.

**Fix.** Protocol version 3 always probes the four encodings. Version 2 must replay unchanged, so its validators refuse a payment that only version 3 would find used. `lookup` tries the encodings. A lookup by the sender was the alternative: it costs four quorum-signed absences per payment, in each client.

**Test.** `every_outcome_agrees_with_the_reference` in `crates/execution/src/tests/id_histories.rs`, and `dated_payment_with_the_uuid_of_an_earlier_reference_is_never_new` in `crates/api/src/submission/screening.rs`.

**Cost.** On a network from before 0.6.0, a dated payment takes four more hashes and probes of the index per UUID, as an undated one did. Under version 2 the payment has no status until the activation, and a Byzantine validator or one of 0.6.0 can still order it.
