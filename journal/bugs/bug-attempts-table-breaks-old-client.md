# One unknown payment stopped the commands of 0.4.0

**Found by** a model that wrote none of the code.

**Symptom.** A client of 0.4.0 that shared `client.toml` failed with "unknown field `attempts`".

**Cause.** The record of attempts was added to the state file, whose readers refuse unknown fields.

**Fix.** [A cancellation](bug-retry-expired-then-settles.md) replaces that record.

**Tests.** `state_file_has_only_the_fields_of_version_0_4_0`.

**Cost.** None.

**Deleted or renamed since.** `state_file_has_only_the_fields_of_version_0_4_0`, in 658abfb4.
