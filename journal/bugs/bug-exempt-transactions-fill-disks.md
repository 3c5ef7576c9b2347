# Transactions that are exempt from the quotas could fill the disks

**Found by** a model that wrote none of the code, by reading.

**Symptom.** A member could send freezes at 1 KiB/s to each validator, beyond its disk share and below `min_free_disk_mib`: 5.3 GiB a day with 64 validators. Once it had revoked 16,384 credentials, it could add 10 rejected revocations a second.

**Cause.** The allowance was sized for one validator and a short time. A revocation was expected to settle whenever its serial was new.

**Fix.** The burst stays at 128 KiB, and renews at 16 bytes a second: 1.4 MiB a day per validator, and 92 MiB with 64. A revocation beyond the limit is not exempt.

An allowance that never renews would bound the total, but a member that has used it could then approve no change on a full disk. Exempting only effective freezes bounds nothing, since keys and approvals can alternate.

**Tests.** `exempt_administration_stores_less_than_2_mib_a_day` and `revocation_beyond_the_limit_is_expected_to_fail` in `crates/api/src/screening.rs`.

**Cost.** A member beyond its quotas gets about 700 freezes per validator, and then one every 11 s.
