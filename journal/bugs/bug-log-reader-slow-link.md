# The Rust log reader never advanced on a slow link

**Found by** a model that wrote none of the code.

**Symptom.** At 2 Mbit/s, `log --transactions` received 25 MB and failed on a log of 3 MB.

**Cause.** Sixteen stripes shared the link, and each item had at most 2.5 s. Every replacement began its batch anew.

**Fix.** After four timeouts of one stripe in one block, the reader returns to a single stripe for 15 s, doubling up to 10 minutes. From the second timeout in a block, a single stripe's timeouts grow by half plus 2.5 s, up to the client's timeout, or a quarter of it while the block may not exist. They shrink with each quick block.

**Tests.** `log_reader_advances_on_a_slow_link`: 3.9 MB at 25 to 400 kB/s take 1.3 to 1.6 times the link's time, in virtual time.

**Cost.** After a halt, or if nearly half of the nodes stall, a reader can have a single stripe for a while. Each further silent source in one block costs more than the previous one.
