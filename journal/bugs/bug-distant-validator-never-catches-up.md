# A validator with seconds of bulk delay fell ever further behind

**Found by** a model that wrote none of the code, from the four validators on slow links of `workloads/main.toml`.

**Symptom.** With a bulk delay of 1 to 3 s and a paced rate of 1.36 times the ledger's, a validator was 14 to 37 s behind after 40 s.

**Cause.** Grants and backlog flags travelled on the bulk connection, so their loop took 2 to 6 s. A sender's rate changes within seconds. A busy sender
therefore kept about its equal share until its queue made it stop pushing, and each gap then cost the receiver 6 to 11 s.

The allocation also wasted the spare rate. It reserved for each sender its recent peak. Batches come in bursts, so the peaks added up to the whole rate.

**Fix.** Under transport version 2, each control probe repeats the latest report of the bulk connection, in a field that was unused on that plane.
A report has a timestamp, and the recipient applies whichever copy arrives first. The prototype instead switched planes at a bulk round trip of 400 ms,
which is measured only after that round trip, and does not rise while the socket is blocked.

A report causes no probe and wakes no thread. A peer's reports overwrite one slot, whose lock the control thread only tries.

The allocation reserves the mean rate. `crates/network/src/grant/simulation.rs` has senders whose rates change every 3 s, with 1 to 3 s of delay, and a paced rate of 1.36 times the ledger's.
All its rows have the fast loop:

| Reservation | Longest wait of a batch with 11; 63 senders |
|---|---|
| The peak, times 1.125 below the equal share and 1.5 above | 4.6; 5.7 s |
| The mean, with the same factors | 1.1; 3.8 s |
| **The mean, times 1 and 1.25** | 0.9; 2.8 s |
| The same, capped above the equal share by a rate that the sender reports | 0.6; 1.2 s. Not built: it needs another field |
| Only the reported rate | 0.4; 0.9 s. Rejected: liars could report 0, and still use their equal shares |

**Test.** `grant_overtakes_a_delayed_bulk_connection` in `crates/network/tests/mesh/pacing.rs`, and `distant_senders_get_their_rates_on_a_link_that_is_a_third_faster_than_the_ledger`.
With 12 validators on one busy machine, the longest lag was 19.2 s before, 8.4 s with the fast loop, and 2.7 s in two runs with both changes.

**Cost.** No byte on the wire. Followers, and links to a node of release 0.6.0, keep the slow loop. In the simulation, the longest queue of a downlink with 7 distant senders rose from 40 to 74 ms.
In one run each of `scripts/shared-queue-ledger.sh`, 0.20% of the control messages missed Δ before, and 0.18% after.
