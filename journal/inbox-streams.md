# Streams of the hub's inbox

**Problem.** A bank had one ordered inbox. A hub that books a payroll in order reached the instant payments behind it only after their deadline, so any bank could make another bank's instant payments time out.
Partitions did not help, since a payroll fills all of them.

| Option | Verdict |
|---|---|
| A second feed in the nodes | It would also relieve the gateway's link, but needs a second index and its proofs |
| Delivering instant payments out of order | A cursor would no longer mean "everything before it" |
| **A filter over the member's one feed** | Chosen. Cursors and partitions keep their meaning, and no node changes |

A filter alone leaves the delay inside the gateway, which decrypted and formatted each entry in the follower. The follower now classifies an entry by its public fields.
Each stream has its own queue and cache, and the readers of a full one go to the log.

The transactions of one pacs.008 were all delivered with their sender's `MsgId`, and hubs discard a repeated one. Each message now has a generated id, which is the same on every instance.

## Measurements

Release builds on one idle machine of 32 cores, three runs each, with `vatrena-bench`'s gateway load.

| Load | Before | After |
|---|---|---|
| 1,020,000 credits at 30,000 a second, of which the hub books 2,000 a second, beside 100 instant payments a second each way: their p99 | | 140 to 143 ms, and none failed |
| 8,000 instant payments a second from each bank: p99 | 152 to 178 ms | 149 to 152 ms |
| The gateways' cores under that load | 5.3 to 5.7 | 5.2 to 5.4 |

## What stays open

- The gateway's link and its follower still carry the whole feed.
- A return can reach the reader of `ordinary` before the other reader has the status of its payment.
