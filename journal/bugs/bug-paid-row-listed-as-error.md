# A paid row was told to replace its id beside a row that could not be parsed

**Found by** a model that wrote none of the code.

**Symptom.** The error of a refused file listed a paid row, whose id today's rules refuse, as a duplicate from another file. A replaced id would pay it again.

**Cause.** With an unparsed row, the rows get no source, so each paid one differed from its own payment.

**Fix.** Without sources, a row that an equal payment may have settled is not listed. The file is still refused.

**Test.** `a_settled_row_whose_id_is_refused_today_is_no_error_of_its_file` in `crates/cli/tests/payment_cases`.

**Cost.** A true duplicate of another file is listed only once the other rows are corrected.

**Deleted or renamed since.** `a_settled_row_whose_id_is_refused_today_is_no_error_of_its_file`, in 8dd6f8ff.
