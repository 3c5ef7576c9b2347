# A statement listed each cancellation twice

**Found by** a model that wrote none of the code. No release has cancellations.

**Symptom.** `statement --include-rejected` had two equal rows for each expired payment.

**Cause.** A cancellation is a payment to the payer itself, and was listed as a debit and as a credit.

**Fix.** A rejected payment to the payer itself is one entry.

**Test.** `crates/cli/tests/attempts.rs` counts the rows.

**Cost.** None.
