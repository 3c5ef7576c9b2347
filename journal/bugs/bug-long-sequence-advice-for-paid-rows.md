# The refusal of a file listed paid rows as having too long a sequence

**Found by** a model that wrote none of the code.

**Symptom.** Version 0.4.0 had paid a file with sequences of 17 digits. After a malformed row was appended, the error advised a shorter sequence for every paid row. A paid row with an edited amount got that advice too.

**Cause.** Sequences were looked up only if every row was legible, and the rows' refusals replaced the error of that lookup.

**Fix.** Before the errors of a file whose rows cannot be identified are listed, those of each row with a used sequence are removed. The payer's proof has the used sequences, so this takes no read. An edited row is reported as "already used by another payment" once the other rows are valid.

**Test.** `the_refusal_of_a_file_omits_the_rows_whose_long_sequences_are_used` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `the_refusal_of_a_file_omits_the_rows_whose_long_sequences_are_used`, in 4c2a55dd.
