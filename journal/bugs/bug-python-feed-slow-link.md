# Python never read a backlog over a slow link

**Found by** a model that wrote none of the code.

**Symptom.** At 8 Mbit/s, `read_feed` returned nothing of a 7 MB feed, whatever `timeout_s` was.

**Cause.** Each call had 3 s for its whole transfer, and each log stream 9 s.

**Fix.** The timeout of an attempt doubles when it ends an answer that has begun, and after every q timeouts. The log has that timeout per block.

**Tests.** `test_readers_advance_on_a_slow_link`.

**Cost.** Each page finds its timeout anew, so `timeout_s` must be about three times its transfer time. A validator that begins an answer and stalls doubles the next one's timeout.
