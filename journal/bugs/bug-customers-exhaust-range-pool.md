# Seven customers could take all of a member's sequence ranges

**Found by** a model that wrote none of the code, in a review of access control.

**Symptom.** Every other customer's fifth range was refused with `sequence_limit`.

**Cause.** The pool served whoever came first, with up to 65,536 ranges for each account.

**Fix.** From protocol version 3 on, [a second pool](../limits-that-others-can-exhaust.md) serves only accounts with fewer than 16 ranges. To exhaust it takes a third of `max_accounts`.

**Test.** `one_customer_leaves_a_part_of_the_pool_to_the_others` in `crates/ledger/tests/ledger/directory.rs`.

**Cost.** A member's state can have 12 ranges for each of its `max_accounts`, instead of 8.
