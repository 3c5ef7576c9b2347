# A change raised a fork alarm with every validator up

**Found by** a model that wrote none of the code, at dd28f8a.

**Symptom.** For about 0.25 s at some changes, five healthy validators reported `tolerance_exceeded`, and that the chain could fork. That breaks O12.

**Cause.** Every validator ends the start-up of an epoch by abstaining from its first view. The diagnosis excused the start-up, but not the abstention.

**Fix.** Until the epoch's first proposed block is finalized, within the same time limit, an abstaining validator is `starting` too.

**Test.** `abstention_at_the_start_of_an_epoch_is_no_fault`.

**Cost.** None is known.
