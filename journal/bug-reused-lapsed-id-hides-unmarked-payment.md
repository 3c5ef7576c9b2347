# The reuse of a lapsed id hid a payment without markers

**Found by** a model, as an untested lead.

**Symptom.** `vatrena pay --uetr U` settled. R + 2 days later, another transfer was paid under U. A row with the first transfer and U was then `RJCT`, and was told to take a new id.

**Cause.** Lookups return only the newest use of an id. Files of this version leave a marker within the transfer; single payments and version 0.4.0 leave none.

**Fix.** Before a row claims a lapsed id, it reserves that id's marker for the earlier transfer, unless that one has a marker of its own.
**Open:** `vatrena pay` and Python's `send_payment` do not, so they still hide such a payment. The same step would fix that where their credential can read the earlier receipt.

**Tests.** `a_row_that_reuses_a_lapsed_uetr_does_not_hide_an_unmarked_payment`, and the expected failure `a_command_that_reuses_a_lapsed_uetr_does_not_hide_an_unmarked_payment`, in `crates/cli/tests/payment_cases`.

**Cost.** With retention, one more read for each UETR and reference of a row that is sent, and more reads and at most one transaction for a lapsed one. The earlier transfer stays withheld for as long as the new marker lasts.
