# `archive` wrote below the mount point of an unmounted archive

Found by a model that wrote none of the code.

**Symptom.** With the archive unmounted, `--to` a new directory inside or beside it succeeded. The next mount would hide the copies.

**Cause.** The check covered only links into exactly the target directory.

**Fix.** It covers every archive whose longest existing prefix contains the target, on the same device.

**Test.** `every_directory_that_the_next_mount_would_hide_is_refused` in `crates/storage/tests/storage/archive.rs`.

**Cost.** If the mount point itself is missing, other directories of its parent's file system are refused too, until it is created again.

**Deleted or renamed since.** `every_directory_that_the_next_mount_would_hide_is_refused`, in 07e753a1.
