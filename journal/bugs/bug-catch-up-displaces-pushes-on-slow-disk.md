# On a slow disk, a catch-up makes a validator discard its pushes

**Found by** a model, in [runs on 64 hosts](../hosts-at-0.7.0.md#64-validators).

**Symptom.** A validator's fetches waited for verification 70 to 85% of the time, and it discarded 23 to 40 MB/s. The lanes' simulation has that symptom with a disk of 100 MB/s. The disk of that host was not measured.

**Cause.** Fetched batches could keep 32 MiB in the queue of the verifiers and the disk, whatever else it held. With a small spare rate, that made the queue over a second long, and the pushes of that time exceeded their own limit.

**Fix.** The 32 MiB now include the pushes. Fetched batches keep a reserve of 8 MiB.

**Test.** `validator_with_a_slow_disk_discards_few_pushes_while_it_catches_up` in crates/lanes/tests/slow_hosts.rs: 17 MB instead of 91.
