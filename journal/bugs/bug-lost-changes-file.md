# A node without its changes did not start

Found by a model that wrote none of the code.

**Symptom.** With `data/changes` lost or damaged, or a new disk after a key replacement, every start exited with status 1, although the manual says that peers supply the changes.

**Cause.** The node identified itself, and opened its stores, in the last epoch that it knew, and could ask a peer only afterwards. It took an absent file for a network without changes.

**Fix.** There are two copies, and the scan repairs both. After any failed start, the node asks every validator's API for later changes, and starts again if it gets one. If its write-ahead log or a key file
implies a later epoch, it keeps asking. The API identifies the caller by the signing key, since a node with only new keys does not know its member.
A validator also answers its own followers. A follower of followers [asks its upstreams](bug-follower-of-follower-lost-changes.md).

A change was also dropped if any thread failed while the node stopped for it. It is stored in that case too; that was found by reading, and has no test.

The same calls were refused in epoch 0, where there is no change to give, and appeared as `clients_refused` during an outage. They worked in every later epoch. They are answered in epoch 0 too.

**Tests.** In `crates/cli/tests/epoch_recovery/lost_files.rs`: `node_without_its_changes_waits_for_a_validator_that_has_them`, `current_keys_and_the_first_genesis_file_replace_a_lost_disk`, `follower_without_its_changes_starts_after_an_admission`, `scan_repairs_both_copies_of_the_changes`
and `transport_key_may_ask_for_changes_before_the_first_one`.

**Cost.** A start that fails takes up to 2 s longer. A node that waits for a change has no status page, only its log.
