# The scan stopped at thousands of records that no peer could repair

**Found by** a model that wrote none of the code.

**Symptom.** The pass waited indefinitely, so later damage was neither found nor repaired.

**Cause.** The bound on the tracked records was also a bound on the pass.

**Fix.** After 10 s without a repair, the pass continues. It requests the repair of further damage once per pass, without tracking it.

**Tests.** `a_pass_ends_although_thousands_of_records_cannot_be_repaired` in `crates/cli/tests/scan.rs`.

**Cost.** The counts in `/status` then stay at about 4,096. The finding `damaged_data` is raised either way.
