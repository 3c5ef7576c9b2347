# One validator made `lookup` report a forgotten use of an id

**Found by** a model that wrote none of the code.

**Symptom.** With `id_retention_days = 1`, a validator replayed the receipt of day 0 on day 5, so a rejected payment was reported as settled.

**Cause.** The clients accepted any receipt of the id, however old.

**Fix.** The proof of [bug-lookup-returns-superseded-receipt.md](bug-lookup-returns-superseded-receipt.md). A receipt that the network has forgotten by the day of that absence is no answer, since a later one may be forgotten too.

**Tests.** `lookup_returns_only_the_newest_remembered_use_of_an_id`, and `test_lookups_after_the_retention` in Python.

**Cost.** None beyond that proof.

**Deleted or renamed since.** `lookup_returns_only_the_newest_remembered_use_of_an_id`, in 526c6147.
