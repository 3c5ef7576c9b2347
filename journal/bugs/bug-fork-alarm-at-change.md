# Every change raised a fork alarm

Found by a model that wrote none of the code.

**Symptom.** After a suspension with one member down, the page said for 6 s that 5 validators were faulty and could fork the chain.

**Cause.** A validator in start-up counted as faulty, which suits a restart after a crash. At a change all validators start at once, and none has signed anything in that epoch.

**Fix.** Until a block of the epoch is finalized, such a validator is `starting` and not faulty, and a peer has 2 s, or 8Δ if that is longer, to connect. That ends after `startup_timeout_ms` plus the progress timeout, so that a start-up that hangs is counted. The network's first start is treated in the same way.

**Test.** In `crates/cli/tests/monitoring`: `start_of_an_epoch_counts_only_the_validator_that_is_down`.

**Cost.** During that time to connect, a dead peer is `unknown` instead of `down`.
