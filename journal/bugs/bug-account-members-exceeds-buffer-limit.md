# Waiting `GetAccountMembers` calls took eight times `api_buffer_mib`

**Found by** a model that wrote none of the code.

**Symptom.** With `api_buffer_mib = 64`, 3,000 waiting calls of 6 kB grew a node by 520 MiB.

**Cause.** A stream is charged for its encoded request. A waiting call held the strings, the parsed names and a first result.

**Fix.** A call keeps only the encoding of its names, with a charge that lasts until a queued read has dropped it. The node grows by 86 MiB. Charging the parsed names was tried first: the node closed connections, and still grew by 262 MiB.

**Test.** `waiting_lookups_of_members_take_little_more_than_their_requests` in `crates/cli/tests/input_limits.rs`.

**Cost.** The names are decoded once more for each lookup.
