# Validators on slow links lagged by twice their delay

**Found by** a model, in the metrics of the workload `main` on 64 hosts.

**Symptom.** The four validators with bulk delays of 1 to 3 s were usually 3 s behind, and repeatedly 5 to 6 s. Each fetched 0.5 to 0.8 MB in 25 s, with no duplicate, and no node had shed a copy. So some copies were never sent.

**Cause.** A relay did not forward a batch that was already finalized, since its targets fetch it then. But a distant target first waits a round trip for the push, and its fetch takes another. Validators without clients relay for each other, and those include both the distant ones and the slow hosts, which read their input late.

**Fix.** A relay forwards a finalized batch to the targets whose round trip exceeds its median by 400 ms.

**Test.** `distant_validators_lag_by_their_delay_although_their_relays_stall` in `crates/lanes/tests/lagging.rs`. Its longest lag fell from 6.2 to 3.1 s.

**Limit.** A push that is lost for another reason still costs those round trips.
