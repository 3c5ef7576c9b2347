# Two followers that listed each other never connected

Found by a model that wrote none of the code.

**Symptom.** Each refused the other's connection, so neither replaced the other's failed validator.

**Cause.** One entry served for a peer that was both upstream and follower, and an entry with a dial address accepts no connection.

**Fix.** Such a peer has two entries, and one connection for each direction. A follower keeps a certificate that it has relayed until the request expires, since the request could otherwise circulate forever.

**Test.** `followers_that_list_each_other_replace_each_others_validator` in `crates/cli/tests/change_guards`, and `follower_does_not_relay_an_answered_request_again` in `crates/replica`.

**Cost.** One more connection, and the memory of those certificates.
