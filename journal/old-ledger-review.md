# Review of the index of ids and of forgetting

A model that wrote none of [this work](old-ledger.md) read it, and reproduced the first three faults below before it changed the code.

| Input | Result | Fix |
|---|---|---|
| With R = 2, a reference or a batch id paid on day 0. The command with the date of day 2, on days 2, 3 and 4 | "Settled, first attempt" twice, then **paid again** | The verdict depends on the two dates, not on the day |
| A zeroed parity page and one zeroed data page of its group: 8 KiB in a row | The page was "repaired" with wrong contents, and **a used id counted as new** | A checksum that is not linear, and that covers the page's offset |
| Reading the log from a node whose archive of headers is not mounted | No answer until the client's timeout | The stream fails as unavailable |
| A lookup of a reused id whose newest entry is in a gap | By reading: the older receipt, once an id can have two live entries | Unavailable until the gap is rebuilt |

## A repetition under a later date

An id was used until a day L, and a payment is valid for a window of days. Some window always contains L, so some command changed from a repetition to a new payment.

| Option | Verdict |
|---|---|
| Remember ids for longer | It only moves L |
| Extend the memory when the ledger refuses a repetition | Admission, dry runs and a lying validator all answer without ordering the repetition. The client would need a certified proof of the extension, and a rebuild the position of the first use |
| Report a later date as a conflict | The command is first rejected, and then pays a payment that has settled |
| **An id is used for a range of business dates, and is remembered until the window of the last one ends** | Chosen. A command is a repetition on every day on which it is valid, or on none |

The price is an index of 2R + 3 days of ids instead of R + 2. Entries keep their format. A lookup can now find a use that does not concern the payment at hand, so `GetSettlement`
takes a business date, and the clients check the receipt against it. Their rules no longer involve the expiry. No release has `id_retention_days`, and without it nothing expires, so old logs replay unchanged.

Under `faketime`, on days 0 and 2 to 7, `pay`, `pay-file` and its dry run now agree: the dates of days 2 and 3 never pay, and that of day 4 pays on its first attempt.
That last case is inherent in forgetting: a sender who changes the date by more than R + 1 days has sent a new payment.

## Parity

A CRC is affine, so the XOR of an odd number of valid pages has a valid CRC. If the parity page reads as zeros, as an unreadable one also did, the repair of a page is the XOR of the 31 others.
A wrong filter page hides ids, so that validator would have paid twice in its own state, and exited when the others' certificate contradicted it. The earlier tests zeroed two data pages, or a group with one page.

## The scan test that timed out

`each_kind_of_file_is_repaired_in_a_running_node` deleted the second archived segment, and then damaged the first. In the failed run, the first repair stored heights 6 to 26 of a lane again, and the scan reported nothing
afterwards. Segments are in arrival order, so the likely cause is that the damaged bytes were no longer in use; the failure was not reproduced. The new lanes keep that order, so the missing segment now has a network of its own.

## What held

- An index run of 0.2.0 with about 400,000 ids, whose conversion was interrupted once by `SIGKILL`: the rerun of all 440,000 rows paid nothing. A test now starts from a torn temporary file. No power was cut; the order of sync, rename and directory sync was only read.
- Three validators, one with its archive of headers, results and batches unmounted. It executed and answered after it had also lost its index, its snapshots, or the checkpoints of its headers and results.
- By reading only: the replay that skips lookups, searches that race with flushes, merges and gaps, partial filters, and the reservations of `InstrId`.

## What remains

- An `InstrId` reservation covers dates from its own first use. If a later payment reuses it, then loses its `UETR` and `TxId` and is also given a date beyond the reservation's range, it is paid again, possibly within R days of its own date.
- Any customer of a member can reserve an `InstrId` of that member, as it can consume any of its references. The other row is then withheld, and needs another `InstrId`.

## The split of the scan test, checked by another model

The split is sound. Both kinds of damage are still made in a running node, and each must be found, repaired and pass `audit`. The overwrite grew from 1 byte to 17, because neither the scan nor
a read looks at the 16 bytes of a record's framing; a CRC detects both lengths alike. One case is no longer tested: a second repair in archived segments of the same process.
The test of a stopped node still makes both kinds at once. Its `found_count >= 2` is met by the missing segment alone, but its final audit reads the overwritten batch.
