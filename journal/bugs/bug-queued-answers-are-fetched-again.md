# A validator with a varying ingress limit fetched half of its batches twice

**Found by** a model that wrote none of the code.

**Symptom.** Under spikes of the control delay, a validator lagged by 26 s. Half of its answers were duplicates, and its oldest gap failed 25 times in 19 s.

**Cause.** An answer waited for seconds in its source's send queue, and its attempt timed out after 1.2 s. Timeouts took every source's reliability to 0, and a request to such a source was charged an eighth of its size, so the pacer admitted eight times its rate.

**Fix.** An attempt for an old block outlasts its timeout by up to 4 s while its source sends answers, and has completed none that was requested later. Such a request is always charged in full.

**Test.** `catch_up_under_a_varying_ingress_limit_fetches_each_batch_once` in `crates/lanes/tests/lagging.rs`. Before, 37% of the bytes were duplicates.

**Cost.** A Byzantine source that answers slowly can delay a range of an old block by 4 s more. That timeout then halves its reliability.
