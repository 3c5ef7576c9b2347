# A lookup returned an earlier use of a reused id

**Found by** a model that wrote none of the code.

**Symptom.** With `id_retention_days`, a node that was cut off or lied answered with an old receipt, so a settled payment was reported as rejected, or the reverse.

**Cause.** Receipts were exempt from every freshness check, which assumed one receipt per id.

**Fix.** If the id can have been used again, both clients look it up once more, under the first date that the receipt does not cover. That yields a later receipt, or a signed absence. Nodes wait for `minimum_height` before they return such a receipt, and have that absence signed for whoever may read the newest use.

**Tests.** `lookup_returns_only_the_newest_remembered_use_of_an_id`, and `test_lookups_after_the_retention` in Python.

**Cost.** One signed absence per lookup of an id that is older than about R days, so that needs a quorum.

**Deleted or renamed since.** `lookup_returns_only_the_newest_remembered_use_of_an_id`, in 526c6147.
