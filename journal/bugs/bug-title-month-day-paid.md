# A title with a future day or a currency before `payments` was accepted

**Found by** a model that wrote none of the code.

**Symptom.** `January 29 payments` and `Forint payments` were paid on 8 January, in euros.

**Cause.** A number before `payments` was a row count, and a capitalized word there was a name.

**Fix.** A number up to 31 after a month is no count. The word before `payments`, `payouts` or `transfers` is no name, nor is the name of an ISO 4217 currency anywhere.

**Tests.** `a_title_applies_or_refuses_the_file` in `crates/payment-file/tests`.

**Cost.** `Acme payments` needs `--ignore-title`. A capitalized word before `payroll`, `report` or `Ltd` is still taken for a name.
