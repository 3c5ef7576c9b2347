# `restore` cannot be repeated once it has created a segment

**Found by** a model that wrote none of the code.

**Symptom.** After 16 of 25 kills, and after a success, the repetition failed with "already has a log".

**Cause.** The command refused the empty segments that it creates last.

**Fix.** It accepts segments without records in a restored directory, and skips each file that has its digests.

**Test.** `a_repeated_restore_downloads_no_part_again_and_replaces_no_log` in `crates/storage/tests/storage/store_checks.rs`. `the_store_replaces_a_lost_index_manifest_or_disk` now requires the repetition after each crash to succeed.

**Cost.** None.
