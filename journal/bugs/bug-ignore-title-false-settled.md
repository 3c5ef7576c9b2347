# With `--ignore-title`, next month's file was reported as settled

**Found by** a model that wrote none of the code.

**Symptom.** December's file had November's rows and ids, and a title that needs the option. It exited with 0 on November's receipts.

**Cause.** The option skipped the title's checks, and also removed the title from the file's identity.

**Fix.** The title is always recorded. Under a batch id, the option also accepts an earlier run that recorded none, and [any title for rows with ids](bug-growing-file-ignored-title-withheld.md).

**Tests.** `an_ignored_title_tells_the_files_of_two_months_apart` in `crates/cli/tests/payment_cases`.

**Cost.** Rows with ids and without a batch id or a UETR, which an earlier version paid without recording their title, are withheld in a rerun: nothing tells them from another month's. Otherwise, an edited title is another file, even with the option.
