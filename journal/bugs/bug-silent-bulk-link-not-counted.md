# `--check-stop` missed a bulk link that dropped everything

**Found by** a model that wrote none of the code.

**Symptom.** Such a link counted as healthy for its first 15 to 25 s.

**Cause.** Only a closed connection counted, and the bulk plane closes one after 15 s of silence, since slow bulk links are no fault.

**Fix.** A peer is unknown while no probe of its bulk connection has returned for the probe schedule plus twice the measured round trip, and the link is reported to the other validators. The connection stays open. No detector can be immediate, so a fault of the last two or three seconds is still missed.

**Test.** `bulk_link_that_drops_everything_is_counted_before_it_is_closed` in `crates/cli/tests/monitoring/tolerance.rs`.
