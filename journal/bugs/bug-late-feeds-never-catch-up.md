# Feeds that were two seconds late never caught up

**Found by** a model, in a run of `main-instant` on 64 hosts.

**Symptom.** Settlements took 373 ms, but the creditor's notice 6.4 s, and a third of the payments timed out.

**Cause.** Busy hosts could not use their limit on reads, and winning hedges started further ones. A feed that was behind the cache then read nearly every batch from the disk, one at a time. Its bank's late answers made the other feeds do the same.

**Fix.** [The journal](../instant-feeds-on-hosts.md) lists the changes.

**Test.** `reads_reach_their_initial_limit_on_a_thread_that_waits_for_a_core`, `hedges_that_win_without_lowering_the_age_are_few` and `executed_batches_with_a_reserve_stay_within_their_capacity_and_age`.
