# Statements of past periods

## The problem

A statement computed its opening balance backward from the current one, since a node proves no other. So yesterday's empty statement read everything after it, and took 14 s.
All entries also waited in a temporary file until then. An average member has 216 million a day, which is over 100 GB.

## Options for a past balance

None but the last was built, and the sizes are estimates for 150,000 payments a second among a million accounts.

| Option | Cost | Verdict |
|---|---|---|
| Keep a certified state for every quarter of an hour, and prove from it | About 10 GB a day, and a tree to load for each proof | Too large for small nodes, and an arbitrary instant still reads minutes of entries |
| Validators sign the sum of the later entries | Each of them reads those entries | It moves the cost, and multiplies it |
| Running sums in the feed index | A new index format and a rebuild | Right, but far larger than the last option |
| The client remembers the balances of its earlier statements | Nothing on the nodes | The first statement stays slow, and a client's state becomes a source of wrong answers |
| Record the changed accounts every 10 s | About 1 MB/s | Its size follows the number of accounts, while only busy accounts need it |
| **Record two balances after one in 256 payments** | At most 0.2 bytes per payment, or 2.4 GB a day | Chosen |

The transaction id selects the samples. So all nodes agree without a counter in the state, and the client sees in its feed which blocks have one. A busy account gets many samples, and a quiet one needs none.

A sample has no proof. The client takes it from a quorum, which has a correct validator; signatures would add nothing, since a statement is not forwarded as evidence.
That argument needs every correct node to be right or silent. So samples are never copied between nodes, and each record's tag covers its block's hash, which a recovery changes.
The request races with further reading, so a missing quorum costs no wait. A sender who chooses its ids can make a node store 24 KiB for each block, or leave its own statements slow.

With the opening balance known first, CSV needs no temporary file, and camt.053 needs one for each page. If no sample turns up within 16 MiB of entries, the period is read twice.

## Measurements

Release builds before and after (3a9a9352), alternately, three runs each, with a devnet of 4 validators on a 32-core machine whose load average was about 160. The account has 500,002 entries, of which 100,000 have a payload.

| | Before | After |
|---|---|---|
| An empty period before all entries | 10.3, 11.1, 10.8 s | 1.03, 0.94, 0.22 s |
| Its CPU time in the client | 5.2 s | 0.3 s |
| All entries as CSV | 11.3, 13.1, 11.6 s | 4.11, 1.64, 2.13 s |
| All entries as camt.053 | 13.4, 15.6, 14.0 s | 9.76, 4.87, 5.67 s |
| Peak memory for all entries | 65 to 72 MiB | 170 to 206 MiB |
| `balance-samples` | | 13 to 18 kB |

The first two rows are the gain of the samples. That of the next two comes from following a feed stream, which verifies the next pages meanwhile, and also holds them in memory.
No run had a whole day of a member.
