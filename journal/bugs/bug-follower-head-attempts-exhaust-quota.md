# Concurrent head proofs exhaust the quota of a distant follower

**Found by** a model that wrote none of the code.

**Symptom.** A follower of a follower is 1 s from the validators each way, and receives 300 concurrent `GetHead` calls with nonces. The 128 admitted calls fail after 10 s with `fewer than 2 validators have confirmed`,
at times twice in a row, and a `lookup` there takes 15 to 22 s instead of 2. At 0.5 s, no call failed. No answer is wrong.

**Cause.** Each call opens about 7 attempts. Validators never sign the early ones, which hold their slots in the upstream's `RequestQuota` until the nonce is certified, or for 10 s.
One requester gets 512 slots, and a node relays all requests of a follower as one requester. The attempt that could succeed is then dropped, as are the absences of that follower's other clients.
The test shows the exhaustion in one collector; the finder's network was not instrumented.

**Fix.** Up to 10 attempts with one nonce share a slot. Replacing the earlier attempt instead could cancel one whose signatures are in flight. The finder's network was not run again.

**Tests.** `head_attempts_of_a_follower_leave_capacity_for_its_absences` and `attempts_with_one_nonce_are_bounded_and_release_their_slots` in `crates/replica/src/assertions/tests.rs`.

**Cost.** A follower can keep 10,240 rounds open at its upstream instead of 1,024, and so take half of that node's capacity at a witness instead of a quarter.

**Deleted or renamed since.** `attempts_with_one_nonce_are_bounded_and_release_their_slots`, `head_attempts_of_a_follower_leave_capacity_for_its_absences`, in 990426f5.
