# Validators that censor few payments keep their clients

**Found by** the [closed-loop simulation](../overload-signal.md#open) of the clients' failover. **Partly fixed.** No payment is lost.

**Symptom.** 7 of 16 validators censor one payment in 100. After 15 s all still have clients, and 4 of 100,000 commits take over a second. The longest wait is 1,157 ms, against 425 ms if they crash; p99 is 255 ms in both cases.

**Cause.** A validator's score is its mean lateness, which so few censored payments barely raise. Each of them waits for a hedge.

**Fix.** A [history of skipped copies](../failover-under-attack.md) demotes them. Until it does, a [skipped copy is hedged before its timeout](../failover-under-attack.md#hedging-a-skipped-copy-early).
With 64 validators, a few payments whose first hedge meets another censor still take up to 1.2 s.

**Tests.** `validators_that_censor_one_payment_in_a_hundred_are_demoted` and `commits_take_under_a_second_while_f_validators_censor` pass. `commits_take_under_a_second_when_31_of_64_validators_begin_to_censor` is expected to fail.

**Overload** is a separate matter: 10 s at 120% of the capacity leave 2 s of work, which the spare 10% at a load of 90% need 20 s for.
At the default seed, the longest wait is 3.2 s without a fault, and at most 3.4 s beside crashed, censoring or slow validators.
