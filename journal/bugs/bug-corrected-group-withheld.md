# Linked rows of a file can all stay unpaid

**Open.** **Found by** a model that wrote none of the code, once each with and without retention. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers.

| Messages | Result | Since |
|---|---|---|
| `Y,,U0 Z,,U0` with a future date, then `Y,,U1 Z,,U1` | Withheld until the repetition is removed | 30a563e |
| `,,U0 ,T, ,T,U0`, where the ledger rejects the first for its BIC | The others are withheld, also `,T,` alone | 30a563e |
| `Y,X,U0 Y,X,U1` with a future date, then `Y,X,U1` | Withheld | Earlier |

**Cause.** By reading, `describe_possible_payment` takes a UETR that was never sent for pending, and `withhold_surplus_rows` selects a row before the ledger has decided it.

**Fix.** None was attempted. 30a563e stays, since it ends five double payments. A row with new ids is paid.

**Test.** The expected failure `a_corrected_group_is_paid_although_it_keeps_its_repetition` in `crates/cli/tests/payment_cases/row_groups.rs` covers the first.

**Deleted or renamed since.** `a_corrected_group_is_paid_although_it_keeps_its_repetition`, in 8dd6f8ff.
