# Journal

One entry per design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the code at
the time of its decision; [docs/](../docs) describes it today.

[The review of the documents](document-review.md), and those of the weakened tests of [consensus](weakened-consensus-tests.md) and [lanes](weakened-lanes-tests.md), have a verdict per item.
So do the [defects that were only suspected](suspected-defects.md), and the [promises that the manual dropped](dropped-promises.md).
[bugs/](bugs/README.md) has one record per bug, and an index by cause. [Limits of the fault model](limits-of-the-fault-model.md) and
[limits of access control](access-limits-review.md) argue what cannot be fixed. [Shared limits](limits-that-others-can-exhaust.md) and
[ambiguous messages](limits-of-selection.md) have what stays open, and what a fix would cost. [Some reproductions](replaced-cases.md) needed a replacement.

Where the time goes in [0.6.0](where-the-time-goes.md) and in [0.7.0](where-the-time-goes-in-0.7.0.md): the phases, the limits and the use of the cores on 64 hosts. [The runs with voter sets](hosts-with-voter-sets.md) have the current table.

## Ordering

- [The commit rule](commit-rule.md)
- [Holes in the paper design of consensus](consensus-design-holes.md)
- [Safety under stalled threads](stall-safety.md)
- [The send budget, long stalls and the first start](send-budget-and-stalls.md)
- [From a quorum of holders to finality](ordering-latency.md)
- [Detecting a slow leader](slow-leader.md), superseded by the next
- [One rule for late leaders, and the lottery](leader-bounds.md), superseded by the next
- [Fixed deadlines, and a successor that the blame names](fixed-deadlines.md)
- [A deadline that flapping links cannot restart](sustained-deadline.md)
- [Round 0 during the view change](early-start.md)
- [Ordering with a bare quorum](bare-quorum.md), whose wait of Δ the next supersedes
- [Voter sets](voter-sets.md)
- [What a poll asks, and when it is answered](poll-contents.md)
- [Short stalls and corrected clocks](interruptions-and-clocks.md)
- [The price of each safety rule](safety-costs.md)
- [Changing the committee](epochs.md)
- [Review of committee changes](epochs-review.md)
- [Changes without a restart](changes-without-a-restart.md)
- [State that outlives its epoch](state-across-epochs.md)
- [Detecting damage to the write-ahead log](wal-watermark.md)
- [Can a parameter or a withholder prevent the next change?](changes-that-delay-a-network.md)
- [Protocol versions and rolling upgrades](protocol-versions.md)
- [Recovery by reports and one decision](recovery-by-decision.md)
- [Block and batch intervals](intervals.md); [bulk data under packet loss](bulk-data-under-loss.md) supersedes its choice of CUBIC
- [Input barriers, receive costs and the handshake thread](input-barriers.md)
- [The control transport and its cost](control-plane.md)
- [Fewer packets and wake-ups](packets-and-wake-ups.md)
- [The packets and bytes of the control plane, and their floor](control-packets.md)
- [Control messages under packet loss](lost-control-packets.md)
- [Keeping bulk data from delaying control messages](control-protection.md)
- [Controlling the bulk rate by the delay of control messages](rate-control.md)
- [Bulk data under packet loss](bulk-data-under-loss.md)

## Dissemination and catch-up

