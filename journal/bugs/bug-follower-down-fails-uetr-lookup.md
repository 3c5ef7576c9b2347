# `lookup --uetr` failed while one of two followers was down

**Found by** a model that wrote none of the code.

**Symptom.** With `read-own`, the command exited with 1 after its timeout, although the remaining follower served the member's settled payment.

**Cause.** It looks the UETR up at every member, and expects denials for the others. A denial needs both followers, so those lookups timed out, and their error discarded the verified receipt.

**Fix.** Once a settled payment is found, an undecided lookup outside the credential's scope ends after 5 s, with a note. The libraries look up one member per call, and are not affected.

**Test.** `uetr_lookup_returns_a_receipt_while_one_of_two_followers_is_down` in `crates/cli/tests/followers.rs`.

**Cost.** A second payment with that UETR, from another member, can go unreported while a node is down. An absence or a rejection then still needs `--member`, since one node's denial may hide a settled credit.
