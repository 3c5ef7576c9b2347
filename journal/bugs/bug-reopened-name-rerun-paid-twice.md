# A rerun pays again after its payer's name has passed to another member

**Found by** a model that wrote none of the code.

**Symptom.** `bank-x.EUR` pays with ids as a customer of member-0. bank-x joins and opens that name. The unchanged file or command then pays again, from the new account. A rerun of the file under the renamed account's name was once seen to advise a new id for the paid row, which would also pay twice.

**Cause.** An id belongs to a member, and the commands take the member of the name's present holder. Only sequences pass to the next holder.

**Fix.** [No account is renamed](bug-new-member-settlement-account.md), so no name passes to another account. The code that resolved a name by height is deleted with the renaming.

**Test.** `repeated_payment_of_the_customer_returns_its_receipt_after_the_admission` in `crates/cli/tests/change_guards`.

**Cost.** That of the substitutes.
