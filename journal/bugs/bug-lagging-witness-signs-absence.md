# A lagging validator signed the absence of a settled payment

**Found by** a model that wrote none of the code.

**Symptom.** By reading: f faulty validators and one whose execution lagged by over a second could sign "no such payment" for one that had settled up to `max_answer_age` earlier.

**Cause.** After a second, a witness stopped waiting for the blocks that it had finalized, and vouched for the asserted block alone.

**Fix.** A witness signs an absence only after it has certified every block that it had finalized when it was asked.

Balances have [a proof of the current height](bug-future-timestamp-stale-balance.md).

**Tests.** `absence_waits_for_its_height_and_for_the_finalized_height`.

**Cost.** An absence takes as long as the execution lag of the q-th fastest validator, and fails after 10 s.
