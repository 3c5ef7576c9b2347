# A UUID without hyphens was paid again under another column

**Found by** a model that wrote none of the code, at f416cba.

**Symptom.** A paid CSV file had UUIDs of 32 hexadecimal digits. With its column renamed between `uetr` and `payment_id`, it was paid again.

**Cause.** [The first fix](bug-uetr-as-payment-id-paid-twice.md) exempted references without hyphens, `InstrId`s, `vatrena pay`, and the payments of earlier versions.

**Invariant.** No transfer is paid or rejected if an equal one that was paid or withheld has one of its ids. An id is the same in every field, and a UUID in every spelling.

**Fix.** Each UUID of a payment is looked up under its aliases: the UETR, and the reference with and without hyphens in lower and upper case. That also finds the payments of clients that reserve nothing.
A file reserves each UUID that is not the row's UETR as a UETR, which covers the other spellings and concurrent files. `vatrena pay` reserves only the other spellings.

**Limits.** `vatrena pay` can [miss a concurrent payment](bug-concurrent-pay-moved-id-paid-twice.md) under another alias. A reference that an earlier version paid in another spelling, such as in braces, is found only under that spelling.

**Tests.** In `crates/cli/tests/payment_cases`: `a_uuid_is_paid_once_in_any_spelling`, `a_uuid_that_an_earlier_version_paid_as_a_reference_is_not_paid_again_as_a_uetr`, and `id_model.rs`.
The model sends 200 seeded sequences of edits through CSV files and pacs.008 messages, 30 of them also through `pay`, with and without retention. It checks each report against the invariant, and the balance after each step.

**Cost.** Up to four reads for each UUID, also for a UETR, which needed none. If one fails, nothing is sent.

A pacs.008 file of 10,000 transactions with a UETR and a `TxId` took 12.9 s, and 0.6 s with the client of 0.4.0. A second run under more load took 45.5 s and 1.6 s; with only a `TxId`, 16.9 s and 2.0 s.
These are single runs against four validators on loopback, on 32 cores with a load average above 150. They include the read of each `TxId` and the markers of attempts.
On an idle machine at 3d12c84, one run each against three validators, 20,000 CSV rows took 4.5 s with a `payment_id`, 14.0 s with a UETR and 16.2 s with both. One thread of the client verifies all proofs, so a larger quorum takes longer.
The reads stay, since earlier versions, `vatrena pay` and Python can pay a UUID as a reference without reserving its UETR.

**Deleted or renamed since.** `a_uuid_is_paid_once_in_any_spelling`, `a_uuid_that_an_earlier_version_paid_as_a_reference_is_not_paid_again_as_a_uetr`, in 8dd6f8ff.
