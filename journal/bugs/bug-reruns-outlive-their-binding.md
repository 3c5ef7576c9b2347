# Daily reruns of a file were refused after the id window

**Found by** a model that wrote none of the code.

**Symptom.** With a window of W days, a batch id or a file with sequences that ran daily was refused from day W + 1 on, and each retry prolonged that.

**Cause.** Each run sent the binding's `Void` again, which renewed its id and not its holder. The source of a file with sequences came from that holder, although sequences last forever.

**Fix.** A file whose rows have their own ids or sequences sends the `Void` only if its lookup finds none, so the id and the holder lapse together. On a network with a window, the source is the keyed id of the binding, and a rerun accepts either source. Letting a missing holder pass was rejected: an unreadable one looks the same, and may bind the batch id to rows without ids.

**Tests.** `daily_reruns_outlive_the_id_window` in `crates/cli/tests/payment_cases`.

**Cost.** One more read on a network with a window. The new source [broke reruns by 0.6.0](bug-sequence-file-source-breaks-earlier-client.md), so it needs protocol version 3.
