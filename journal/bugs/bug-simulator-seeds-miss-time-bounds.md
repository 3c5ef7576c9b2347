# Two simulator seeds missed a time bound

**Found by** a campaign of 100,000 seeds. Neither forks or loses a payment. `crates/simulator/tests/time_bounds.rs` keeps both, and `crates/consensus/tests/cluster/time_bounds.rs` has the directed tests.

## 610035222: a slow sync extended the deadlines for good

**Cause.** Every deadline includes four times the moving average of the own syncs, and only another sync updated it. One validator's disk took 1 s for a sync, and recovered as the view of a silent leader
became active. That leader caused no further sync, so the validator's first deadline stayed at 1.9 s instead of 0.6 s, and its blame was needed. A sync of a minute would have given the leader a minute.

**Fix.** The average counts only up to the longest sync of the last second, in which a correct leader causes one. The checker is unchanged.
**Test.** `completed_slow_sync_does_not_delay_the_replacement_of_a_silent_leader`. **Cost.** None found; `persistently_slow_disks_replace_no_leader` guards the other direction.

## 610026642: a corrected clock did not vote

**Cause.** Validator 3 started with its clock 970 s behind, became the leader, and committed a block of that date with the two Byzantine validators. To it, the correction was a forward step of over ten minutes,
which ledger time follows after 1/100 of its size. Until then it deferred every proposal as dated in the future, and every commit needed it. Only a finalized block could show it the time, and none could be finalized.

**Fix.** A proposal that f + 1 peers have echoed proves its time as a finalized block does: a correct validator has accepted it. With an even n, as with 64, the correct peers always suffice.
**Tests.** `corrected_clock_votes_once_f_plus_one_peers_have_echoed_a_block_of_that_time` (30 s before), and `a_step_of_the_wall_clock_is_followed_only_after_f_plus_one_echoes_of_that_time`. **Cost.** None.

**Open: an odd n with f faulty validators,** as in this seed. Only f peers echo. The validator sees the same if those are Byzantine, and its own clock has stepped forward with a wrong time source;
its silent peers are then the correct ones, which refuse the block. Following the step would date the log in the future and expire every payment, so it waits.
`corrected_clock_votes_at_once_while_f_validators_of_an_odd_committee_are_down` is expected to fail. A restart, followed by `vatrena member confirm-clock`, ends the wait.

**So this seed passes through an allowance of the checker.** docs/protocol.md counts a validator as faulty that "has restarted with a clock over ten minutes behind and knows no block of the last ten minutes".
A first version excused every blame for 1/100 of the step, even with an even n; a model that did not write it judged it too wide. Now the allowance ends as soon as that validator finalizes a recent block.
Blames among the others are excused, and the end of the faults is postponed, only while at most f of them are correct. The payments' time bound is suspended meanwhile, as for any faulty honest validator.
`corrected_clock_is_no_fault_although_the_last_block_is_dated_in_the_past`, [since replaced](../fixed-deadlines.md#tests-that-changed), ran the seed without the allowance, and is expected to fail.

**Deleted or renamed since.** `corrected_clock_is_no_fault_although_the_last_block_is_dated_in_the_past`, in 437d755d.
