# `archive_unavailable` outlasted the repair of the newest archived file

**Found by** a model that wrote none of the code.

**Symptom.** A mounted archive lost its newest file, and the scan repaired the records. The node kept reporting `archive_unavailable`, also after a restart, and `change submit` refused a key replacement. That breaks O12.

**Cause.** The check probes the newest link of each archive, and nothing removed that link.

**Fix.** If a mounted archive has lost its newest files, the node starts a pass of the scan, waits until no index entry names them, and removes their links. The finding stays until then, since the records are unreadable.

The check that runs every second also assumed that no link is ever deleted, although the manual tells operators to delete some. It then stopped probing that archive, and found no later one above the gap. It now lists the segments again.

**Tests.** `loss_of_the_newest_archived_segment_is_reported_only_until_its_repair` in `crates/cli/tests/scan.rs`, and `the_monitor_probes_every_archive_after_the_deletion_of_a_link` in `crates/storage/tests/storage/archive.rs`.

**Cost.** One thread, one `stat` a second per store and archive, and one pass over the store's index after such a loss.

**Deleted or renamed since.** `the_monitor_probes_every_archive_after_the_deletion_of_a_link`, in 07e753a1.
