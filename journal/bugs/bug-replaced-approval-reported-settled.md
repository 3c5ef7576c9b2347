# Repeating `change submit` waited for a change that nobody could complete

Found by a model that wrote none of the code.

**Symptom.** After a member had approved a directory, each repetition timed out with "the approvals are in the log".

**Cause.** The receipt of an approval counted as a present approval, although the ledger keeps only a member's latest one.

**Fix.** While it waits, the command reads the proven approvals in the members' accounts. Without a majority it names the members that must approve again, and exits with 3.

**Test.** `replaced_approval_is_named_and_can_be_renewed` in `crates/cli/tests/change_guards`.

**Cost.** One read per member and poll.
