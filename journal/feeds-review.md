# Review of feeds, statements and proofs of absence

A model that wrote none of [this code](feeds.md) used it from the manual, read it, and tried to break it. Each defect below has a regression test.
"Reproduced" means that the test, or the stated run, failed on the code as it was.

## Wrong answers

| Defect | Evidence | Fix |
|---|---|---|
| On a network that forgets ids, a validator signed that a paid id was unused. A reuse of the id under a later date, executed but not yet certified, hid the first payment in the index | Reproduced: true for the payment's own date, and for "any date" | An uncertified entry counts as a use |
| On such a network, a consumed sequence was "unused" for a later business date | Reproduced | Validators decide from the account's sequences, and the Rust client sends no date with a sequence |
| `statement --until DAY` just after midnight ended at the last checkpoint before midnight, with exit code 0. A lying node could cut off up to `max_answer_age` of entries | Reproduced with `faketime` and honest nodes: `ToDtTm` was 23:59:59.997 | It waits for a balance from after midnight |

## Unbounded work, and denial of service

| Defect | Evidence | Fix |
|---|---|---|
| Each call that waited for a permit kept up to 8,193 positions, and its stream was charged 8 KiB | 10,000 calls of one credential on 10 connections: the test process grew from 0.13 to 3.4 GB, with 6,937 calls waiting. After the fix 0.33 GB, with 2,886 waiting. One run each | A page that must wait is cut to 256 entries |
| One range could cover every run of the index, on the only witness thread. At the author's 2 ms per cold run and about 100 runs a day at the full rate, a year takes over a minute; an honest statement of a quiet account would time out after about two months | Reproduced as a count of runs; the times are estimates | A page ends after 32 runs, and may be empty. A validator refuses more than 128 |
| One follower filled its upstream's queue at every witness with requests for future blocks. None of that node's absences or pages was then signed | Reproduced, also through an honest follower in between, and for members at one node | A requester holds at most as many slots as are free. A follower is one requester, with a quarter of the capacity |
| A `read-all` credential had up to 44 blocks of any of 65,536 member indexes signed per call, outside its permits | Reproduced for a single call | Only a member's own feed is signed in advance |
| A false "unused" made every validator read and hash the payment's batch, also from the archive | By reading | The check reads only the index |
| A message could hold 1,200 requests, all of which were decoded | By reading | The length is checked first |
| Two faulty nodes that the Rust client ranked first could serve all of its pages in turn, with one entry each | By reading | It avoids up to f nodes that served short or old pages |
| A cancelled call kept its permit for 1 s, so hedged lookups could limit their member to 128 a second | By reading | The permit is free once the validators have signed |
| An absence from a block just before midnight was never signed, on any network, and its call waited for 10 s | Reproduced | The index says whether it has dropped ids of that day |

I considered bounding a range by its heights, which all validators agree on. A height says nothing about cost, though: any limit that protects a validator at the full rate
splits a year of a quiet network into thousands of pages. Validators merge at different times, so their limit on runs is four times that of a page.

## What held

- Both clients bind each entry to a signed position, and each range to the subject and to the end of the previous range. I found no way to omit, repeat or reorder an entry.
- A follower that joined by state transfer refuses an old id and a feed that starts in its gap, and serves the whole feed after the backfill. This is now tested end to end.
- Denials do not depend on whether the subject exists, and nothing is signed before the access check. Unread responses count toward `api_buffer_mib`.
- Third-party text stays text in CSV, camt.053 and the terminal, and I found no transaction that Rust decodes and Python refuses.
- Damaged runs, power loss and archives were reviewed by reading and by the existing tests only.

Assertions now have [test vectors](../test-vectors/assertions.json) and the fuzz target `assertion_messages`.

## Open

- f faulty validators and one honest one that lags can sign an absence that is up to `max_answer_age` old. Paying again under the same id is safe, and an expiry is decided only by a later block.
- Unsigned absences, which clients of 0.3.0 ask for, still have the first defect between the execution and the certification of the reuse.
- The collector verifies signatures in order of arrival. A follower with 1,024 true assertions in progress delays its upstream's other answers, by an estimated second with 64 validators.
- A query is bounded, but not preempted: about 0.25 s when all 128 runs are cold.
- A node that serves pages just under 2 s old keeps its reader. An account's feed misses its target for the lag, and the index is never archived.
