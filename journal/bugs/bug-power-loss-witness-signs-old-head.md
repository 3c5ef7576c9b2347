# After a power loss, a validator signed an old height as current

**Found by** a model that wrote none of the code, at 43a5a17, as a gap in [an earlier fix](bug-restarted-witness-signs-old-head.md).

**Symptom.** Of three validators, one was cut off, and the others settled a payment and lost power. One restarted. A second later, the head, a balance and a lookup were verified without that payment, in 9 of 12 attempts.

**Cause.** The witness took any block that was finalized since the start for a new one. The power loss had dropped the newest headers, so the lagging validator's old commit certificate finalized an old block again.

**Fix.** The witness waits for a block that is at least as late, by view and round, as the lock and the highest commit certificate at the end of start-up (C7).
A committed block has q validators with a durable lock on it or a later block. Start-up has the locks of q validators, so their highest bounds every earlier commit, unless all common ones are Byzantine or have lost that lock.
The validator's own write-ahead log would not do: it may be old, and a validator can finalize a block without logging it.
A lock that is never finalized blocks nothing, since any block of a later view passes the bound. Every block of a new epoch is above those of earlier ones.

**Tests.** `old_commit_certificates_do_not_restore_finality_after_a_restart` in `crates/consensus/tests/rules/recovery.rs`, and `validator_signs_no_assertion_until_its_finality_is_restored` in `crates/execution/src/tests/assertions.rs`.

**Cost.** A validator signs no assertion during its start-up, in which it does not vote either, or before the next finalized block.
