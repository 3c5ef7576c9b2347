# A retry was settled by the payment of a copied state

**Found by** a model that wrote none of the code.

**Symptom.** Two copies of `client.toml.state` draw the same sequence once in four million. If the first attempt of one had no outcome and the payments were equal, its retry reported the other's receipt.

**Cause.** Nothing told the first attempts of two payments from two attempts of one.

**Fix.** The nonce of a first attempt under a generated sequence has a fixed prefix, and that of a retry is wholly random. A command that ends without an outcome stores its nonce in `client.toml.attempts`. If its retry finds another first attempt, that is another payment, and the retry gets `sequence_used`. A retry from any other machine still counts as the same payment. See [the options](../one-rule-for-dates-and-statuses.md#generated-sequences).

**Open.** The chance remains for a retry on a machine without that file, which has only the sequence and the content, and beside a copy that runs 0.6.0.

**Tests.** `retry_is_not_settled_by_a_payment_for_which_a_copy_has_generated_the_sequence` in `crates/cli/tests/attempts.rs`.

**Cost.** A second state file, of at most 4,096 entries. A first attempt's nonce has 80 random bits instead of 128.
