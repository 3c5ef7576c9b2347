# The speed of gateways, status requests and reruns

All runs used release builds on 16 of 32 cores, beside other work with a load average of 50 to 200. So the wall times are noisy.

## Instant payments under overload

A gateway refused 19 to 32% of 20,000 instant payments a second, and took 3.4 to 4.8 s for the others. One payment in each direction, with its answer, takes 400 to 590 µs, and 8 cores allow 400.
The work that the formats require is 36% of the profile, or about 180 µs: two parses of requests (16%), one of the payload (3%), two signatures (3%), one compression (4%), four decryptions (7%) and the proofs (3%), besides HTTP/2.
HTTP/2, TLS and the kernel take 20%. The allocator's 13 to 22% is spread over all of these. No function of Vatrena has 2%. Key agreements and signature checks do not show, since sessions and certified feeds avoid them.

The larger gap was the behavior beyond capacity. The backlog collects in the bank's feed, and only `buffer_mib` limited it, at about 40,000 payments. Once the feed is 7 s behind, every payment times out, and each late answer
and each late resolution adds lookups. So the gateway now admits only 500 instant payments a second while its feed is 700 ms behind its own receipts. With 2 cores for each gateway, and 8 s of load:

| Offered per second | Before: settled per second; final status at p99 | After |
|---|---|---|
| 7,000 | 969; 36 s, mostly `AB05` | 3,505; 3.0 s, the others 429 |
| 6,000 | 1,170; 17 s, with `AB05` | 4,585; 2.3 s |
| 6,000 | 3,936; 3.6 s, with a growing backlog and no refusal | 1,770; 4.7 s, when the gateway got only 0.9 of its 2 cores |

| Rejected signal | Why |
|---|---|
| The age of the feed's entries, or the client's high-water mark | A network that executes slowly would limit a gateway that keeps up |
| The latency of own payments | One slow bank would limit the payments to all others |
| Refusing all while the feed is behind | A node or another bank that delays the feed could stop them |

The limit does not help a gateway that the other banks' payments alone overload. In runs in which the host left a gateway 0.2 to 0.4 cores, payments still timed out.

Decrypting an answered payment once instead of twice, reusing the decompressor, and skipping the pass over line ends were 4% of the profile. Three alternating pairs gave 489, 599 and 544 µs before, and 490, 517 and 410 after, so the noise exceeds the gain.

Not tried: skipping the decryption of the bank's own reservations in the feed (2%), and a parser that builds no tree. The rate of 20,000 on 8 cores was not measured again.

## Status requests that need a denial

A pacs.028 with only an id and an `InstdAgt` needs q denials for each transaction. They counted toward the client's 1,000 repeated calls a second, and after each wait the client asked the same nodes again.
Now each denial doubles the calls, up to q, outside that limit, and the nodes that have denied come last. No answer rests on fewer denials.

Four messages of 1,000 on 7 validators took 33.2, 30.1 and 31.5 s before, twice with 503, and 1.4, 2.4 and 2.6 s after. The first attempt to measure it showed no difference,
since a devnet adds `anonymous_access = true` again if the key is missing. `scripts/payment-file-benchmark.py` had that mistake too, so its earlier figures are those of an anonymous client, like the ones below.

## The rerun of a file with sequences

One thread made all lookups and verified a signature for each, 128 at a time. Now each is a task, in a window that grows to 2,048 while its queueing delay is below 50 ms.

| 50,000 rows | Before | After |
|---|---|---|
| First run | 2.6, 2.2, 3.9 s | 2.0, 4.5, 3.7 s |
| Rerun | 4.9, 5.5, 5.8 s | 3.1, 3.3, 3.8 s |

The busiest thread is now the node's that serves the connection, with one call for each row. A call for many sequences would remove that.
Resending the rows, as for ids, is no option: a sequence that another payment has used must refuse the file before any row is paid.

## Small inputs

On 7 validators, one payment through a gateway takes 47 to 82 ms, a `pay-file` process for 1 or 10 rows 0.10 to 0.25 s, and its rerun 0.06 to 0.16 s, before and after.
The first status request that needs a denial takes 0.30 to 0.38 s, against 0.05 s without one. Its cause was not examined.
