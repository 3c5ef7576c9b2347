# One credential delayed the absences of its whole member

**Found by** a model that read the code.

**Symptom.** Thousands of lookups of one credential were queued ahead of those of the member's other systems.

**Cause.** All calls of a member waited in one queue for its 128 permits.

**Fix.** A credential holds or waits for at most 112 of them. Its further calls wait in its own queue.

**Test.** `the_backlog_of_one_credential_delays_no_other`.

**Cost.** One credential has an eighth fewer absences in flight.
