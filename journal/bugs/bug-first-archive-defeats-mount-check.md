# One node's first `archive` disabled the mount check of the others

**Fixed in 0.6.0** by the identity that [the manifest](../manifest.md) records. Test: `nothing_is_written_below_a_mount_point`. The rest describes 0.5.0.

**Found by** a model that wrote none of the code.

**Symptom.** Three nodes shared an archive directory, which was not mounted. One had no archived segment yet, and wrote below the mount point. The other two then did too, with status 0. The next mount hid every copy of those blocks. That breaks O7.

**Cause.** Any `*.segment` file in the directory counted as proof of a mount, so a dangling link counted as a lost file. Reads and the rebuild of an index made the same inference.

**Fix.** Only a file to which one of the node's own stores links is that proof. The missing file is checked again afterwards, since the archive may have been mounted in between.

**Test.** `only_a_file_of_the_same_node_shows_that_an_archive_is_mounted` in `crates/storage/tests/storage/archive.rs`.

**Cost.** If a shared archive loses every file of one node, with their [markers](bug-shared-archive-only-file-unrepaired.md), that node fetches them only after its operator deletes the links, as with an archive of its own. A failed read takes three `readlink` calls per foreign file that it lists.

**Limits.** The first run of a node still writes below the mount point: nothing distinguishes that from a new, empty directory. A node copied with `cp -RL` has segments equal to its origin's, whose copies have the same names, so its first run can still mislead the origin. That case is open: `the_files_of_a_copied_node_do_not_show_that_an_archive_is_mounted` is expected to fail.

**Deleted or renamed since.** `nothing_is_written_below_a_mount_point`, in 222d7767; `only_a_file_of_the_same_node_shows_that_an_archive_is_mounted`, `the_files_of_a_copied_node_do_not_show_that_an_archive_is_mounted`, in 07e753a1.
