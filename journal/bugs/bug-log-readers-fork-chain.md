# Log readers made votes late, and one Byzantine leader forked the chain

Found by a model that wrote none of the code.

**Symptom.** On links of 100 Mbit/s with Δ = 50 ms, the leader of three validators opened 128 log streams to each of the others, and then equivocated.
The two honest validators finalized different blocks, and payments with a commit receipt were lost.

**Cause.** Only the bulk mesh was paced. The API wrote at TCP's rate, so an honest validator filled its own uplink, and its echo of the
rival proposal waited over 2Δ in that queue. The benchmark's shaper omits client connections, so no workload showed it.

**Fix.** One budget per direction (`crates/network/src/link_budget`) covers the bulk mesh and every client socket, below TLS (`crates/api/src/paced_stream.rs`).
[The manual](../../docs/network.md#the-link-budget) describes it. Pacing the writes alone would have left four bursts:

| Burst | Remedy |
|---|---|
| A client closes many TCP windows, lets the kernel's buffers fill, and opens them together. One socket held 3.8 MB | The node writes only what the windows admit. One byte waits behind a closed window, so that the kernel reports its opening |
| A stalled thread collects permits, and uses them together | Unused permits are limited to 5 ms of the rate |
| `bulk_mbit_s` is overstated, and the rate control needs 200 ms to react | Clients start at 5% and 10% of it, and never exceed 1.15 times their delivered rate |
| A local proxy makes remote clients look like loopback | Loopback is exempt only if the peer ports are on loopback too |

**Tests.** `link_budget::tests` (the scheduler in virtual time), `paced_stream::tests` (real sockets), and `link_budget.rs` of the node's API tests. The last two
fail without the pacing. On real queues, `scripts/shared-queue-readers.sh` had 5.66% (3 validators) and 1.86% (7) of the control messages late with 0.4.0, and has 0.00%.

**Cost.** Reads are no faster than the link's budget, and take about 10 s to reach it. That includes a reader on the node's own host. Each write to a client costs one more system call and
a lock, and a node has one more thread. No format or protocol changed.

**Why the voting rule is unchanged.** Timer votes continue for 10Δ after the last timely round trip. A shorter time would not have prevented the fork:
a probe is known to be late only after more than 2Δ, when the vote has been cast.

**Peers and followers** could release 512 KiB each through a closed window. They get the same check, and can release 40 KiB (`peer_with_a_closed_window_can_release_only_one_chunk_at_once`).

**Not prevented.** The kernel retransmits without asking. The node charges that to the connection afterwards, which bounds its average. A client that forges TCP acknowledgements on many
connections may still provoke one burst of what is in flight. This is by reasoning, and was not tried.

**On an idle machine** at 4776997, the case's script passed in three of three runs. At f760467 it passed five times in a row, the first four beside other tests.
