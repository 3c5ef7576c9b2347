# Nodes that each wait for a damaged result record do not serve each other

**Open.** **Found by** a model that wrote none of the code.

**Symptom.** Validators restart together, and each has a damaged result record at another height. After 10 s, each replays its log from height 1, although a peer has the record. No answer is wrong.

**Cause.** The transfer server gets the result store only when execution starts, and answers with no records until then.

**Fix.** None. Giving the server the store as soon as it is open is untried.

**Test.** `nodes_that_each_lack_another_result_record_resume_at_their_snapshots` in crates/cli/tests/state_transfer.rs is expected to fail.
