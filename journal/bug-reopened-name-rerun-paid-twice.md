# A rerun pays again after its payer's name has passed to another member

**Found by** a model that wrote none of the code.

**Symptom.** `bank-x.EUR` pays with ids as a customer of member-0. bank-x joins and opens that name. The unchanged file or command then pays again, from the new account. A rerun of the file under the renamed account's name was once seen to advise a new id for the paid row, which would also pay twice.

**Cause.** An id belongs to a member, and the commands take the member of the name's present holder. Only sequences pass to the next holder.

**Open.** A fix must consult the ids of another member, which the new holder may not read, so it needs a ledger rule. Until then, rerun nothing under a name that was opened again.

**Test.** `rerun_under_a_reopened_name_does_not_pay_again` in `crates/cli/tests/change_guards` is expected to fail.
