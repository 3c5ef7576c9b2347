# One proof of freshness

**Problem.** Four mechanisms decided whether a state was current: the block's timestamp, its arrival time, a follower's proof and a client's proof. Each had been added for a failure of the previous one, and three known issues remained:

- A validator proved nothing, so old blocks from a detached peer made it current while the log was dated ahead.
- A follower's proof needed q signatures on one height. It tried several heights, took two round trips, and expired after a fixed 10 s.
- A signer vouched for its finalized height, so f Byzantine signers could hide the newest block.

The false assumption of the first was that a node can judge its own staleness. That of the second was that the signers must agree on a height.

**Decision.** One proof, [the head proof](../docs/freshness.md), for validators, followers and clients. `crates/replica/src/freshness` is its state machine.

| Option | Result |
|---|---|
| Give validators the followers' proof | Rejected without building it. It travels on the bulk plane and waits for the signers' execution, on a thread that reads the disk. With exactly a quorum up, one slow link would make every validator refuse payments |
| Keep the clients' proof, and add a lease for nodes | Rejected. It keeps clients of 0.5.0 working, but also the retries, a table of nonces at each signer, a special quota, and the hidden block |
| Each signer signs its own height | Chosen. An earlier entry had rejected it for needing "a filter for invented heights". None is needed: the node waits for q signatures at heights that it has finalized, and the correct validators supply those |
| Followers forward each nonce | By arithmetic, 200 followers below one validator cost it 200 proofs of 2.5 KB per 750 ms, or 0.67 MB/s. With a Merkle tree at each hop it sends one proof per direct follower |
| Forward every nonce at once | Two followers that are each other's upstreams would start rounds at the highest rate for ever. So only a client's nonce is urgent, for eight hops |

**The wait of Δ** is [necessary](bugs/bug-read-misses-newest-block.md), and the lock makes it sufficient: a correct commit voter has written its lock to every peer before it votes. The wait begins and ends with a barrier, so a stalled signer stays correct.

**Counts,** from `followers_add_no_message_between_validators`: 64 validators exchange 129,024 control messages in 12 s, with 0 and with 300 followers. That is 168 a second from each, of at most 114 bytes, and they may wait 24 ms for another frame.

**Cost.** A balance waits Δ and a commit for its proof, instead of two bulk round trips and the execution of a quorum. `GetHead` has another proof, so clients must be upgraded with the nodes.
On an idle devnet of four validators, `vatrena balance` took a median of 101, 100 and 102 ms, against 62, 40 and 41 ms with 0.5.0. Those were alternating runs of 25 calls, on a shared 32-core machine with a load above 100, and an optimized test build against a release build.
So on loopback the fix costs about Δ. The expected gain on slow bulk links was not measured.

**A wrong guess.** The proof takes one round trip, so the first manual allowed a follower three quarters of the lease. A model that wrote none of the code ran real nodes with a lease of 8 s. The follower was current in 50 of 50 samples at a round trip of 2 s,
in 43 at 3 s (14 under load), and in 6 at 4.5 s. The lease also needs the proven height to be certified, which takes about three further round trips. That refusal is right, since the state is that old. Pushing bodies and certificates with the headers would lift the limit, and was not built.
With Δ = 1.5 s, a follower at a round trip of 11 s was current in 50 of 50 samples, and served four reads in 71 s.

**The log that is dated ahead** cannot be fixed. Take one run in which all validators are down for a time T, and one in which they restart at once with clocks that are T fast. Monotonic clocks restart with the host, so every input is the same in both.
The first run must date its blocks by the clocks, or payments would settle after their deadlines. So the second dates the log ahead. A lease cannot help, since it compares no clock with real time. It is now under the protocol's limits,
and `restart_with_fast_clocks_dates_the_log_no_further_ahead_than_the_clocks` asserts the bound.

**Tests.** `validator_is_not_current_behind_a_detached_peer_while_the_log_is_dated_ahead` and `follower_is_current_while_a_round_trip_exceeds_the_request_timeout` were expected failures, and pass unchanged.

| Removed test | Replacement |
|---|---|
| `head_is_not_signed_while_the_finality_of_a_later_block_is_in_flight`, an expected failure | `read_index_includes_a_lock_that_was_in_flight_at_the_request` |
| `follower_is_current_while_a_proof_exceeds_the_request_timeout` | The test above with the longer round trip |
| `lower_bound_on_the_skew_does_not_extend_the_age_limit_of_reads`, which required a connected follower with a fast clock to refuse reads | `follower_with_a_fast_clock_is_current`. `detached_follower_with_a_slow_clock_refuses_reads_under_a_lower_bound_on_the_skew` keeps its invariant: a lower bound does not extend the lease |
| The wait of `node_with_a_fast_clock_counts_under_a_lower_bound_on_the_skew` until that node refuses reads | A wait until it is current. The rest of the test is unchanged |

## The round trip of a follower

This section describes the defect that [subscriptions](follower-subscriptions.md) have since fixed.

Let R be a follower's round trip to its upstreams, and L the lease duration. Real followers refuse reads from about R = L/4 to L/3. At Δ = 500 ms, where L is 24 s, one with R = 11 s served no read within 60 s.

**Only R < L is necessary.** Without trusted clocks or a bound on the link's delay, a follower cannot distinguish a new message from a delayed one, unless that message depends on one that the follower sent.
Such a message arrives at least R after the follower sent its own. The follower also cannot tell which direction took that time, so a block that it lacks may have been committed almost R earlier.
No design can therefore answer at R > L and keep the lease's promise. The present proof adds Δ, a commit and the renewal interval of L/8, so it permits a little less than 7L/8.

**The rest is a defect.** A body is requested after its header has arrived, and its certificates after its execution. Each request adds R to the age of the state, and the certificate fetcher has at most one request in flight per upstream.
A subscription would close the gap: an upstream pushes each header, body and certificate as soon as it has them, within a window of bytes, and requests only repair losses. The proven height would then be certified about when its proof arrives. This was not built.

**The expected failure** is `follower_stays_current_at_a_round_trip_of_two_thirds_of_the_lease`. It runs the real bulk planes and freshness machines in virtual time, with L = 24 s and R = 16 s. The follower assembles the block 24.02 s after the start, which is 1.5 R.
The same assertion passes if the body arrives with its header. The test gives headers and certificates the one-way delay, so it needs a longer round trip than real nodes, and pushing only bodies would make it pass. A fix must also be checked on real nodes at R = 11 s.
