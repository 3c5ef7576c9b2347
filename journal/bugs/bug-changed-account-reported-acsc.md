# A resending with another account was reported as `ACSC`

**Found by** a model that wrote none of the code.

**Symptom.** A paid transaction was resent without its `CdtrAcct` or `DbtrAcct`, or with a mistyped one. The account that it then named had no entry.

**Cause.** [An account that a row does not name](bug-transferred-bic-paid-twice.md) was the first payment's whenever their agents were equal, and an invalid account counted as not named.

**Fix.** That holds only for an absent account, and only if the first payment's is a settlement account. A row with an invalid account is withheld, since an earlier version may have accepted the name.

**Test.** `a_resending_with_another_account_is_not_settled` in `crates/cli/tests/payment_cases`.

**Cost.** A paid row whose account name has become invalid is withheld in a rerun.

**Deleted or renamed since.** `a_resending_with_another_account_is_not_settled`, in 8dd6f8ff.
