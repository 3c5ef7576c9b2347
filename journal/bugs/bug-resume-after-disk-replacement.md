# Resuming members that had replaced their disks halted the network

Found by a model that wrote none of the code.

**Symptom.** Two of three members replaced their disks while suspended, and fetched the whole log. Once resumed, both waited for f + 1 peers with a write-ahead log, of which there was one.

**Cause.** Only consensus wrote the mark that a log is complete, and a suspended node runs none. No status showed that.

**Fix.** The node of an inactive member writes the mark once it has verified a block of its epoch that is dated after its start plus the skew, and not in the future: it cannot have voted in a later epoch. `change submit` does not count a node without the mark.

**Test.** `members_that_replace_their_disks_while_suspended_vote_when_resumed` in `crates/cli/tests/change_guards`.

**Cost.** The argument assumes that the node's clock is within the skew. While the log is dated ahead, no mark is written.
