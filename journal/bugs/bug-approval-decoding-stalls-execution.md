# One member's approvals saturated the executor of every node

**Found by** a model that wrote none of the code.

**Symptom.** One member sent 48 MiB/s of approvals with 10,800 actions each, within its quota. Another member's payments then settled with medians of 2.3 to 10.6 s, against 0.06 s beside the same bytes of payments.

**Cause.** The executor decoded and encoded every approval in order to hash it. That took up to 3.9 ms for a change and 1.3 ms for a directory, against under 0.05 ms for a payment of the same size. Quotas count bytes.

**Fix.** Under protocol version 3, the digest comes from the bytes, and a change's epoch and expiry from their fixed offsets. Only the approval that completes a majority is decoded. Decoding on the `verify` threads would have needed no new rule, but would still have cost every node up to four cores. A limit at admission does not bind the member's own validator.

**Test.** `approval_is_decoded_only_for_a_majority_from_version_3_on` in `crates/ledger/tests/ledger/changes.rs`.

**Cost.** A malformed approval below a majority is `settled`, and replaces that member's earlier one, as an invalid one already did. A network stays exposed until it activates version 3.
