# A UUID of another version than 4 was paid again in another letter case

**Found by** a model that wrote none of the code.

**Symptom.** A row whose `payment_id` was a UUID of version 7 settled. The same row with that id in upper case, or without hyphens, settled again.

**Cause.** The ledger claims only a UUID of version 4 by its value, and any other as text. The manual exempts all UUIDs from case sensitivity.

**Fix.** Under protocol version 3, such an id also probes its four common encodings, and validators refuse a second encoding before that. Both clients compare the encodings as one id, also within a file. It still needs its date to be the same payment, since 32 digits may be a counter. No client could fix it alone: a new normal form would pay the spelling of 0.6.0 again, and a lookup of the others races with another sender.

**Tests.** `a_uuid_of_another_version_is_one_id_in_each_common_encoding`, `a_uuid_of_any_version_is_one_id_in_every_encoding` in `crates/cli/tests/payment_cases`, and the vectors `uuid-of-version-7`.

**Cost.** Five more probes of the index for each such id.
