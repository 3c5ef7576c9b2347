# The loss of a node's only archived file counted as an unmounted archive

**Found by** a model that wrote none of the code. [An unreleased fix](bug-first-archive-defeats-mount-check.md) had introduced it for shared archives.

**Symptom.** A mounted archive lost the only file of one node. The scan did not fetch its records, and `archive` refused to run.

**Cause.** The only proof of a mount was another file to which the node links.

**Fix.** `archive` writes an empty `.marker` file beside each copy. A marker without its copy proves the loss.

**Test.** `the_loss_of_the_only_archived_file_differs_from_an_unmounted_archive` in `crates/storage/tests/storage/archive.rs`.

**Cost.** One more inode per copy. An operator who moves copies from below a mount point must move the markers too, or that directory counts as the mounted archive.

**Limits.** If the markers are lost as well, or an earlier release wrote the copies, the directory has nothing of this node, like a mount point. The operator then deletes the links.

**Deleted or renamed since.** `the_loss_of_the_only_archived_file_differs_from_an_unmounted_archive`, in 07e753a1.
