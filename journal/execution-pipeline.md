# The throughput of the execution pipeline

## Problem

[On 64 hosts](hosts-at-0.6.0.md), a backlog executed at only 130,000 to 330,000 payments a second, a validator used 3.4 cores at 150,000 a second, and instant payments
outran execution. The targets were 1.8 cores, and 1,000,000 payments a second for one validator on 24 cores.

## Method

`vatrena-bench capacity` measures one unmodified validator, to which a second one sends presigned payments of 512 bytes over a million Zipf accounts.
The figures are µs of CPU time per payment. An instant payment is two transactions. "24 senders" gives each payer up to 24 ranges of sequences, as the load processes of `main` do.

| Machine | CPU | Conditions |
|---|---|---|
| EPYC | 32 vCPUs without AVX-512, ext4 | Nothing else ran. Three alternating runs of each version |
| Xeon | 32 vCPUs with AVX-512 IFMA, tmpfs | A load average of 90 to 400, so only CPU times are comparable |

## Rooflines

| Stage | Bound | Measured: Xeon; EPYC |
|---|---|---|
| Signatures | The curve library alone, in batches of 2,048 on the Xeon: 4.4, and 12.9 with AVX2. The EPYC's vCPUs share cores in pairs | 4.6; 14.1 with 8 vCPUs busy, 18.0 with 24 |
| Decoding and hashing | 12 blocks of SHA-256, or about 0.5 | 1.0; 1.15 |
| Receiving and syncing | Three copies and AES-GCM, about 0.3 | 0.65; 0.95 |
| Executor | About 15 cache lines from memory, 10 to 16 at a time: about 0.15, and 0.2 of instructions | 0.5; 0.72 |
| State and result hashing | About 9 hashes of two blocks: 0.4 with AVX-512, 0.9 without | 0.9; 1.0 |
| The whole validator | 24 vCPUs divided by the sum | 3.3 million a second; 1.05 million |
| The serial thread | One divided by the executor's time | 2 million a second; 1.4 million |

Without IFMA the signatures are the limit, and with it the executor. The bounds of the middle rows are estimates.

## Changes

| Change | Gain by itself |
|---|---|
| The cache keeps the batches that execution still needs | With a lag of 6 times the cache, `execution-parse` fell from 1.13-1.22 to under 0.02, and the peak rose from 780 to 1,450 MiB (Xeon). The saved disk reads were not timed |
| Signatures in jobs of 2,048 instead of 512 | Alone, 5.9 → 4.4 with IFMA and 16.4 → 12.9 with AVX2. In the node on the EPYC, 19.1-20.2 → 17.3-18.1, since a backlog had pooled jobs before. A job takes 9 ms instead of 3 |
| The own lane's batches are not verified a second time | That lane's share of `verify`, by calculation: a sixty-fourth in `main`, and a quarter with four validators |
| Prefetch instructions instead of loads, also for the transactions and the sequences, and extending a range in place | `executor` 1.27-1.40 → 1.04-1.08; with 24 senders 1.58-1.72 → 1.22-1.40; instant 3.97-4.55 → 3.67-4.19. State hashing with 24 senders 1.11-1.23 → 0.97-1.06 (EPYC) |
| Transparent huge pages | `executor` with 24 senders 1.22-1.40 → 1.15-1.26; instant 3.67-4.19 → 3.44-3.55 (EPYC). On hosts, 2.32 → 2.25 cores. They take 150 MiB, or 50 on an idle node |
| `result-builder` hashes the outcomes and lists the index entries | `executor` with 24 senders 0.66-0.70 → 0.49-0.53; instant 2.31-2.51 → 1.68-1.96. The new thread takes 0.18 and 0.75 (Xeon) |

**The cache was the probable cause of the slow backlog.** It held 256 MiB, which is two seconds of the log, and evicted the oldest batch first. So a node that lagged by
more than that found no batch in it. The hosts keep almost no page cache and read 110 MB/s, or 215,000 payments a second. More decoding threads, the earlier attempt, could not change that.
The backlog keeps its oldest batches when it is full, since those are needed first.

## Waits for a core

With the first four changes, execution on the hosts still fell behind in `main-instant`: the median lag grew from 110 to 600 ms, although a fifth of the CPU time was idle and the executor
used 0.47 cores. On average 9.5 threads waited for a core, so every hand-off between two threads cost milliseconds. Reading the code showed these in series:

| Hand-off | Change |
|---|---|
| One thread searched the ids of each chunk in turn, and waited for the slowest of 32 reading threads, which then spun. After each flush of the index, the executor waited for them too | The caller reads by itself for 1 ms, and four threads search |
| The executor locked the ledger twice per batch, and each release could hand it to a sleeping reader | It locks once for 1,024 transactions |
| A woken stage waited for the time slice of a `verify` thread | The serial stages request short time slices |
| A `verify` thread at nice 10 got a tenth of a shared core, and its job held up all later ones | Nice 5, and 32 chunks in flight instead of 16 |
| Under a lag, even cached batches went to the decoding threads and back | They are read directly |

