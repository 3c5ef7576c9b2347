# The packets and bytes of the control plane

## Problem

With 31 of 64 validators down, every commit waits for the slowest host, and a probe had cut that host's round trip to a quarter with a quarter of the packets ([the table](where-the-time-goes-in-0.7.0.md)).
The goal was a quarter of the control plane's packets and a fifth of its bytes, with no extra hop in a commit. **It was missed, and it is below the floor.** The defaults save a tenth of the packets, or a quarter with f down, and no bytes.

## What is sent

Per validator and second. The simulator's columns are `vatrena-simulator packets` of `daa48ee1`, with eight starved hosts. It counts only what goes to the correct validators, and has no head proofs or validity statements. The hosts' column is `main` on 64 hosts with `ee05066b`, including the seconds after the load.

| Message | Simulator: count; kB | The same, 31 silent, protocol version 3 | Hosts: count; kB |
|---|---|---|---|
| Lock | 1,038; 3,363 | 528; 1,188 | 1,080; 3,500 |
| Echo with fast vote | 983; 201 | 529; 74 | 1,070; 218 |
| Vote | | 536; 70 | |
| Commit vote | 1,040; 136 | 535; 70 | 1,081; 142 |
| Acknowledgement of a batch | 2,007; 106 | 984; 52 | 2,301; 122 |
| Result signature, validity statement | 1,054; 96 | 535; 49 | 1,779; 161 |
| Head proof | | | 707; 63 |
| The leader's poll, certificate and proposal, as a mean over all | 72; 219 | 62; 179 | 87; 254 |
| All others | 367; 183 | 125; 14 | 220; 9 |
| **Messages** | **6,561; 4,304** | **3,834; 1,696** | **8,325; 4,470** |
| **Writes, or segments with data** | **4,081** | **2,222** | **4,235** |
| Segments with only an acknowledgement | | | 583, after the first change below |
| Wake-ups of the control thread | | | 827 |
| Bulk segments: with data; without | | | 2,566; 464 |

So over half of the messages already travel in another's packet, and the lock is 78% of the bytes. A link has about four writes per block: the fast vote, the lock, the commit vote, and one for whatever has waited 30 ms.
A validator's 2,350 payments a second take [five segments each](client-transport.md#segments-per-payment-by-kind), which is about as many as both directions of its control plane.

## The floor

**Three writes per link and block.** A commit vote must follow a barrier, which must follow the lock's write to *every* peer (S2). Otherwise a validator could stall with its commit vote at a Byzantine peer and its lock at no correct one.
So the lock cannot share the commit vote's packet. The lock follows the peers' fast votes, so it cannot share the own one's. With f down, everyone needs all three from everyone. Without faults, q validators could suffice for each step, which would be 1.3 writes per link if none of them were ever late.

**A fourth segment while blocks are over 40 ms apart.** Linux acknowledges after 40 ms at the latest. A later deadline for lazy messages would only replace their write by that acknowledgement.

**The whole lock.** A sender learns which signatures a peer has only a hop after it must write the lock, and Byzantine voters can have sent theirs to that sender alone. An erasure code over the signatures must still cover f of the 48.

With f down that is 59 to 78 segments per link and second, against 132 in 0.7.0, and the lock alone is 2.3 of the 3.2 kB per link and block.

## Changes

Real processes: 16 validators with the intervals and delays of `main`, 8,000 payments and 125 lookups a second, and an MTU of 60,000 as on the hosts. Each cell is segments with data + without, per link and second, in one run on a busy machine. Two runs of the first row agreed within 3%.

| | All up | 7 down |
|---|---|---|
| 0.7.0, with the counters | 82 + 19 | 103 + 30 |
| Reads cause no acknowledgement | 82 + 10 | 105 + 7 |
| Voter sets, which need no separate vote, and lazy fault reports | 84 + 10 | 92 + 8 |
| `staggered_locks`, which makes 4 of 16 backups | 77 + 12 | 92 + 15 |

### Reads cause no acknowledgement

Linux acknowledges when a read empties a socket that has received two short segments, as a lock and a commit vote are. No socket option prevents that, so a control socket peeks at its input and leaves one byte in the kernel. With an MTU of 1500, 21 fell only to 15.

It costs a second system call per read, and 1 to 3 needless retransmissions per link and second on loopback, where the sender's tail-loss probe is shorter than 40 ms. Hosts had 0.2.
With 31 of 64 hosts down, a validator sent 260 acknowledgements a second instead of 897, beside 2,900 segments with data. The commit p50 / p99 was 317 / 601 against 312 / 566 ms, and runs of one build differed by more. `0764cceb` has the switch.

**What failed.** The first version never released the byte. Ten short segments without an answer then closed the sender's congestion window, and the next frame waited 28 to 36 ms. Every fourth record now releases it, and on a lossy link every record does.

### Staggered locks

In the simulator, with 64 validators, independent delays with a median of 4 ms, and 8 to 16 µs per write:

| | Writes | kB | From the proposal to the commit, ms |
|---|---|---|---|
| Every validator locks at once | 4,507 | 4,817 | 27.1 |
| Each first reads its input | 4,469 | 4,788 | 27.3 |
| **And 20 are backups** | **3,644** | **3,572** | **29.3** |

Reading first helps only a late host: with 8 starved hosts it saved 5% of all locks. In noisier runs, 24 backups saved no further writes, and a wait after 12 or 33 received locks saved at most 1% of the locks.
With f down nobody is a backup.

On 64 hosts, alternately, with `0764cceb`:

| `main` | Segments with data | Control MB in a run | Commit p50 / p99, ms | Hosts with a steal over 30% |
|---|---|---|---|---|
| Default | 4,117; 4,141 | 132; 132 | 162 / 238; 168 / 236 | 2; 3 |
| `staggered_locks` | 3,638; 3,655 | 99; 99 | 163 / 254; 171 / 322 | 3; 5 |

The hosts were noisier in its runs, so the loss is uncertain, but there is no gain. **It stays off.** The backups rotate, so slow hosts are often among those that a quorum needs. Making the slowest hosts the backups might avoid that, if all could agree on who they are.

## Considered and not built

| Design | Why not |
|---|---|
| Collectors for fast votes and commit votes | It is the only way to about two segments per link and block, but it has two more hops. A slow survivor that casts the last fast vote now forms the lock itself, and would instead wait for another of its round trips |
| The lock only for peers that have not shown one | It saves the lock's bytes, for one more hop |
| A lock that the kernel sends later unless it is cancelled | A host can be suspended in between, which breaks P8 |
| A claim of a lock without its signatures | A Byzantine validator could claim a rival and hang, and so halt the next view for B+S |
| Aggregated signatures | BLS needs new keys, and about 2 ms more per block. Half-aggregation of Ed25519 halves the lock, and needs a new kind of certificate |
| The commit vote with the next block's fast vote | It adds most of a block interval |
| Lazy fast votes to the backups | An estimated tenth of the writes. The barrier after an echo would have to wait for them |
| Lazy head proofs | A tenth of the packets at most, for up to 48 ms more per balance |
| Small batches to distant peers together | At most a sixth of the bulk segments, and none with f down, when every peer is needed at once |
