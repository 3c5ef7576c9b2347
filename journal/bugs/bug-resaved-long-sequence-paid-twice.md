# A re-saved CSV file with long sequences was paid again

**Found by** a model that wrote none of the code.

**Symptom.** LibreOffice Calc saved the sequence `20270109093000001` as `20270109093000000`, and the same command paid the row again.

**Cause.** A spreadsheet keeps 15 digits of a number. The reader checked that [a `payment_id` survives one](bug-resaved-ids-paid-twice.md), and accepted any sequence.

**Fix.** A sequence with more than 15 digits refuses its row. It is still looked up, so a file that was paid can be rerun. Refusing only sequences that end in zeros would refuse one counter in 10 or 100, and miss a program that rounds to a binary float.

**Tests.** `a_sequence_that_a_spreadsheet_has_rounded_is_not_paid` in `crates/cli/tests/payment_cases`, and the refusals in `crates/payment-file/tests/csv.rs`.

**Cost.** Version 0.4.0 accepted such files. Their sender needs shorter sequences, or a `payment_id` with a prefix, [for rows that were never sent](bug-long-sequence-advice-with-delayed-attempt.md). `vatrena pay --sequence` and the libraries accept every sequence.
