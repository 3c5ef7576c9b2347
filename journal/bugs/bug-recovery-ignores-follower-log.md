# The documented recovery hung if only a follower had the agreed block

**Found by** a model that wrote none of the code.

**Symptom.** Two of three validators lost their disks while the third was down. A follower had a settled payment, but no validator ever fetched its block, and the only documented way on dropped the payment.

**Cause.** The procedure assumed that validators fetch from every node. They fetch from no follower and no inactive member.

**Fix.** A follower's `data/` has a validator's formats, so step 4 copies it to a validator, and `confirm-log` says so on such a node. Making followers sources was rejected: a source gets only a share of the serving budget, where a follower needs the ledger's whole rate.

**Test.** `log_that_only_a_follower_has_continues_after_a_majority_has_lost_its_disks` in `crates/cli/tests/epoch_recovery/forks.rs` follows the steps.

**Cost.** A copy of the log by hand.

**Deleted or renamed since.** `log_that_only_a_follower_has_continues_after_a_majority_has_lost_its_disks`, in 5ee3083d.
