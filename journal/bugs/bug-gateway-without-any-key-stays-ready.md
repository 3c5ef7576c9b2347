# A gateway stayed ready for 10 s after it had lost its only key

**Found by** a model that tested the manual's promises.

**Symptom.** After its token had gone, `/ready` answered 200 for 9.3 to 9.8 s, and then said that the network had not proven the bank's accounts.

**Cause.** A read of the accounts failed if the gateway could sign for none. The previous snapshot, which had no key error, stayed in use until it was too old.

**Fix.** A snapshot needs no key. In three runs with SoftHSM, `/ready` named the account after 0.6 to 0.7 s, and answered 200 within 1 s of the token's return.

**Test.** `a_gateway_that_loses_its_only_key_names_the_account_and_recovers` in `crates/cli/tests/gateway/readiness.rs`.

**Cost.** None.
