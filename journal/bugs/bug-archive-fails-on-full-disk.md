# `archive` could not free space on a full disk

**Found by** a model that wrote none of the code.

**Symptom.** On a full ext4 volume, every run failed to create its first link.

**Cause.** ext4 stores a link target of 60 bytes or more in a data block, and the link is created while the segment still exists.

**Fix.** Each store keeps a `reserve` file of 64 KiB, which `archive` deletes when a link does not fit, and then writes again. Truncating the segment first would need no file, but a crash could then leave neither the segment nor the link.

**Tests.** `a_link_on_a_full_disk_takes_the_space_of_the_reserve` in `crates/storage/src/archive.rs`. It simulates the full disk; the fix was also checked on a mounted ext4 image.

**Cost.** 192 KiB per node. A disk that filled under an earlier version has no reserve; deleting `data/scan` frees a few blocks.

**Deleted or renamed since.** `a_link_on_a_full_disk_takes_the_space_of_the_reserve`, in 07e753a1.
