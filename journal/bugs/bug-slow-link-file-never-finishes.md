# On a slow link or token, no rerun of `pay-file` finished a large file

**Found by** a model that wrote none of the code.

**Symptom.** On a link of 2 Mbit/s, each run of 25,000 rows stopped after about 35 s with "overloaded or unreachable", and six runs paid half of them. A token that took 10 ms per signature had the same effect.

**Cause.** 8,192 rows were in flight whatever the rate, and their timeouts ran while they waited for the client's own link or token. Without `read-all`, a rerun starts at the first row again.

**Fix.** Every submission of a file, reservations included, waits for a window before it is signed (`submission_window.rs`). The window starts at 128, doubles in each round trip,
and shrinks while the latency exceeds its minimum by a quarter of the timeout. After one timeout, the waiting submissions end as not sent.

**Tests.** `rows_in_flight_at_most_double_with_each_block`, and the module's tests in virtual time. Both scripts of the find finish in one run: the link's in 100 s, and the token's 10,000 rows in 135 s.

**Cost.** Six more round trips until 8,192 rows are in flight. On a heavily loaded machine, 20,000 rows took 5.1, 4.6 and 2.4 s, against 4.3, 3.9 and 4.1 s before.
128 rows must still fit into half of the timeout.
