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

Not built: a window on the requested bytes that follows the delivery rate. It needs the round trip without the node's own queue, and no filter tells that queue from a link that has become slower.

## The CPU time of the machine

No scan grows with the backlog. On hosts, two lookups in trees were the largest items of the `bulk` thread: the recent batches (9 of 240 millicores when healthy), and the announcements (153 of 810 on a laggard, which gets one for each batch from each peer).
The first is now indexed by height, and the second is a hash table.

Failed: announcing nothing to a peer that is over half a second behind. Such a peer needs announcements to find the parents of new batches, and seven tests failed: a bare quorum of nine ordered 48% of the load.
