# When to seal a batch

**Problem.** On 64 hosts a batch took 30 ms to seal, so a payment waited about 15. Every batch costs every validator the same messages,
and a shorter interval for all lanes had shown no gain (`intervals.md`).

For a given number of batches, the mean wait is smallest when a lane's interval is inversely proportional to the square root of its rate.
Sealing when the waits of a batch's transactions add up to a constant does that without knowing any rate. At 500 ms, a lane with 2,350
payments a second, the mean of `main`, seals every 21 ms; one with 10,000 every 10 ms; and a quiet one keeps the interval.

4 validators at 2,350 payments a second each, a batch interval of 28 ms, the links of `main`, 9 s, alternating, on a shared machine:

| Rule | Sealing p50, ms | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| Interval only | 30, 30, 30 | 110, 104, 102 | 141, 135, 141 |
| Total wait of 500 ms | 22, 22, 22 | 100, 102, 97 | 126, 131, 124 |

It makes about a third more batches. Four validators do not feel that; 64 may, and that was not measured here.

**Smaller changes, not measured separately.** The interval now starts when the transactions leave the queue, not after their
verification. A backlog is verified by a pool instead of threads spawned each time; with one validator at 75,000 a second, both took
about 1.4 cores (the old figure includes the CPU time that no live thread accounts for). The admission windows no longer count idle time as a low completion rate, which halved them as load began.

**The first second.** A p99 of 840 ms in the first second on 64 hosts did not reproduce with 4 or 16 validators on one machine that had CPU to spare, so its
cause is unknown.

**One busy validator is limited by its connection threads.** At 60,000 to 75,000 payments a second, the four threads took 3.5 to 3.8
cores, as did those of 0.1.0. The profile is flat, and 41% of it is the kernel: a payment is one read and two writes on its own connection.
