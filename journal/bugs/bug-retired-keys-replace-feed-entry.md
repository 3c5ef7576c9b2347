# Retired keys could replace the content of a feed entry

Found by a model that wrote none of the code, and left open for its cost.

**Symptom.** A quorum of an ended epoch's keys and one lying node could show another transaction or outcome in a feed, also to a client that knew every change.

**Cause.** The present validators signed only a page's positions. The content rested on the result certificate of the ended epoch.

**Fix.** For entries of ended epochs, the assertion's digest also covers the result headers, which each signer reads from its own store. The client selects this by a field of the request, so that
older clients keep working; it computes the digest itself, so a node cannot fall back to the weaker one.

**Test.** `test_client_pays_while_every_validator_is_replaced` in the Python client forges an entry with the retired keys. The Rust client's tests cover only honest pages across changes.

**Cost.** Each signer reads one result record per block of an ended epoch in the page, so such a page has at most 512 blocks. Pages of the current epoch are unchanged. The time was not measured.
