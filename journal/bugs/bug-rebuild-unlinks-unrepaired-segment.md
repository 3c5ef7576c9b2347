# After an index rebuild, a node removed the link to an unrepaired segment

**Found by** a model that wrote none of the code. [An unreleased fix](bug-repaired-archive-stays-unavailable.md) had introduced it.

**Symptom.** A mounted archive briefly lacked each node's newest file of headers or results, while the nodes rebuilt that index. They removed their links, and so did not read the restored files.

**Cause.** A segment that no index entry named counted as repaired. An index that is rebuilt without a segment has no entries for its records either.

**Fix.** Before it removes a link, the node waits until it has the header, the batches and the results of every height up to the highest that any store has. An absent entry no longer counts as repaired.

**Tests.** `link_to_lost_headers_outlasts_an_index_rebuild` and `link_to_lost_results_outlasts_an_index_rebuild` in `crates/cli/tests/scan.rs`.

**Cost.** After such a loss, a node that is still fetching its log reports `archive_unavailable` until it has all of it.

**Deleted or renamed since.** `link_to_lost_headers_outlasts_an_index_rebuild`, `link_to_lost_results_outlasts_an_index_rebuild`, in 07e753a1.
