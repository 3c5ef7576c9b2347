# A batch that gained an id column was paid again

**Found by** a model that wrote none of the code.

**Symptom.** Rows without ids were paid under a batch id. With an added id column and no batch id, they were paid again. 0.5.0 withheld them.

**Cause.** The two runs shared no id, and 0.6.0 had deleted the marker of the payer.

**Fix.** A batch without ids also claims the keyed digest of its rows and its `--business-date`. A file with ids and no batch id is refused if its rows have that digest without their ids. See [the options](../one-rule-for-dates-and-statuses.md#what-060-had-lost).

**Open.** A file whose rows change too is a new file, and a batch that no release since 0.7.0 has run has no such digest.

**Tests.** `a_batch_whose_rows_gain_ids_is_not_paid_again` in `crates/cli/tests/payment_cases`.

**Cost.** One more `Void` for each paying member of such a batch, and two or more reads for each of a file without a batch id.
