# Each `pay` started a new sequence range

**Found by** a model that wrote none of the code.

**Symptom.** With another member's `submit` credential, every command drew a random sequence, until the member's pool of ranges was empty. Concurrent first commands started several ranges too.

**Cause.** The proof that a generated sequence is unused was always denied to that credential, and a failed lookup starts a new run. Reading and starting a run took the lock separately, and the unit test had been changed to start its run first, which hid that race. An unknown outcome also abandoned the run.

**Fix.** Nodes [prove the absence to the holder of the payer's key](bug-other-members-credential-deadline-unknown.md). One update starts a run and reserves from it. A run is abandoned only after a failed lookup, a used sequence or a report of `sequence_retired`, and only if no concurrent command has replaced it.

**Tests.** `other_members_credential_keeps_one_range_and_proves_an_expiry`, and `concurrent_updates_lose_nothing` in its original form.

**Cost.** The first command of a run makes a lookup too. Nodes of 0.4.0 still deny it to another member's credential, so upgrade them first.
