# Headers that an unchecked start had stored hid an old disk

**Found by** a model that wrote none of the code, in the last check of 0.7.0.

**Symptom.** Over f validators returned to old copies of `data/`, whose stores had later blocks. None started as after a lost disk, the network continued, and a settled payment was gone. It had two triggers:

- A change had happened after the last sealed block. Each start stores the blocks around the changes in `known-changes`, which is outside `data/`.
- The validators started while their stores were not mounted, waited, stored a peer's headers, and were restarted with the stores.

**Cause.** The check took the highest header on the disk for the age of the write-ahead log. But a process stores headers before its disk has passed the check.

**Fix.** Before a start writes any header, it records the disk's height in `data/unchecked-height`. Later starts keep that record, and the store is compared with it. It is deleted once the check has passed, before the node uploads anything.
A recovery voids it, since that replaces the write-ahead log. A damaged record counts as height 0.

**Test.** `headers_that_an_unchecked_start_has_stored_do_not_hide_an_old_disk`, on real processes.

**A gap in the fix,** found by another model: a nearly full node evicts before its start. That compared the fetched headers with the store, and the verified height counted beside the record. The record now covers both heights.
The test is `an_eviction_before_the_start_does_not_hide_an_old_disk`.

That eviction also uploads, so an intact disk that had fetched blocks without a check then looked old. The eviction now performs the check first. The test is `uploads_before_a_start_do_not_make_an_unchecked_disk_look_old`.

**Cost.** A validator with a store writes and deletes one small file at each start. If it is killed before a check has passed, runs 0.6.0 for a while and is upgraded again, it starts once as after a lost disk.
