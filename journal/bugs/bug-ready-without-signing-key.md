# A gateway that cannot sign in one of two currencies stays ready

**Found by** a model that wrote none of the code.

**Symptom.** An instance lacked the key of one of its bank's settlement accounts. Every payment in that currency got 503, while `/ready` answered 200 and the log had no line about it.

**Cause.** A read of the accounts failed only if no account had a key, and readiness depended only on the age of the last read.

**Fix.** `/ready` answers 503 and names the account while any key is missing or its token fails. The log gives the cause each second. The instance still serves requests in the other currencies.

**Test.** `a_gateway_that_lacks_the_key_of_one_settlement_account_is_not_ready`.

**Cost.** If no instance has the key, a load balancer removes them all, for every currency. So a key must be copied before its account is opened or rotated.
