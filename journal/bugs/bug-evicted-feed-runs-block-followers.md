# A node with a local feed index could not serve what the validators had evicted

**Found by** a model that wrote none of the code.

**Symptom.** At a follower without an object store, `vatrena feed` failed every time from a cursor before the validators' evicted runs.

**Cause.** The serving node sizes a page by its own index. A witness silently refuses a range with more than 8 of its evicted runs, and the node never tried a shorter one.

**Fix.** If a page of over 8 blocks is not certified within 750 ms plus four times the node's own search, the node also requests one of an eighth of its blocks, and so on every 250 ms, down to 8 blocks, which every witness accepts.
The first certified page is the answer. A stream keeps that length until the end of the original page. A reply with the witness's own limit would save the wait, but needs a new message, and a rule against liars.

**Test.** `a_node_with_a_local_feed_index_serves_what_its_witnesses_have_evicted`.

**Cost.** Such a page takes a second or two. While certification is that slow for another reason, a reader that is behind causes a few more assertions per page, under the permit of the whole page.
