# The time of a denial could show that a sequence was used

**Found by** reading the code. No difference was measured with a warm cache.

**Symptom.** `wrong_key`, and a denied `GetSettlement`, were sent as soon as their lookup ended. For a used sequence or id that lookup reads a batch, so a slow answer showed that the account exists and has paid.

**Cause.** The lookup cannot be skipped: the submitter may learn the outcome of a transaction that settled before its key was replaced, and only the stored transaction shows whether this is that one.

**Fix.** Both answers wait until the next multiple of 100 ms after the work began.

**Test.** `denials_of_used_and_unused_sequences_wait_for_the_same_deadline`; without the fix, denials took 1 and 35 ms.

**Cost.** Those answers take up to 100 ms longer.

**What remains.** A lookup of over 100 ms still shows, and so can its load on other reads. Closing that needs an index by transaction id, which was not built.
