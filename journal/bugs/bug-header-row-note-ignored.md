# A unit, currency, date or period in a CSV header row was ignored

**Found by** a model that wrote none of the code.

**Symptom.** Under `payer,payee,amount,payment_id,All amounts in cents`, 1250 was paid as 1250.00 EUR. With `Payroll November` and then `Payroll December` in that cell, December exited with 0 and moved nothing.

**Cause.** The heading of an empty unknown column was assumed to be a name. It reached no check and no digest.

**Fix.** Such headings are the last line of the title, unless each word is on a list of harmless column names. One that `--ignore-column` names counts as an ignored cell.

**Test.** The tests `a_note_in_the_header_row_*` in `crates/payment-file/tests` and `crates/cli/tests/payment_cases`.

**Cost.** An empty column with an uncommon name needs `--ignore-column`. A file with a note that an earlier version paid is withheld or refused in a rerun, as one with [an unrecorded title](bug-upgrade-ignored-title-rerun-withheld.md) is. Without the note it is reported as settled.
