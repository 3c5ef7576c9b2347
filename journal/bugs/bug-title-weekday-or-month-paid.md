# A title with a weekday, a month or a compact date was paid at once

**Found by** a model that wrote none of the code.

**Symptom.** "Due by Monday", "Due in February", "Value date 02.28.27", "Payment run 15022027" and "EUR 000 payments" were accepted.

**Cause.** The reader took them for a name, a period, a sum, a labeled number and a count.

**Fix.** A weekday is no name. Beside a word such as `due`, a month without a year must be at most five months past. A sum has groups of three digits, a labeled number has no reading as a date, and a count does not look like a unit. A month that only names a period, as in "Payroll for February", is accepted.

**Test.** `a_title_applies_or_refuses_the_file` in `crates/payment-file/tests`.

**Cost.** A title with a batch number of six or eight digits may need `--ignore-title`.
