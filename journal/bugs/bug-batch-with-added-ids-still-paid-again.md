# A batch that gained an id column was still paid again after it was saved again

**Found by** a model that wrote none of the code, testing [the first fix](bug-batch-that-gains-ids-is-paid-again.md).

**Symptom.** The rows were paid twice, with exit code 0, if the spreadsheet had saved `2026-12-01` as `12/1/2026`, or if only one of the two runs had `--business-date`.

**Cause.** The marker hashed the readings of each date, and treated an absent `--business-date` as another date.

**Fix.** The marker has the day, the month and the year of a date in ascending order, which all notations share. Looking up each earlier notation would have multiplied the reads. A run with `--business-date` claims one marker with the date and one without, so only two different dates make a new file.

**Test.** `a_batch_whose_rows_gain_ids_is_paid_again_only_under_another_date` in `crates/cli/tests/payment_cases`.

**Cost.** A second `Void` for each paying member of a batch with `--business-date`, and twice the reads of markers. A file with ids whose rows differ from such a batch only in swapped parts of dates is refused until it gets a batch id.
