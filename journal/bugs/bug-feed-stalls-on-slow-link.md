# The Rust feed reader never got a page on a slow link

**Found by** a model that read the code.

**Symptom.** `read_page` timed out on every attempt.

**Cause.** Every 2 s it asked more nodes for the same large page, and their answers shared its link.

**Fix.** Each hedge asks one more node, for an eighth of the size (`max_bytes`), and the reader continues with the size that has arrived first. It doubles that while no hedge wins. Longer timeouts would have let faulty nodes stall it.

**Test.** `feed_reader_advances_on_a_slow_link`.

**Cost.** One field of `GetFeed`. After a silent node, a few pages are smaller.
