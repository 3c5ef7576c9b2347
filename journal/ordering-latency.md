# From a quorum of holders to finality

On 16 hosts, where one control message takes 7-11 ms, half of a payment's 155 ms passed between its batch's q-th
acknowledgement and finality. That path is ten message delays, so only removing delays helps.

Two instruments were used. *Virtual time*: the real state machines, 64 validators, 5-13 ms links, batches arriving
20-65 ms after creation; times run from a batch's creation to its finalization. *Processes*: `workloads/local.toml` with
16 validators, 3,000 payments a second and `control_delay_ms = [5, 11]`, on one machine that other jobs kept overloaded
(load 49 to 350 on 32 cores), so only differences that repeat mean anything.

## Early announcements

The acknowledgement, the announcement and the poll are three delays during which the batch keeps spreading. Only
attestations prove availability, so an owner may announce on a guess: the median time to a quorum of its last 15
batches, minus those three delays.

A guess must not displace a batch that does have a quorum. A poll of 4,096 bytes has room for 96 candidates and 64 lanes
need 64, so early tips get the spare room, and the ordinary announcement still follows. Virtual time, p50 / p99 in ms:

| Lead, in delays | The poll waits for | Short of room, prefer | All up | 31 down | Leader's bytes per peer |
|---|---|---|---|---|---|
| No early tips | | | 142 / 158 | 221 / 239 | 465 KB/s |
| 3 | 1/2 of the answers | newest | 147 / 166 | 198 / 216 | 827 KB/s |
| 3 | 3/4 | newest | 127 / 160 | 196 / 215 | 701 KB/s |
| 4 | 3/4 | newest | 145 / 163 | 197 / 219 | 806 KB/s |
| 2 | 7/8 | oldest | 129 / 144 | 201 / 217 | 572 KB/s |
| 3 | 3/4 | oldest | 130 / 147 | 196 / 215 | 600 KB/s |
| **3** | **7/8** | **oldest** | **127 / 144** | **196 / 215** | **616 KB/s** |
| 3 | all | oldest | 127 / 142 | 196 / 215 | 620 KB/s |
| 5 | 7/8 | oldest | 126 / 157 | 198 / 235 | 666 KB/s |

Two wrong guesses. Not waiting for early tips at all was worse than having none: a batch that barely a quorum holds
needs nearly every answer. And preferring the newest tip left p99 where it was, because it pushed out an older tip that
would have succeeded. Waiting for all answers is slightly better here, but lets one slow validator delay every poll.

The ordinary announcement waits up to Δ/2 to share a packet with the next early one. With Δ, a sudden rise in the bulk
delay made a scenario test exceed its latency bound.

## Broadcasting votes, and lazier acknowledgements

Processes, three alternating runs each, in ms:

| Variant | Commit p50 | Commit p99 | Proposal to finality, p50 | Control thread, cores |
|---|---|---|---|---|
| No early announcements | 164, 190, 159 | 192, 262, 185 | 56, 57, 56 | 0.12, 0.11, 0.14 |
| Early announcements | 138, 162, 138 | 167, 237, 162 | 55, 57, 56 | 0.12, 0.12, 0.14 |
| and `acknowledgement_delay_ms = 25` | 149, 155, 144 | 192, 213, 173 | 57, 57, 57 | 0.10, 0.11, 0.12 |
| and `broadcast_commit_votes` | 137, 130, 178 | 171, 153, 290 | 43, 43, 46 | 0.13, 0.16, 0.12 |
| and `broadcast_all` | 130, 122, 168 | 167, 146, 259 | 42, 37, 43 | 0.16, 0.17, 0.13 |

Early announcements gained 21-28 ms in every pair. Each of the last three rows changes one setting of the second.
Broadcasting shortens finality by 10-20 ms with 16 validators, but adds n² messages per block, so it is off by default.
The forecast was expected to hide a longer acknowledgement delay; in the two quieter runs it still cost 6-11 ms.

## The leader was stuck in the narrow setting

On 64 hosts with everyone up, finality took 78 ms at low load and 149 ms at full load, against 48 ms in a run that
happened to stay wide. One wide round that took 2Δ, for any reason, selected narrow for 5 s; and narrow needs 63 echoes,
while a few hosts are always slow. The penalty had been sized against liars, and never against noise.

Now a single failure costs nothing, a repeated one costs 4Δ and doubles, rounds that were in flight together count once,
and "slow" includes the measured round trip. The next full-load run, which also had early announcements and the poll
deadline below, took 69 ms.

## The poll's deadline

With a round trip above Δ/2, a poll ended at exactly q answers, which certify few tips. That looked like the cause of
a 185 ms poll stage on 64 hosts. It was not: in virtual time with 13 ms links, exponential noise and five slow hosts,

| Wait after the q-th answer, as a share of its time | p50 / p99 | Blocks in 2 s | Leader's bytes per peer |
|---|---|---|---|
| None | 251 / 352 | 72 | 817 KB/s |
| **1/4** | **249 / 359** | **58** | **638 KB/s** |
| 1/2 | 249 / 371 | 48 | 409 KB/s |
| 1 | 257 / 389 | 41 | 342 KB/s |

Late answers already reach the next block, so waiting buys bytes, not time. Overlapping polls were not built: they would
save half of the excess of the poll cycle over `block_interval`, and at 64 lanes the candidates in flight do not fit.
