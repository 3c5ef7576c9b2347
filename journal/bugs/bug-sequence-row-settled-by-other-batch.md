# A row was settled by an equal row of another batch

**Found by** a model that wrote none of the code.

**Symptom.** Two batches of one day numbered their rows from 1. The second reported its first row as `settled`, which moved nothing. So did a dated file without a batch id, a dated row beside an undated one that executed on that day, and a row whose second date column was a month later.

**Cause.** Every holder with a sequence went to the rule for releases before 0.6.0, which compares only dates. The batch id counted only if the resending had one, and only the earliest date counted.

**Fix.** A row needs the holder's batch id, or both have none, whichever release sent it. Each of its dates needs a reading among the holder's. An encrypted holder is not from an earlier release. `--business-date` no longer turns off the comparison of the title of a batch without ids, and another remittance under a used sequence refuses the file, as the manual says.

**Tests.** `a_row_is_settled_only_by_a_payment_of_its_own_batch_and_dates` and `a_business_date_does_not_replace_the_title_of_a_batch_without_ids` in `crates/cli/tests/payment_cases`, and the vectors `row-omits-batch` and `other-second-date`.

**Cost.** The rerun of a dated file that drops its batch id is withheld, where it was settled.
