# A rejected row was paid after a version was withheld for it

**Found by** a model that worked on the code, with the seed 13 of `id_model.rs`.

**Symptom.** A row was rejected because another transfer had its UETR. An equal version with another spelling of its UUID reference was withheld. The first row was resent without the UETR and paid, which the model reported as "paid after a paid or withheld version".

**Cause.** The rejected row had reserved its UUID, although it could never be paid. The model first got an exemption for this case, which hid the fault.

**Fix.** A row with a used id [reserves nothing](bug-rejected-row-keeps-reference-reserved.md), and the exemption is removed.

**Tests.** `no_rejected_row_is_paid_after_a_withheld_version` in `crates/cli/tests/payment_cases`.

**Cost.** That of the linked fix.

**Deleted or renamed since.** `no_rejected_row_is_paid_after_a_withheld_version`, in 8dd6f8ff.
