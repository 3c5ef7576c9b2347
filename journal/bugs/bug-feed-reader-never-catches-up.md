# A feed reader that was behind never caught up on a large network

**Found by** a model that wrote none of the code.

**Symptom.** With 13 validators and a feed of a tenth of one link, a reader that started 15 s late fell ever further behind.

**Cause.** A page has one second of its node's rate for reads, which starts at 5% of the link and grows only with use. The libraries left a node after each page that did not reach the head, so every node stayed at that rate.

**Fix.** A reader that is behind stays at a node for 20 s, while its pages have at least 16 KiB.

**Tests.** `feed_reader_that_is_behind_stays_at_each_node_for_a_bounded_time`, and Python's `test_reader_that_is_behind_stays_at_a_node_only_while_its_pages_are_large`.

**Cost.** A faulty node can slow a reader with a backlog for 20 s in its turn, instead of for one page.