- [When to seal a batch](sealing.md)
- [Hot lanes: relays or erasure coding](hot-lanes.md)
- [Fetching what an owner did not deliver](lane-retrieval.md)
- [Bounding what a peer can cause on the bulk plane](bulk-plane-bounds.md)
- [A byte budget for the bulk plane](byte-budget.md)
- [Dissemination on saturated uplinks](saturated-uplinks.md)
- [The cost of verifying signatures](signature-pooling.md)
- [What one verification and one decoding cost](verification-and-decoding.md)
- [Which validators check a batch, and in which order](verification-order.md)
- [The collapse with f validators down, and signatures before execution](signatures-before-execution.md)
- [A batch verifier of the project's own](batch-verifier.md)
- [Wake-ups by thread, and which ones were removed](wake-ups.md)
- [Sharing the checks of signatures](shared-signature-checks.md), whose deferral is [removed](shared-signature-checks.md#the-deferral-was-removed)
- [Fetching headers from peers of which half may lie](header-catch-up.md)
- [Catching up under load](catch-up-under-load.md)
- [The lanes on slow hosts](slow-hosts.md)
- [Result certificates release the lane windows](certified-windows.md), which supersedes the windows and the starvation share in [the bounds of the bulk plane](bulk-plane-bounds.md), [catching up under load](catch-up-under-load.md) and [slow hosts](slow-hosts.md)
- [State transfer without the index of ids](state-transfer.md)
- [When a node without data gives up on a snapshot](snapshot-choice.md)

## Ledger and payments

- [Executing 150,000 payments a second in half a core](executor.md)
- [The throughput of the execution pipeline](execution-pipeline.md)
- [Cache misses and hand-offs in execution](execution-memory.md)
- [What a restart costs](restarts.md)
- [Why resident memory grew while the live heap was flat](resident-memory.md)
- [One copy of the state, and snapshots without a pause](one-copy-of-the-state.md)
- [Instant payments and returns](clearing-rules.md)
- [Certificates of results, and where execution resumes](result-certificates.md)
- [Small receipts, and who sends the certificate](receipts.md)
- [Payment ids](payment-ids.md)
- [Confidential payloads](confidential-payloads.md)
- [The cost of another party's input](cost-of-other-parties-input.md)
- [The ledger decides a payment's identity](ids-in-the-ledger.md)
- [Keeping an id for a whole window after its last sending](claim-renewal.md)
- [A payment's status follows from receipts](payment-status-from-receipts.md)
- [One rule for dates and for statuses](one-rule-for-dates-and-statuses.md)
- [Generated sequences take random steps](generated-sequences.md)
- [Payment ids on an old ledger](old-ledger.md), and [a model's review](old-ledger-review.md)
- [Payment files: paying nobody twice without local state](payment-files.md)
- [Edits that paid a row again](payment-edits.md)
- [Keys in tokens, second keys and transport keys](keys.md)
- [The directory of members, and limits on state](member-directory.md)

## Storage

- [How batches reach the disk](segment-writes.md)
- [The cost of a batch from socket to disk](bulk-data-path.md)
- [The manifest, and the disk behind a trait](manifest.md)
- [Moving the log to an object store](tiering.md)
- [Object stores in a recovery, and as evidence of an old disk](stores-in-a-recovery.md)
- [Reads that need the object store](reads-that-need-the-store.md)
- [The (payer, sequence) index](sequence-index.md)
- [The background scan, and an archive that a restart does not need](background-scan.md)

## API and clients

- [Credentials](credentials.md)
- [Quotas and fairness of the client API](quotas.md)
- [Revocations, leaks and quotas after the second review](access-review.md)
- [Admission control and retries](admission-control.md)
- [Client transport](client-transport.md)
- [Client failover](client-failover.md)
- [Failover when an attack begins](failover-under-attack.md)
- [One overload signal](overload-signal.md), which supersedes the entries on admission control and client failover
- [Admission by the rate of settlements](admission-by-settlement.md), superseded by the next
- [Admission follows the lane window](admission-by-window.md)
- [What a client does beyond capacity, and with old answers](client-overload.md)
- [Why readers of the whole log fell behind](log-reader.md)
- [What a lookup and a proven balance cost](reads.md)
- [One proof of freshness](freshness-lease.md)
- [A proven, current balance in 100 ms](current-balances.md)
- [Pushing the log to followers](follower-subscriptions.md)
- [Feeds that keep up](feed-streams.md)
- [Feeds beside lagging validators, and the cost of a client](readers-and-load-hosts.md)
- [Feeds of instant payments on busy hosts](instant-feeds-on-hosts.md)
- [Feeds and proofs of absence](feeds.md), and [their review](feeds-review.md)
- [Statements of past periods](statements.md)
- [The ISO 20022 gateway](gateway.md)
- [The speed of gateways, status requests and reruns](speed-of-gateways-and-files.md)
- [What a message selects, and what a hub reads](messages-about-payments.md)
- [One search for second payments and false statuses](search-over-payments-and-messages.md)
- [One key selects a payment, and the model test](one-key-selects-a-payment.md), which supersedes the selection in the two before it, and the cases of moved BICs in [ambiguous messages](limits-of-selection.md)
- [Streams of the hub's inbox](inbox-streams.md)
- [Hubs, the audit log and reloading](hubs-and-reloading.md)
- [Python client: ZIP-215 and TLS without native code of our own](python-client.md)

## Structure and operation

- [Restructuring the node around IO-free machines](restructuring.md)
- [Types for indexes and heights](index-and-height-types.md)
- [Planned stops, and what a change still costs](planned-stops.md)
- [Faults of the clients and the status that had one cause each](client-and-operator-faults.md)
- [Monitoring that is right during an incident](monitoring.md)
- [One rule for how many more may fail](spare-count.md), which supersedes the counting of faults in the two before it
- [Guessing nothing, and checking the host](safe-defaults.md)

## Verification

- [Model checking rules whose safety depends on time](model-checker.md)
- [The simulator, and the holes that it found](simulator.md)
- [Simulating the whole node](node-simulator.md)
- [Why the tests take 20 minutes](test-duration.md)
- [Known failures of other systems, and their tests here](failures-of-other-systems.md)
- [The checks of release 0.6.0](release-0.6.0.md)
- [The checks of release 0.7.0](release-0.7.0.md)
- [Independent fault tests of the redesigns](fault-tests-of-0.6.0.md)
- [Independent tests of the object store, of changes without a restart, and of the fixed deadlines](fault-tests-of-stores-and-changes.md)
- [Independent check of the promises of 0.6.0](fault-tests-of-the-release.md)
- [Independent check of the promises under protocol version 4](fault-tests-of-protocol-4.md)
- [Independent check of the promises](promise-check.md)
- [An independent attempt to get a double payment or a false status](payment-check.md)
- [A second attempt, and the first test of instant payments](payment-check-2.md)
- [A third attempt: instant payments, the gateway and encrypted payloads](payment-check-3.md)
- [A fourth attempt: what a message quotes, tokens, restores and a member that joins](payment-check-4.md)
- [Review of the protocol against the code](protocol-review.md)
- [Second review of the protocol](protocol-review-2.md)
- [A model's review of the send budget, the lottery and the budget of lateness](protocol-review-4.md)
- [A model's review of overlapping polls, the receive buffer and the clocks](protocol-review-5.md)
- [A model's review of the bulk plane](bulk-plane-review.md)
- [A model's review of the byte budget](byte-budget-review.md)
- [A model's second review of the byte budget](byte-budget-review-2.md)
- [A model's review of payments and credentials](payments-review.md)
- [A model's review of payment identity in 0.3.0](payments-review-3.md)
- [A model's second review of access, and the upgrade from both releases](access-second-review.md)
- [A model's review of edited payment files and the read path](payments-review-4.md)
- [A model's review of state transfer](state-transfer-review.md)
- [Review of replaced fault tests and of freshness](replaced-fault-tests-review.md)
- [Review of epoch entry and of signature checks before execution](review-of-epoch-entry-and-signatures.md)
- [A model's review of the new rules and the replaced tests of 0.8.0](review-of-the-rules-of-0.8.0.md)
- [Enumerating submissions against the identity rule](payment-enumeration.md)
- [The three results of a lookup](lookup-results.md)

## Measurement

- [The baseline](baseline.md)
- [The benchmark and its history checker](benchmark.md)
- [Running on 64 hosts](many-hosts.md), and [version 0.6.0 on them](hosts-at-0.6.0.md)
- [Faults and overload on separate hosts, before 0.7.0](hosts-at-0.7.0.md)
- [Faults on 64 hosts, at the release of 0.7.0](hosts-at-the-release.md)
- [The speed of 0.7.0 on separate hosts](speed-of-0.7.0.md)
- [Earlier figures](earlier-figures.md)
