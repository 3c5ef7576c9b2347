# A validator with seconds of bulk delay fell ever further behind

**Found by** a model that wrote none of the code, from the four validators on slow links of `workloads/main.toml`.

**Symptom.** With a bulk delay of 1 to 3 s and a paced rate of 1.36 times the ledger's, a validator was 14 to 37 s behind after 40 s.

**Cause.** Grants and backlog flags travelled on the bulk connection, so their loop took 2 to 6 s. A sender's rate changes within seconds. A busy sender
therefore kept about its equal share until its queue made it stop pushing, and each gap then cost the receiver 6 to 11 s.

**Fix.** Under transport version 2, each control probe repeats the latest report of the bulk connection, in a field that was unused on that plane.
A report has a timestamp, and the recipient applies whichever copy arrives first. The prototype instead switched planes at a bulk round trip of 400 ms,
which is measured only after that round trip, and does not rise while the socket is blocked.

A report causes no probe and wakes no thread. A peer's reports overwrite one slot, whose lock the control thread only tries.

**Test.** `grant_overtakes_a_delayed_bulk_connection` in `crates/network/tests/mesh/pacing.rs`. With 12 validators on one busy machine, the longest lag fell from 19.2 to 8.4 s.

**Cost.** No byte on the wire. Followers, and links to a node of release 0.6.0, keep the slow loop.
