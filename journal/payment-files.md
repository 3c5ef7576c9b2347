# Payment files: paying nobody twice without local state

## Problem

A bulk run can die at any point, and be repeated on another machine with a copy that a spreadsheet
has re-saved. The ledger deduplicates by (payer, sequence) only, so every row needs a sequence that
follows from the file alone. An account stores its used sequences as at most 65,536 ranges.

## Options for a row's sequence

Only the last two were built; the others fell to the counterexample given.

| Option | Fails when |
|---|---|
| A local journal of sent rows | The journal is lost with the machine |
| Hash of the file's bytes, plus the row number | A spreadsheet changes `12.50` to `12,5`: everybody is paid again |
| Hash of the parsed rows, plus the row's rank | One rejected row is corrected: all the others are paid again. Also, next month's identical payroll is taken for a rerun |
| Hash of each row | Every row is a range of its own, so 65,536 rows exhaust the account and retire its gaps |
| A `sequence` column | Never, but few exports have one |
| Hash of a batch id, plus the row's rank by content | The user passes a new id for an old file |

A CSV file needs one of the last two. A default batch id would have been friendlier, but each
candidate (file name, content hash, date) pays twice in some ordinary situation, so the command
refuses and says what to pass. pacs.008 has `MsgId` for this purpose.

Ranking by content makes re-sorting harmless. An edit shifts the ranks, so before sending, every used
sequence is compared with its row, and any difference refuses the whole file. One case escaped that
check on paper: rows are deleted, and a paid row moves from a sequence past the new end onto an unpaid
one. The payer's proven ranges show used sequences past the end, so that is refused too. What remains
is an edit made while payments of the crashed run are still in flight, that is, within their expiry
time; the manual promises safe edits only for the `sequence` column.

Generated sequences were first planned above 2^62. They have 15 digits instead, because a spreadsheet
rounds longer numbers when it opens the report, and JSON parsers round above 2^53.

## Content, not ids

The id covers `expires_at_ms`, so a rerun's transaction never has the first one's id. A fixed expiry
would give equal ids, but would leave payments with an unknown outcome executable forever. The client
compares operation and remittance with the receipt's transaction instead.

That comparison is wrong for a `pay` without `--sequence`: two intended payments of equal content
must both happen. Reading the next free sequence from the ledger lets concurrent commands draw the
same one, and in the same millisecond even the same id. So each state file counts up from its own
random start under a file lock, and draws a new start if a receipt shows any other transaction.

## Speed of a rerun

1,000,000 rows, four validators on one shared machine (load average 16 to 80).

| Step | Time |
|---|---|
| Read and check the CSV | 2.3 s |
| First run, 8,192 payments in flight | 13.6, 16.5, 18.9, 21.0 s |
| Rerun with one lookup per row, 128 in flight | Stopped unfinished after 100 s and 142 s of client CPU |
| Rerun that reads the log around the lookups' heights | 3.6, 3.9, 5.1, 5.5 s |

The wrong guess was that looking up an outcome is cheaper than making the payment. A lookup is a call
of its own with a proof and a signature to check, while submissions share a stream. Submitting all
rows again would have taken about as long as the first run, but adds a million duplicates to the log
and finds conflicts only after sending. Reading the log yields 400,000 to 500,000 outcomes a second.
It is wasteful when the rows are sparse in the log, so a scan stops once it has cost 512 lookups more
than it has saved. All 1,000,000 heights of a rerun's report matched the account statement.

The check of payees still makes one read per distinct account (50,000 in 2.5 s). A call that proves
many accounts at once would remove that cost.

## Amounts

Each cell is parsed under both decimal conventions, and accepted only if they agree or just one
applies. Inferring the convention from the other rows was rejected: in a file edited by two people,
`1.200` below `12.50` would become 1.20 without a warning.

Two silent misreads came from the CSV grammar rather than from numbers. An unquoted `12,50` parses as
amount 12 and remittance 50, so a row must have exactly the header's field count, even if the extra
field is empty. An unterminated quote swallows all later rows, so it is an error.

Of 85 mechanical variants of a CSV and a pacs.008 sample (separators, line ends, title rows, number
formats, damaged cells), none was misread: 69 were read as written, and 16 were refused with a message
that names the cause.
