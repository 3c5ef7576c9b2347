# One lost disk and one unavailable store stopped the network

**Found by** a model that wrote none of the code, in its test of [the check of old disks](../stores-in-a-recovery.md). Release 0.6.0 does not have it.

**Symptom.** Of three validators, one ran on an empty disk, and one restarted on its intact disk while its store was down. Payments stopped for as long as the store was down. With the first validator down instead, they went on.

**Cause.** A validator whose store is down started beside a quorum only if no answer at all came from an unchecked disk. One such answer vetoed that for good, even after its sender had stopped, and so could a Byzantine validator. The veto guaranteed nothing, since its sender could have stayed silent.

**Fix.** It counts the answers from checked disks, and needs q − 1 of them.

**Test.** `a_disk_that_its_store_has_not_vouched_for_needs_peers_whose_disks_are_checked` in `crates/consensus/tests/rules/recovery.rs`. Its row with three checked answers and one other asserted the veto. It now requires the start, and a new row requires a wait with two checked answers and four others.

**Cost.** The same model then showed what the veto had caught by chance. Two of three validators return to old disks, the store of one is down, and the third has missed the later blocks. If all start together, the chain now forks, as it does in 0.6.0, and as it did with the veto if the validator whose store answers starts late. That takes more than f faults, and the halt took only one, so the fix stays. [The certificate of the store's block](bug-lagging-peer-vouches-for-old-disks.md) now closes it, since a liar cannot forge that.
