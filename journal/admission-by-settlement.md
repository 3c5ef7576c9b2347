# Admission by the rate of settlements

## The problem

With f validators down, every result certificate needs the slowest survivor. In 0.6.0, a survivor that executed 52% of the load made the network order 100% for 32 s and 2% for 32 s. A survivor without spare CPU time also got its clients back, since all lanes then looked equally slow. The records are [slow execution](bugs/bug-slow-execution-stops-payments.md) and [returning clients](bugs/bug-clients-return-to-slow-validator.md).

## The method

The closed loop of `crates/load-control/tests` runs the real window and the real failover policy in virtual time. It gained an executor with a rate. Four validators are offered 6,000 payments a second, and from second 4 the quorum executes 3,000. In one variant only a remote validator is slow. In the other all are, so each sees the delay in its own execution.

## The settlement window

| Limit on a lane's unsettled bytes | Longest lag | Commits a second, once refusals begin |
|---|---|---|
| 15 s of its dissemination rate (0.6.0) | 33.0 s | |
| **5 s of its settlement rate, averaged over 10 s** | 7.7 s | 2,000 to 4,000 |

The lag exceeds 5 s because the average still has the earlier, higher rate. A first guess at the test's bound, 7 s, was wrong for that reason; the bound is now the lease at that Δ. On processes, a prototype with a target of 12 s had a lag of 24 s.

The average first began at a rate of 0, as in the prototype, so a lane whose load was 2 s old had a window of under a second. Settlement takes that long on saturated links, and `load_beyond_the_links_keeps_goodput_and_is_over_within_seconds` failed with 3,474 payments in one second, against its bound of 3,520. The average is now divided by the weight of its samples, and 12 seeds of that test have exactly the goodput that they have without a settlement window. Its bound still holds in only 5 of them, as in 0.6.0; a commit window that is 250 ms longer made it 1.

## A validator whose own execution is late

| Rule | Commits a second | Longest lag |
|---|---|---|
| None but the window above | As above | 7.7 s |
| Refuse as unavailable while stored blocks times the block interval exceed 0.5 s | Not run in the loop | |
| Refuse as overloaded while a stored block has waited 0.5 s | 0 for about 2 s, then up to 9,964; 66% of the capacity in the worst 6 s that the test reached | |
| **Limit the unsettled bytes to the commit window while a stored block has waited 0.5 s** | 1,961 once, and then 2,602 to 3,425 | 1.2 s |

The first of these was the prototype. It counts blocks, so one block exceeds it at an interval over 0.5 s, and so does the burst that follows a fetched gap. It would also have failed `/ready`, and refused the small payments and revocations that every member can always send.

A complete refusal oscillates: it ends only when the executor has run empty, and the next payments reach it a commit later. The chosen rule has no new kind of refusal. The commit window follows the lane's own rate, so the lane shrinks until either the lag is below the limit or the window is at its minimum of about 500 payments. On processes, that left a slow validator 642 payments a second, against 5,000 to 6,900.

## Not done

The two limits in blocks, on unexecuted and on uncertified ones, remain. The first also covers a validator that lacks data, which the windows do not see. The [runs on hosts](hosts-at-0.7.0.md) had no oscillation.
