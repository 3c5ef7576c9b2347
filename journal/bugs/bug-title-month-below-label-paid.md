# A future month below the title line `Payment date` was paid at once

**Found by** a model that wrote none of the code.

**Symptom.** `Payment date March` was refused in January, but the same words on two lines were paid.

**Cause.** A month was assumed to be a period unless its own line had a word such as `date`.

**Fix.** An upcoming month is a period only if its line has no such word, and no line has a date label without a value. The current year applies to a month on any line.

**Test.** `a_future_month_is_a_period_only_if_no_title_line_can_make_it_a_date` in `crates/payment-file/tests`.

**Cost.** A title with an upcoming month and a label such as `Date of export` needs `--ignore-title`.
