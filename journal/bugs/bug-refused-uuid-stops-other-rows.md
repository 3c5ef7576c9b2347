# One refused UUID stopped the other rows of a file

**Found by** a model that wrote none of the code.

**Symptom.** Under protocol version 2, a file had one row whose UUID was used in another encoding. Three runs paid 8,343 of its 20,000 other rows. A pacs.008 with such a transaction got 429 each time, and no report.

**Cause.** Validators refuse that transaction as an expected rejection. The sender and the gateway took this for a condition of the whole member.

**Fix.** An expected rejection stops no other row of a file. After one, the sender looks up the UUID's encodings. If the holder is the same payment, it is settled. Otherwise it is unknown, and `PDNG` in the gateway's report. It is not withheld or rejected, because a faulty validator or one of 0.6.0 can still order it under version 2.

**Test.** `used_uuid_that_version_2_refuses_stops_no_other_row` in `crates/cli/tests/compatibility.rs`, and `used_uuid_that_version_2_refuses_is_pending_in_the_report` in `crates/gateway/src/submission.rs`.

**Cost.** A file whose payer lacks funds now tries every row after the quota of failures is exhausted.
