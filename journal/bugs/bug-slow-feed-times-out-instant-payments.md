# One validator kept a feed 15 s behind

**Found by** a model that wrote none of the code.

**Symptom.** Most incoming instant payments timed out.

**Cause.** A reader stayed for 20 s at a node that sent 8 KiB per page, however far it fell behind.

**Fix.** That time is 2 s after a current page, and doubles up to 20 s with each node that does not bring the reader to the head. Python has the same rule.

**Test.** `a_feed_soon_leaves_the_first_node_that_holds_it_back` in `crates/client/tests/client/slow_link.rs`; `test_reader_soon_leaves_the_first_node_that_holds_it_back` in Python.

**Cost.** A long catch-up changes its node four times in its first 30 s. Three such liars in a row can still hold a reader back for longer than an instant payment's timeout, once.
The expected failure `faulty_nodes_in_a_row_hold_a_reader_for_less_than_the_timeout_of_an_instant_payment` passes their pages to the reader in virtual time. The doubling stays, since a node's rate for reads grows only while it is used.
