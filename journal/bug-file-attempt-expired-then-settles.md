# A deadline was final although a row of a payment file was valid

**Found by** a model that wrote none of the code.

**Symptom.** A row ended as unknown, and `pay --deadline` repeated it and reported `expired`. The delayed row then settled.

**Cause.** Only single commands recorded their attempts.

**Fix.** Before `pay-file` sends, it records an upper bound on its expiries that applies to every claim; a record per row would rewrite the file for each. At its end, it restricts the bound to the claims of the unknown rows, if they are at most 256.

**Tests.** `deadline_is_not_final_while_a_row_of_a_payment_file_may_be_valid`.

**Cost.** Two writes per 10 s of a run. Until the bound has passed, an unrelated payment that misses its deadline can end as unknown.
