# The originals of returns did not count toward `buffer_mib`

**Found by** a model that wrote none of the code, by reading.

**Symptom.** With `buffer_mib = 128`, three messages that returned 3,000 payments of 31 kB took a gateway from 31 MiB to 324, 310 and 206 MiB.

**Cause.** A return carries its original, whose size the other bank chooses. Admission counted only the hub's message.

**Fix.** Originals have an eighth of `buffer_mib`. A return, recall or refusal waits for room for the largest original before its lookup, and then releases the excess. A refusal instead would meet every resending of a large message. The peaks are now 153, 161 and 167 MiB, which includes what the gateway holds besides requests.

**Test.** `originals_in_progress_are_bounded_by_their_sizes` in `crates/gateway/src/admission.rs`. It covers the accounting; no test in CI measures the process.

**Cost.** Unparsed bodies have an eighth of `buffer_mib` instead of a quarter. Those messages took 4.7, 1.9 and 1.9 s, and 2.4, 1.7 and 1.8 s before, on a loaded machine.
