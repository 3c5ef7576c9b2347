# With many concurrent readers, a node served no feed that its witnesses had evicted

**Found by** a model that wrote none of the code.

**Symptom.** Of 140 concurrent readers at a follower, none got such a feed within 30 s. 40 readers were served.

**Cause.** A page that the witnesses refuse holds its permit until its timeout, and each shorter page needed a further one. The shorter pages waited behind the whole ones, and the clients' retries kept the permits exhausted.

**Fix.** The shorter pages share the permit of their whole page, and are cut to its size.

**Test.** `a_shorter_page_shares_the_permit_of_its_whole_page` in crates/api/src/reads/feed/mod.rs. In a run of `a_node_with_a_local_feed_index_serves_what_its_witnesses_have_evicted` with 140 readers, none was served in 30 s before the fix, and all in 2.5 s after it.

**Cost.** One permit covers the few assertions of a page and its shorter ones, and no longer exactly one.
