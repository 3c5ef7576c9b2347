# An attempt with a used UETR withholds a recurring row

**Open.** **Found by** a model that wrote none of the code. 73f0703 introduced it, and stays because it ends [a double payment](bug-undecided-id-cancellation-hides-payment.md).

**Symptom.** With R = 5, `RENT` is paid on day 0. On day 7, an equal attempt has `RENT` and another transfer's UETR. On day 14, the row `RENT` is `PDNG`.

**Cause.** The marker is dated at the attempt, as [after a rejection](bug-rejection-withholds-recurring-row.md). That entry has the expected failure for this cause.