These five were not measured apart.

## A replay verifies every signature

A replay had skipped the signatures of a block whose certified results it had stored. That saved half of its time, but a stored result proves nothing about this node's own check.
A node fetches results from its peers during a state transfer, for a repair, and while its index has a gap, and in the last case it has not executed the block before.

| Option | Verdict |
|---|---|
| Mark the records that the node has computed itself | A change of the format, and a second way to decide what is verified |
| **Always verify** | Chosen. `stored_result_does_not_replace_the_check_of_a_signature` has a quorum certify a forgery; with the skip, the replay paid it |

`scripts/measure-replay.py` shows the cost on the EPYC, in payments a second. Version 0.5.0 verifies no signature in a replay.

| vCPUs | 047f9a2 | b0f94094 |
|---|---|---|
| 8 | 819,000; 805,000; 856,000 | 434,000; 453,000; 448,000 |
| 24 | 842,000; 815,000; 846,000 | 881,000; 938,000; 895,000 |

## Results

Payments a second, on 24 vCPUs unless stated. Version 0.5.0 lacks `vatrena-bench capacity`, so its source took presigned payments through the API; its four `verify` threads were the limit.

| Machine | Payments | Version | Runs |
|---|---|---|---|
| EPYC | Plain | 047f9a2 | 242,000; 224,000; 242,000 |
| | | b0f94094 | 635,000; 631,000; 905,000 |
| | | 7ac3084d | 663,000; 936,000; 667,000 |
| | Plain, 24 senders | b0f94094 | 859,000; 892,000; 873,000 |
| | Plain, 8 vCPUs | b0f94094 | 423,000; 427,000; 428,000 |
| | Two ids | b0f94094 | 673,000; 718,000; 784,000 |
| | Instant | 7ac3084d | 273,000; 283,000; 293,000 |
| Xeon, at a load average of 50 | Plain | 608835a3 | 1,083,000; 1,008,000; 627,000 |

The slow plain runs on the EPYC took the same CPU time per payment as the fast ones, and no batch waited longer than 1.1 s. So the source probably appended too slowly for a part of them; the cause was not found.

With 40 million accounts on the EPYC, in `large-state`:

| | 047f9a2 | 7ac3084d |
|---|---|---|
| Resident bytes per account | 497, 494, 492 | 237, 238, 237 |
| First start, s | 78, 83, 83 | 14.5, 15.2, 17.3 |
| Restart from a snapshot, s; one run | | 2.9 |
| Longest settlement with a snapshot at 30,000 a second, ms; one run | 223 | 116 |
| Peak memory in that run, GiB | 23.5 | 9.5 |

The load of the second and third runs was void in both versions, since the validator did not vote. The script had restored its directory from hard links, which the first run had probably modified.

In one capacity run with 40 million uniform accounts at 150,000 payments a second, the longest settlement took 248 ms while a snapshot was written, and the start 12.4 s. Another exceeded its time limit.

**200 million accounts remain unmeasured.** Generating them takes 456 s. The first attempt then reached its time limit. In the second, which shared the machine with those runs, the node's process was gone when the script looked for it, and its log was not kept.
By calculation it had to refuse the file: the benchmark gives each account 10^11 minor units, so more than 92 million accounts exceed a currency's largest supply of 2^63 - 1.

## What did not gain, or was not built

- **Compiler settings.** One codegen unit changed nothing in the signatures, and thin LTO nothing in the node: 22.5-23.4 against 22.1-23.8. Fat LTO gained 5 to 9% in one noisy timing of the signatures alone, and was not adopted.
- **Verifying a batch on arrival,** in pools across blocks, would hide the job's 9 ms. Beyond 2,048 signatures a batch gains only another tenth, so it saves little CPU time.
- **A larger cache of decompressed keys** for CPUs without IFMA. The misses are about an eighth of a verification, so 25 MB would save an estimated 4%.
- **Letting the executor run ahead of the index.** The next block's ids depend on this block's entries. Keeping the claims of two blocks would remove that wait, but any difference from the index would be a divergence.
- **The atomic instruction in `Arc::make_mut`** is an eighth of the executor's time for instant payments, since it waits for all earlier stores. Avoiding it needs unsafe code that is sound only while no `Weak` exists.
- **Hashing transaction ids 16 at a time** needs equal lengths, which [only the benchmark has](executor.md#the-first-guess-was-wrong).

The target of 1.8 cores at 150,000 a second is 12 µs per payment. On the hosts, signatures take over 5 of those, and the network, the disk, consensus and the API take about 8 more without any function above 3%.
