# With a large directory, one member could saturate every executor

**Found by** the model that fixed it, by measuring the executor's time for each operation. It was not reproduced on a network.

**Symptom.** With 2,000 routing ids and 1,000 prefixes, a payment with agents took 5.6 to 10.4 µs, and a rejected `OpenAccount` 8.5 to 9.3 µs. That is 27 to 50 ns a byte, and 15 fill the executor at the default quota.

**Cause.** Both searched the directory linearly.

**Fix.** The ledger keeps sorted routing ids, and the prefixes by their length and wildcards. The two take 0.4 to 0.6 µs and 0.25 µs. No result changes.

**Test.** `agrees_with_the_linear_searches` in `crates/types/src/directory_index.rs` checks the results. No test bounds the time.

**Cost.** A second implementation of the two searches. The time still grows with the number of distinct shapes of prefixes, which a majority chooses.
