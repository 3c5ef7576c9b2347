# A `read-own` log reader missed the revocation of its credential

**Found by** a model that wrote none of the code.

**Symptom.** With an even number of validators, the reader ended as unavailable after its timeout, instead of as denied.

**Cause.** A denial needs q validators. The other q - 1 streams occupy theirs, so one stream could ask only n - q + 1.

**Fix.** Once more than n - q have denied access, the stream asks the occupied validators too. It counts their denials, and discards their blocks.

**Tests.** `scoped_log_of_an_even_committee_ends_with_the_denial_of_a_revoked_credential` and `test_own_settlements_of_an_even_committee_end_with_a_denial`.

**Cost.** None.
