# A withheld payment was paid by its resending just before midnight

**Found by** a model that wrote none of the code.

**Symptom.** A gateway whose clock was 0.9 s ahead withheld a payment that was dated on the horizon. Another instance then paid it.

**Cause.** The horizon came from the client's clock, so nothing on the ledger supported "never".

**Fix.** Both libraries wait for a verified block whose own horizon is after the date, and look the ids up at or above it. Without one in time, the outcome is unknown. In Rust, a lookup that fails after an attempt no longer reads as "not sent"; that part was found by reading, and has no test.

**Tests.** `only_the_date_of_a_block_shows_that_a_payment_is_before_the_horizon` in `crates/cli/tests/payment_cases` and in Python.

**Cost.** The first such lookup of a Rust sender on each day reads the head once or twice.
