# A UUID of version 7 that was first sent in braces was paid again

**Found by** a model that wrote none of the code.

**Symptom.** Under protocol version 3, a row with such a UUID in braces, as a URN or in mixed case settled, and settled again in another encoding.

**Cause.** Such a UUID is claimed as it is written, and a payment probed only four encodings. Mixed case has too many to probe.

**Fix.** A payment probes seven encodings, so that braces and URNs from before the activation count too. Under version 3, any other encoding also claims an alias, a digest of the UUID's value, which every encoding probes.

Claiming the UETR's digest instead would save one probe. But a lookup of that UETR would return a transaction that lacks the claim, and clients reject that as a false answer. Claiming the alias for every encoding would double the index entries of a bank that uses UUIDs of version 7.

**Test.** `a_uuid_of_another_version_is_one_id_whichever_encoding_comes_first` in `crates/cli/tests/payment_ids.rs`.

**Cost.** Nine probes instead of five for each such id, and one more index entry for an uncommon encoding. Throughput was not measured.
