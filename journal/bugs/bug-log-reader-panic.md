# The log reader panicked once a member was inactive

**Found by** a model that wrote none of the code.

**Symptom.** `log --follow --transactions` aborted with "a node has the best rank" when the validators restarted, or when a change shrank the committee.

**Cause.** The reader ranked suspended and removed members too, and the policy then refused the best one. A scoped reader also kept its first number of streams.

**Fix.** It ranks only active members, and has no `expect` on the choice. A scoped reader [starts anew in each epoch](bug-scoped-log-witness-count.md).

**Tests.** `log_reader_outlasts_an_outage_after_a_suspension`.

**Cost.** None.
