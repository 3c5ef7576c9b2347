# The lanes on slow hosts

On [64 hosts](hosts-at-0.7.0.md), validators with idle cores stayed behind. Their `bulk` thread was saturated, or their fetches waited for the disk.
The lanes' simulation had neither limit. It now has a reader and a disk with a rate, of which the machine is not told, and shows both symptoms.

All figures are from virtual time, at 78 MB/s on the links of `main`, unless they name hosts.

## A slow reader

32 validators, of which six miss 4 s. Rates are in MB/s, from 6 s after the outage.

| Reads at | Rule | Fetched | Duplicates | Current after |
|---|---|---|---|---|
| 120 | Request the link's spare rate | 11 to 16 | 41 to 55 | Never |
| | Follow the read delay (chosen) | 30 to 39 | 0 | Under 9 s; its spare rate needs 7.8 |
| 100 | Request the link's spare rate | 6 to 13 | 33 to 42 | Never |
| | Follow the read delay (chosen) | 18 to 21 | 0 | About 16 s; its spare rate needs 15.6 |

The *read delay* is the age of the unread input, which a barrier of the mesh measures. The fetcher's timers lag by it, and above 40 ms the node requests only 2.5% of its ingress rate.
After a pause of 350 ms in its reading, a validator received 29 MB of duplicates, and now receives under 1 MB.

Seven real processes carried 56 MB/s, and one had a tenth of a core for 5 s and then 45%. Old and new alternately, three seeds:

| | Before | After |
|---|---|---|
| Its duplicates, as a share of the ledger | 0.16; 0.15; 0.15 | 0.00; 0.00; 0.00 |
| Its requests that timed out | 0.06; 0.05; 0.10 | 0.00; 0.00; 0.00 |
| Current after the end of the load, s | 0.6; 2.0; 2.3 | 0.1; 0.1; 0.2 |

Not built: a window on the requested bytes that follows the delivery rate. It needs the round trip without the node's own queue, and no filter tells that queue from a link that has become slower.

## A slow disk

With a disk of 100 MB/s, fetches waited for verification 70 to 89% of the time, and 7 to 20 MB/s of pushes were discarded, as on one host beside 31 liars. That host's disk was not measured.
The limit on the queue now counts the pushes too. In a catch-up of 3 s, the discarded bytes fell from 91 MB to 16. The time is the disk's either way.

## The CPU time of the machine

No scan grows with the backlog. On hosts, two lookups in trees were the largest items of the `bulk` thread: the recent batches (9 of 240 millicores when healthy), and the announcements (153 of 810 on a laggard, which gets one for each batch from each peer).
The first is now indexed by height, and the second is a hash table. Samples in 2 s of `main-byzantine` with 64 simulated validators, three seeds:

| | Trees | Now |
|---|---|---|
| Announcements | 1,398; 1,431; 1,489 | 524; 548; 602 |
| Recent batches, whose tables were a tenth full | 248; 282; 276 | 175; 183; 188 |
| The whole simulation | 6,929; 7,393; 7,829 | 5,905; 6,236; 6,984 |

Failed: announcing nothing to a peer that is over half a second behind. Such a peer needs announcements to find the parents of new batches, and seven tests failed: a bare quorum of nine ordered 48% of the load.

## The second hop

With 31 faulty, about 25 lanes carry the ledger. Each then needs more copies than its budget of 96 MB/s allows, so its quorum waits for a relay. Beside liars on hosts, those lanes took 165 to 184 ms on average until a quorum had acknowledged, and the cooler ones 120 to 147.
The windows did not bind in that run: the starvation share stayed at 60%.

The table has the p50 and p99 until a quorum holds a batch, in ms, with 64 validators. A range is over three seeds. The liars' column has the hot lanes of that run.

| An owner may send two thirds of its paced rate | 31 down | 31 lying | Result |
|---|---|---|---|
| Never | 95 to 97; 147 to 162 | 87 to 92; 118 to 129 | |
| Always | 81; 119 | 64; 105 | The tests of overload and of a slow minority fail |
| If that reaches all, and at most an eighth is up beyond a quorum (d2f83ed5) | Not run; the routes of "always" | Unchanged | |
| If that reaches a quorum; it then sends to an eighth more (chosen) | 79 to 83; 116 to 124 | 62 to 64; 104 to 126 | At one of five rates, the longest time of a lane with half of the ledger rose from 126 to 154 ms |
| That, while its relayed copies leave room | | 64; 114 | No gain in that case |

The chosen rule first failed `false_reports_of_lag_do_not_slow_a_hot_lane`, with 123 ms against its bound of 120. The old rule gave 120 to 126 ms at four neighbouring rates, because the simulation counted a held batch that no block had taken yet with its age, which is up to 25 ms more.
It now measures until a quorum holds the batch, which gives 119 ms. The bound is unchanged, and a model that had not written the correction checked it.

## What stays

- **Validators on links of 1 to 3 s** are 2.9 s behind in virtual time. On hosts they were 4 to 8 s behind, while pushes brought 99.5% of their bytes. One lost push costs a round trip of waiting and one of fetching, or 8 s. The longest lags, up to 14 s, followed 20 MB that were not pushed in the first second of the load. Probably the owners had not received a status yet; that was not measured.
- **With 31 down [on hosts](speed-of-0.7.0.md),** at df2a5d03, a survivor relayed 0.03 MB/s and fetched under 0.01 of the ledger, and a quorum still took 203 ms to acknowledge. It waits for the slowest of 33 hosts, which lost 48% of its CPU time.
- **A laggard executes little until it has caught up,** since new batches take most of its input. At a spare 20 MB/s, its lag grew to 15 s and then vanished at once.
- **Withheld batches** arrive 100 ms after their finality at p50, and 210 at p99. An announcement has only eight bytes of the digest, so an earlier request needs another message.
