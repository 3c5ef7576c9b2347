# `pay-file` reported a row that was paid like a rejected one

**Found by** a model that wrote none of the code.

**Symptom.** A withheld row had the status `duplicate` and exit code 3, which means a final rejection. Under a sequence or a funding reference, `--json` did not name a withheld payment, and `--receipt` wrote the settled receipt of another transaction.

**Cause.** The report mapped two statuses to one word, and derived the exit code from that.

**Fix.** `withheld` and `pending` are statuses and counts of their own, with exit code 4. Every command describes a withheld transaction with one function, and writes only a transaction's own receipt.

**Tests.** `a_withheld_row_differs_from_a_rejected_one_in_every_output` and `every_command_names_a_withheld_payment_and_writes_no_receipt_of_another` in `crates/cli/tests/payment_cases`.

**Cost.** A scheduler that repeats a file until its exit code is not 4 must stop on the count `withheld`.
