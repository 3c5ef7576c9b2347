# Python never got a feed page on an idle 25 Mbit/s link

**Found by** a model that wrote none of the code.

**Symptom.** `read_feed` of 20,000 entries raised `UnavailableError` without a page.

**Cause.** A node's reads start at 5% of its link, which protects Δ, but the size of a page did not depend on that rate. The client abandoned each transfer, and started over at the next validator, which was again at 5%.

**Fix.** A node ends a page with the entry that reaches one second of its current rate for reads. That helps every client, of any version.

**Tests.** `first_feed_page_is_limited_by_the_initial_read_rate`.

**Cost.** More pages while the rate is low. Readers change the validator after each page of a backlog, so the rate grows slowly: on a loaded machine those entries took 41 s, where 0.4.0 took 6 s without pacing.
