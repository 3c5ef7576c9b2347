# A repeated `pay` was rejected as expired, and the payment then settled

**Found by** a model that wrote none of the code.

**Symptom.** The first attempt was delayed and ended as unknown. The repetition had a clock two minutes behind, or added a `--deadline`. It exited with 3, and the first copy then paid.

**Cause.** The commands took the expiry of one signed copy for the end of the payment.

**Fix.** Without a deadline, an expiry is `unknown`. The state file records the expiry of each attempt before it is sent, and a deadline is final only once the claim is proven unused after all of them. The Python client keeps the same record in memory.

No client can know of an attempt from another machine. To exclude that, the expiry would have to consume the claim, which forbids the documented new attempt under it.

**Tests.** `deadline_is_not_final_while_an_earlier_attempt_is_valid` for the commands and Python, and `test_command_without_a_deadline_reports_no_expiry`.

**Cost.** Two more writes of the state file per command. [The record has a file of its own](bug-attempts-table-breaks-old-client.md).
