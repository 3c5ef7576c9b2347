# One validator chose the reason of a final rejection

**Found by** a model that wrote none of the code.

**Symptom.** An expired payment was reported as `id_used`, although its reference was unused.

**Cause.** The command printed the last unproven report of any node as the reason.

**Fix.** The reason is what is proven: `expired`, or `sequence_retired`. The Rust library also derived `NoEffect` from a denial and one `wrong_key` report; that needs a quorum of reports.

**Tests.** `deadline_with_a_wrong_key_is_no_rejection`.

**Cost.** A payment with a deadline that failed for another cause has the reason `expired`. With a wrong key, its outcome is unknown.
