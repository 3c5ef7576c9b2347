# A title with a unit or a future date was ignored

**Found by** a model that wrote none of the code.

**Symptom.** `2500` under "Amounts in eurocents" paid 2500.00 EUR. So did any unit in another language.

**Cause.** The reader looked for a list of harmful words, and ignored what it could not parse.

**Fix.** Each part of a title must be known to be harmless, or the file is refused by that word. A name cannot be listed, so a capitalized word is taken for one only directly before a legal form such as `Ltd`, or after a label such as `by`, and not if it starts like a unit. A first version also took the word before `payroll` or `supplier` for a name, and accepted "Kopeck supplier payments". With `--ignore-title`, a batch that was begun with its title can be finished.

**Tests.** `a_title_applies_or_refuses_the_file` in `crates/payment-file/tests`.

**Cost.** An unusual harmless title, or one with a bare name such as "Acme payroll", needs `--ignore-title`.
