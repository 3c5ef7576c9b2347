# Quotas and fairness of the client API

**Problem.** Fair shares and the penalty for invalid signatures were per stream, so a new connection reset them. 200 replays of one
payment were all stored, ten million rejected payments added 570 MiB of state, idle connections locked clients out, and nine connections
took all log streams. Yet one member must be able to send 75,000 payments a second.

The options below were rejected by calculation, not built.

**Volume.** A limit per validator that lets one member send 75,000 a second through its own validator lets it send n times that through
all of them. Dividing the limit by n breaks failover. Every node executes the same log, so each counts the executed bytes by the payer's
member, and all enforce one network-wide limit without a message. The submitter cannot be charged this way, since the log does not name it.

**Failures.** One bucket in which a failure weighs 32n times a success would let 480 duplicates block a member at n = 64. A crash of a
busy validator causes more honest duplicates than that. So failures have their own bucket, with a large burst, a small rate and credit for
what settles. Charging only after execution lets a whole admission window through first, and the debt then blocks good payments. So the
node forecasts from its own state, charges expected failures in advance, and refuses those at half of the burst.

The forecast never refuses for good: a node that lags has not seen the account that was just opened. Only a consumed sequence or id is
certain, and that is answered from the log. The same bytes get a rebuilt commit proof too, so a hedge that arrives late behaves as before.

On 4 validators, a file of 100,000 payments took 5.5 s, its rerun 1.7 s and no log bytes, and 100,000 overdrafts 18 s.

Rereading the first version found two holes: a payment that was expected to fail skipped the volume quota although it could still
settle, and issuers belonged to no member. A revocation bypasses the quotas, or a stolen credential could block its own.

**The forecast takes the executor's lock.** With a mutex, on a machine with 2 to 6 runnable threads waiting per validator, waits above
0.5 ms summed to 0.2% of the ingress threads' time at 30,000 payments a second and 4% at 75,000 (4 validators, one run each). Stalls
of signature verification were 8 to 25 times as large. The lock is now a read-write lock, and a checkpoint copies its accounts under the
read side; that gain was not measured.

**Connections and log streams.** A fixed share per member wastes the pool, since one member may have half of the clients. "Hold no more
than is free" is exhausted by 13 members in turn. A full pool now takes a lease from its largest holder, found in a sample.

**600 concurrent lookups closed a connection.** The h2 library budgets unread DATA frames below 256 bytes at half of the connection
window. The window was 256 KiB, which is 512 small requests. It is now derived from the stream limit; with the old value, the test of 1,024
lookups fails.

**Reads** run on their own threads under a budget of CPU time. A lower priority was rejected, since reads take the ledger's lock and
would hold it while preempted.

**Not covered.** A member is also a validator, and its own lane bypasses every API. Refused calls and HTTP/2 control frames still cost the
connection threads their parsing.
