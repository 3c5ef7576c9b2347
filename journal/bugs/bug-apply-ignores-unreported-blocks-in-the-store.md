# `apply` accepts a node whose unreported blocks are in its store

**Found by** a model that wrote none of the code.

**Symptom.** A member that had not reported applied the decision to its empty directory. The only copy of a confirmed payment was abandoned without a word.

**Cause.** The check for unreported blocks read only `data/`.

**Fix.** It reads the disk and the store together, and also the end of a store with another chain.

**Test.** `node_whose_store_has_unreported_blocks_is_refused` in `crates/node/tests/recovery/stores.rs`.

**Cost.** `apply` fails while the store is down.
