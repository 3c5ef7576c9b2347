# The timeouts of one block could exceed the size of a result record

**Found by** a model that wrote none of the code.

**Symptom.** By reading: if 74 members each had 65,536 open reservations during an outage, the next block had 56 bytes of results for each, above the 256 MiB of a record. No node could have stored it.

**Cause.** The reservations of a member were bounded, but not the resolutions of a block.

**Fix.** Under protocol version 3, a block times out at most 100,000 reservations, and the next blocks take the rest. An answer now checks the deadline itself. A lower limit per member was the alternative, but it would have shrunk with the committee.

**Test.** `timeouts_of_a_block_are_bounded_and_a_deferred_one_takes_no_answer` in `crates/ledger/tests/ledger/clearing.rs`. The oversized record itself was not reproduced.

**Cost.** After a mass timeout, funds are released up to one block later per 100,000 reservations.
