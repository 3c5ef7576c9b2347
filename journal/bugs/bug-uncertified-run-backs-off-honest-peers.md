# A long run of uncertified blocks made header sync back off from honest peers

**Found by** a model that wrote none of the code. **Fixed.**

**Symptom.** After header syncs were blocked for 40 s, a follower needed 13 s to catch up. That run was not repeated; the figures below are in virtual time.

**Cause.** A response contributes [at most 32 consecutive blocks without a certificate](../header-catch-up.md). In a longer run every honest response was therefore incomplete, and doubled its peer's back-off, up to 2 s for 32 blocks.

**Fix.** A response that adds at least 32 blocks restarts the back-off at its minimum of 50 ms. That pause, the limit and the peer's lower rank remain, so that a peer that strips certificates does not win every request.

| Honest peers, 1,600 blocks, round trip of 40 ms | Before | After |
|---|---|---|
| 1 | 32.96 s | 4.16 s |
| 7 | 9.39 s | 2.58 s |

**Tests.** `long_uncertified_run_does_not_increase_the_backoff_of_honest_peers` failed without the fix. `faster_peer_that_strips_certificates_supplies_no_long_run` passes before and after it.

**Cost.** A Byzantine peer that adds 32 proven blocks with each response can be asked every 50 ms, instead of every 2 s.
