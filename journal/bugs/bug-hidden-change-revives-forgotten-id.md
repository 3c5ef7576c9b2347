# A hidden change made a lookup return a forgotten payment

**Found by** a model that wrote none of the code.

**Symptom.** A validator that hid the change which set the id window replayed an old receipt, and `lookup` reported a rejected payment with a reused id as settled.

**Cause.** A receipt needs no freshness, but whether its id is still in force was judged by an unconfirmed epoch.

**Fix.** A receipt whose claim date is before today is returned only after a proof of the current head.

**Test.** `a_receipt_of_an_earlier_day_needs_the_current_epoch` in `crates/client/tests/client/lookups.rs` and `clients/python/tests/test_lookups.py`.

**Cost.** Such a lookup needs a quorum, and one more round trip.
