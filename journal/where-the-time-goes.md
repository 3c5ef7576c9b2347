# Where the time goes in 0.6.0

The main job is a client's wait from submitting a payment until it has verified the commit certificate. These runs are of `e90ddbd6`, on 64 virtual machines with 8 vCPUs, 24 load hosts and one log reader, at 150,000 payments a second with Δ = 100 ms. Each figure is one run with a new seed, and leaves out the first 5 s.
The hypervisor withheld 11-20% of the mean validator's CPU time (its *steal*), and 46-60% of the worst one's. A sampler on every host read the node's metrics, and the kernel's counters of each thread and of the host, once a second.
The history check found no lost payment and no fork in the five runs that were merged. The four marked * lack some validators' results, so their latencies are from the load hosts alone, and they have no such check.

## The table

| | Healthy (`main`) | 31 down (`main-crash`) | 31 lying (`main-byzantine`) |
|---|---|---|---|
| **Limit,** commit p50 / p99, ms | 110 / 150 | 210 / 250 | 210 / 250, and 700 per lying leader |
| Commit p50 / p99, ms | 237 / 655 | 2,000-6,300 / 6,992 after the crash | 2,834 / 16,564 |
| The other run | 209 / 873 * | 41% never settled | 421 / 1,246 * |
| **Phases:** a host's mean in ms; half / 90% / last of the hosts | | | |
| Sealing a batch | 20 / 24 / 27 | 19 / 22 / 43 | 20 / 23 / 32 |
| From there until a quorum holds it | 115 / 293 / 1,149 | 489 / 527 / 564 | 724 / 760 / 879 |
| From there until its block is final | 89 / 98 / 235 | 791 / 814 / 851 | 249 / 262 / 277 |
| From a block's timestamp until it is final | 82 / 137 / 233 | 589 / 598 / 693 | 83 / 142 / 181 |
| ... until its data is stored | 101 / **12,120** / 17,640 | 590 / 599 / 722 | 85 / **10,620** / 30,930 |
| ... until it is executed | 176 / 12,250 / 16,570 | 841 / 1,060 / **5,616** | 130 / 11,970 / 31,130 |
| ... until its results are certified | 219 / 12,250 / 16,570 | 5,805 / 5,816 / 5,818 | 178 / 11,970 / 31,130 |
| **The 8 cores** of the fastest 90% of the hosts | | | |
| Computing: signatures; execution and its hashes; checks of batches; consensus | 1.04; 0.53; 0.31; 0.32 | 0.82; 0.43; 0.21; 0.25 | 0.71; 0.45; 0.21; 0.39 |
| Sending: the bulk and API threads; the kernel and the tunnel outside the process | 0.67; 1.24 | 0.52; 1.18 | 0.65; 1.22 |
| Disk: writer threads; waiting for it | 0.35; 0.13 | 0.44; 0.13 | 0.32; 0.14 |
| Withheld by the hypervisor | 1.27 | 0.57 | 1.46 |
| Idle | 2.00, for links and votes | 3.30, for the slowest survivor | 2.23, for the lanes' windows |
| Threads that were runnable without a core | 4.0 | 3.0 | 3.3 |
| **Why the last were last** | 11 validators were 7-17 s behind: the four on slow links, and seven with a steal of 31-55% | One survivor had a steal of 56%. Every vote and result needs it | Seven correct validators were over 8 s behind, six of them with a steal of 41-60%. The ledger ran at 45 of 78 MB/s |

The phases and cores are those of the first run of each column: seconds 5-24, 33-48 and 20-36, on the correct validators. A host that finished no block in that time is missing from a phase's figures.

**The limit** is [this floor](packets-and-wake-ups.md): 90 + 5h at p50 and 130 + 5h at p99, for the workload's bulk delays, one sealing, one block interval and three syncs. A hop h is 4 ms: the workload's 3, and 1 between hosts.
With 31 faulty, voters also wait Δ. A silent leader is replaced within 690 ms. The real hop took 20 ms at p50 and 320 at p99. So the healthy run is at 2.2 times the limit at p50, and 4.4 at p99.
One load host with a steal of 64% had 90% of its slowest 1%; the median load host's p99 was 405.

**The CPU's limit** is an estimated 1.3 cores: 0.9 for signatures at 6 µs, and 0.4 for hashing, TLS and execution. The median validator used 3.3.

## What breaks at the limits

Hosts with a steal of 50% are the trigger, but most of the lost time is spent with idle cores. [Admission by the rate of settlements](admission-by-settlement.md) addresses E.

**A. A validator on slow links never keeps up,** even without steal. Validators 61 and 62 had 4.5 idle cores and a link of 1,000 Mbit/s. Their lag grew by 0.75 s each second. Pushes brought 65 MB/s of the 78, and fetches never over 12.

**B. A validator that falls behind stays behind.** In `main-byzantine`, one had a steal of 25-45% for 20 s. Afterwards, with 3 idle cores, it received 110 MB/s, of which 73 were pushes and 11 to 15 were useful fetches.
Its lag grew by 1 s each second until the load ended, and it then stored 415 MB/s. So it lacked only a few old batches. With 31 down, such a survivor stops settlement; with 31 lying, the windows slow every lane for it.

**C. Spikes of delay cut the input below the ledger's rate.** On a host with a steal of 40%, the ingress limit fell to 2-7% six times in 25 s, with 2 idle cores. Its packets were probably really late, since it retransmitted up to 630 a second. It stored no block for 17 s, while it received the newest pushes and fetched its gaps at 1 to 4 MB/s.
A limit that is cut to about 50% takes over a minute to return.

**D. Rolling restarts stop the network** (*). With 10 million accounts and two ids per payment, 8 validators were killed and restarted every 10 s. Each replayed 400 to 700 blocks from its last snapshot, and verified their signatures again on 2.2 cores,
at 1.0 to 2.3 times the live rate. After four groups, fewer than 33 were current. Settlement took over 8 s from second 48, commits stopped from second 68, and neither had recovered at second 140.

**E. Overload oscillates instead of being refused.** After an outage of 8 s, small payments were offered at 350,000 a second. Validators admitted about 450,000 a second, which is more than they execute. When execution was 10 s behind,
61 to 64 of them refused everything as `unavailable` for about 12 s, and the ledger fell to 0-15 MB/s. That happened twice, and 4.5% of the payments never settled. The load hosts were saturated too.

**F. Healthy leaders are replaced.** In the first 6 s of one healthy run, two were. 4% of the control messages missed Δ in the other, and over half of those of two hosts.

**Not a lever:** half as many blocks and batches saved 4% of a validator's CPU time and 8% of its packets, and raised the p50 from 209 to 296 ms (*).

## A validator's profile

In `main`, as a share of the process: `verify` 31%, `batch-check` 10%, `bulk` 9%, `executor` 7%, `control` 7%, `batch-writer` 6% (of which five are the kernel's), `state-hasher` 6%, `api` 5%. No function outside the signatures has over 3%.
`batch-check` decodes every transaction. The hosts have AVX-512 IFMA. A host sends 120,000 TCP segments a second, and reads almost nothing from its page cache.
