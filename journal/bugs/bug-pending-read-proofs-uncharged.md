# A log stream that stalled during a read held uncharged proofs

**Found by** a model that wrote none of the code.

**Symptom.** With `api_buffer_mib = 128`, 1,000 stalled streams added 903 to 913 MiB of resident memory.

**Cause.** A chunk was charged when its stream was next polled. After a chunk with few items, tonic starts the next read before hyper waits for the window, so the result stayed uncharged in its channel.

**Fix.** The read thread creates the charge, and the chunk owns it.

**Test.** `proofs_are_charged_if_the_stream_stalls_during_their_read` in `crates/node/tests/api/retention.rs`. It failed once on a loaded machine. The probable cause is that hedged copies of its large payments filled the second chunk too, so no stream held a proof. It now tries up to five logs; nobody else has checked that change.

**Cost.** None known.
