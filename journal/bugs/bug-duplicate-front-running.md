# A member's copies exhausted another member's quota

**Found by** a model that wrote none of the code.

**Symptom.** A validator's operator resubmitted the payments that its node received. Its copies executed first, and the honest validator refused up to half of the victim's funded payments.

**Cause.** The original got `sequence_used`, which was charged as its submitter's failure, although the submitter does not control that.

**Fix.** A transaction whose claim is consumed between its screening and its execution is charged to a separate quota of copies. It cannot be free: a validator cannot tell this from a submitter that sends each payment to every validator. Each validator allows an equal part of the member's volume quota, so all copies together are within one further volume quota. Only the excess counts as failures. Copies count toward the disk share like other [transactions that consume no claim](bug-disk-share-bypass.md).

**Test.** `payments_whose_copies_settle_first_do_not_exhaust_the_quota_of_failures` in `crates/node/tests/api/isolation.rs`.

**Cost.** A member whose every payment is copied must spread its load over the validators to use its whole quota: each of 64 takes 1 MiB/s by default, against 16 KiB/s per credential before. Its disk share is halved, as its payments are stored twice.
