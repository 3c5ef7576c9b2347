# `recovery apply` drops reported blocks if a read of their segment fails

**Found by** a model that wrote none of the code.

**Symptom.** The last agreed blocks were only in a segment that no checkpoint listed. After 2 s of 503s for that object, `apply` succeeded with a shorter log. The network stayed in `lane_lag`, and a second recovery abandoned a confirmed payment.

**Cause.** Two failed reads of an unlisted segment counted as damage, which only `inspect` reports.

**Fix.** A failed request is an error for `inspect`, `apply` and `restore`, as it was for a listed segment. Only a missing object, a bad sector or a wrong checksum is damage.

**Test.** `failed_read_of_an_unlisted_segment_fails_the_application` in crates/node/tests/recovery/stores.rs.

**Cost.** An unlisted segment whose requests fail for good stops these commands until it is moved away. The error names it.
