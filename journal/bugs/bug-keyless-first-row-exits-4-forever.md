# A group of a payer without a key makes every run exit with 4

**Open.** **Found by** a model that wrote none of the code, on real processes. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers unless stated.

**Symptom.** In `,X,U0 | ,,U1 ,X,U1`, every run of the second message by a client without the payer's key exits with 4.

**Cause.** The first row is withheld for the settled payment, and must reserve `U1`, which needs the key. It is a case of [a known class](bug-keyless-duplicate-row-exits-4-forever.md).

**Fix.** None. Exiting with 3 would report the row as withheld while `U1` is unreserved, so that a later row with only `U1` would pay again. A run with the key finishes.

**Tests,** in `crates/cli/tests/payment_cases/row_groups.rs`: `a_group_of_a_payer_without_a_key_is_not_unknown`, an expected failure.

**Deleted or renamed since.** `a_group_of_a_payer_without_a_key_is_not_unknown`, in 8dd6f8ff.
