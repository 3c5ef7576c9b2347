# A repetition that omitted its remittance was withheld

**Found by** a model that wrote none of the code.

**Symptom.** `pay --reference` and Python got the first outcome in 0.5.0, and were withheld in 0.6.0. A remittance in another normal form was withheld too, against `pay --help`.

**Cause.** One comparison served rows of files and single payments, and compared bytes.

**Fix.** A single payment may omit each detail, and texts are compared in their normal form. A row of a file still states all of its details.

**Tests.** `a_repetition_that_omits_details_gets_the_first_outcome` in `crates/cli/tests/payment_cases`, and the vectors `omitted-details`, `row-omits-details` and `other-normal-form`.

**Cost.** None. A client that cannot read the first payment still withholds the repetition.
