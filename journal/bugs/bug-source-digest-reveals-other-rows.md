# The attribute `source` of a credit confirmed guesses of the file's other payments

**Found by** a model that wrote none of the code.

**Symptom.** With `read-own`, the payee's member determined the payee and the amount of the other row of a two-row file, by hashing guesses.

**Cause.** `source` had digests of all rows, of the title and of the ignored cells, without a secret input.

**Fix.** The digests are salted. Neither a key nor a local file can supply the salt, since a rerun may have another key and another machine. So the first run stores a random salt in a reservation at the payer's member, under an id that is derived from the payer and from the rows or the batch id. The ledger's order decides between concurrent runs. A payment with the unsalted source of an earlier version still matches. No payment's id depends on the salt, so a missing salt can only withhold a paid row.

The digests that earlier versions signed stay on the ledger. If a file has payers at several members, each of those can read a reservation, and so confirm guesses of the whole file.

**Test.** `crates/cli/tests/payment_cases/source_digests.rs`.

**Cost.** A read and a transaction for each payer, in a CSV file with ids or sequences that has a title or no batch id. An earlier version reports the rows of such a file as duplicates.
