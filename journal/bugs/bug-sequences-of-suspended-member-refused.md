# A file with sequences could not be paid for a suspended member's customer

**Found by** a model that wrote none of the code, by reading.

**Symptom.** Under another member's credential without `read-all`, `pay-file` exited with 1, although such customers can still pay.

**Cause.** Only the payer's account showed which sequences were used, and that credential cannot read it.

**Fix.** Each sequence of such a payer is looked up, with an expired cancellation as the proof of its key. So a sequence that another payment has used still refuses the whole file.

**Test.** `a_file_with_sequences_of_a_suspended_member_is_paid_once_without_read_all` in `crates/cli/tests/payment_cases/other_members.rs`.

**Cost.** One signature and one lookup for each such row. A retired sequence shows only when its row is sent. A network that release 0.1.0 launched still needs `read-all` for any such file.
