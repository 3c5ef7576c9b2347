# A minority omitted payments from a `read-own` log

**Found by** a model that wrote none of the code.

**Symptom.** After the committee grew, a third of the readers returned consecutive blocks without their payments, and without an error.

**Cause.** Both clients fixed the number of merged streams when the reader was created, before it had followed any change.

**Fix.** A reader merges q streams of the latest known epoch. If the epoch changes before a block is complete, it reads that block again from the new committee.

**Tests.** `scoped_log_is_merged_from_a_quorum_of_the_current_committee`, and `test_own_settlements_are_merged_from_a_quorum_of_the_current_committee` in Python.

**Cost.** One more stream for even n, and new connections at each change.
