# After slow links have recovered, a withheld batch is fetched seconds late

**Found by** seed 1711001638 of the protocol simulator, in a search by a model. It is open.

**Symptom.** At f5f5088e, a batch did not settle within its bound of 3.5 s, although every link was fast again. The quorum needed one validator that had not assembled the block.

**Cause.** That validator's bulk links had delayed messages by up to 3 s, without a change of the reported round trips. Its estimate of [the delay in the send queues](../catch-up-under-load.md#duplicates-on-a-full-link) falls only with a time constant of 4 s.
The block also ordered a batch that its Byzantine owner had not sent to it, and the wait before that fetch was 3.83 s. The owner's rival batch arrived 10 ms after the block, too late to end the wait.
A sample is at most about 4 s, so the wait is at most about 6 s. Commits do not wait for it.

**Why it stays.** No fix was built for this release. The estimate's factor and decay were chosen by measurement: with a factor of 1, a decay of 1 s and a shorter timeout, a slow minority used 83 to 84% of its links instead of 89 to 90%.
Ending the wait when a rival arrives would pass the seed, but an owner need not send one. A fix must tell a drained queue from a full one without a request, for example by the age of the pushes that do arrive, and needs those measurements again.

**Test.** `withheld_batch_is_fetched_within_a_second_after_the_send_queues_have_drained` in `crates/lanes/tests/queue_delays.rs` is an expected failure. Its assembly takes 2.0 s instead of 81 ms.
The seed itself passes since an unrelated change of its schedule.
