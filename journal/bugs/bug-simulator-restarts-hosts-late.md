# The simulator restarted hosts later than its fault model allows

**Found by** a campaign of the 100,000 seeds from 910000000, at 8acd474. Seed 910004416 forked, and all others passed.

**Symptom.** Three of seven validators were Byzantine. One correct validator was stalled while the other three committed a block, and then all four lost power. The stalled one returned at once, and the others 58 s later.
It committed a rival with the Byzantine ones. That is [a late return](../limits-of-the-fault-model.md#validators-that-return-late-from-a-total-power-loss), which no protocol survives, and which this fault is meant to exclude.

**Cause.** The simulator defers a restart until shortly before the last stall ends. It restarted the hosts in order, so the stall deferred those before the stalled host, and ended before that host's own restart.

**Fix.** The power loss ends all stalls first. Consensus and the checker are unchanged.

**Test.** `all_hosts_return_in_time_from_a_power_loss_during_a_stall` in `crates/simulator/tests/simulation.rs`.

**Cost.** None.
