# The date `27.03.15` was paid two months early

**Found by** a model that wrote none of the code.

**Symptom.** A row that was due on 2027-03-15 was paid in January, although `27/03/15` was refused.

**Cause.** A two-digit year could come first only between slashes.

**Fix.** That reading must be due under every separator. The forwarded date is unchanged, since it is a part of the identity of paid rows.

**Test.** `a_two_digit_year_may_come_first_under_every_separator` in `crates/payment-file/tests`.

**Cost.** A date whose day may be a future year, such as `31.12.26` or `31-Dec-26`, is refused as ambiguous, like `31/12/26`. Writing its year with four digits is no edit of a row.
