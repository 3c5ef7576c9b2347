# A reused id was absent while its new use was not certified

**Found by** a model that wrote none of the code.

**Symptom.** A lookup without a nonce returned an absence between the old and the new receipt.

**Cause.** The newest index entry hid the older one, and an uncertified entry counted as none.

**Fix.** An uncertified entry is an error of its own. The call waits for the certificate, and fails with `UNAVAILABLE` after 3 s. A `ReserveId` whose first settlement is unreadable gets `id_used` only if the index has the id.

**Tests.** `uncertified_reuse_of_an_id_does_not_hide_its_first_payment`.

**Cost.** While certification stalls, such a lookup fails instead of answering for an earlier height.

**Deleted or renamed since.** `uncertified_reuse_of_an_id_does_not_hide_its_first_payment`, in 526c6147.
