# After one start with clocks ahead, every payment expired

**Found by** a model that wrote none of the code.

**Symptom.** A quorum started once with clocks two hours ahead. After the correction, `pay` was rejected as expired for two hours, and the status was `healthy`.

**Cause.** The default expiry counted from the client's clock, although the ledger compares it with block timestamps. Those cannot go back, since an expiry is final. A start with wrong clocks cannot be told from a long outage, so the state cannot be prevented.

**Fix.** The commands count the default expiry from the last verified block if that is later (`Client::get_ledger_time_ms`). Python's `send_payment` does so once a payment without a deadline has had no effect, and a verified block shows that it has expired. The log [keeps its checkpoints](bug-backward-clock-step-stops-reads.md), and the finding `log_dated_ahead` reports it. An explicit deadline before the log's date still expires, which is true.

**Tests.** `crates/cli/tests/dated_ahead.rs` and `clients/python/tests/test_dated_ahead.py`; both failed before the fix.

**Cost.** While the log is dated ahead, a default expiry takes four times as long to pass.
