# Monitoring that is right during an incident

## The problem

The first status page was right on a healthy network and wrong under faults. Trials in a browser and at the command line found twelve cases,
of three kinds:

1. **The verdict watched a proxy.** It asked whether blocks were finalized, so it said "healthy" while only empty blocks were, while the API
   refused everyone, and while the archive was gone.
2. **Blame went to whoever was at hand.** Any halt named the leader. A pause of the observer named its six healthy peers.
3. **Values had the wrong time base or origin.** `/health` compared two wall-clock readings, the rate counted catch-up, and the height began
   at 0 with each process.

## Options

**The verdict.** A synthetic payment each second would test the whole path, but needs a funded key on every validator, and fills a log that
is kept for ever. Instead the operator thread samples the heights that the threads publish anyway, four times a second, and times the oldest
height that waits between two stages. Differences of block timestamps, which the old code used, show nothing while the later stage has not
started, and follow a leader's clock.

A stuck lane could have made every node unready. But one Byzantine owner can give a batch to single peers and never announce it, and would
then take all nodes out of their load balancers. So only the own lane counts, or more than f lanes.

**Own pauses.** Dropping every sample that overlaps an own stall would blind a node that stalls often. Subtracting only the stall leaves the
reconnection after a long pause, which exceeds 2Δ and names all peers again. The stall and as long again, up to 2 s, are subtracted. The raw
delay stays in the report beside it, since the benchmark must count a breach whoever caused it.

**A peer that pauses for 2.3 s in every 3.3 s** was "timely" in 71 of 129 samples. The pause outlasted the idle timeout, and the gap
measurement restarted with each connection. It now spans connections. A peer's restart is told from a pause by its mesh clock, which is then
younger than the gap; otherwise a majority that returned from an outage would look like a fault of the observer's link.

**When all peers are late,** the first design charged it to the observer alone and called the peers timely. A trial with 32 validators on
one overloaded host showed the flaw: as more peers became late, the verdict improved from "safety at risk" to "degraded", with 3 faulty
validators and "timely" ones at 168 ms against Δ = 50 ms. One node cannot tell its own slow link from a slow network. Those peers are now
`unknown`, and the finding is a risk to safety. The one validator that was really pausing was named in all 56 samples of that trial, and
the peer that pauses for 2.3 s in every 3.3 s in all 120 samples of its own.

**Clocks.** Polls and blocks carry only the leader's clock, and none during a halt, which is when the answer is needed. A new control message
would have needed a channel in the replica and the simulator. The probe already estimates the offset between two monotonic clocks, so 8 more
bytes in it give every peer's wall clock, on followers too. The reference is the median, if a majority is near it. With two of four clocks
wrong nothing inside the network can say which two, and the finding says so.

**Alerts.** The old rules repeated the diagnosis in PromQL with other thresholds, so the page and the pager could disagree. The node now
exports its findings, and the rules only decide how long one must last. Two rules read counters, for breaches between two scrapes.

**The operator port.** A limit on connections alone lets idle ones lock the operator out. The oldest is closed for each new one.

## Testing

Signals stop a whole process, but most findings are about one stage. The tests stop one named thread of a real process with `ptrace`, such as
the batch writer, the executor or the write-ahead log inside its sync, so the product needs no test switch. Slow links and Byzantine messages
come from peers with mesh hooks, and clocks from libfaketime. Alert rules are evaluated by `promtool` on real scrapes, extended in time.

The service file was run once under systemd 252 in an emulated Debian 12 machine, booted with `ipv6.disable=1` and with a root-owned
`lost+found` in the node's directory, following the manual's steps. A node that listened on `[::]` settled a payment, ignored SIGHUP, came back
after SIGTERM and SIGKILL, and stayed down after `systemctl stop` and after exit status 5.

## A model's review

A model that wrote none of this repeated the twelve cases on real processes (7 validators; 4 for two wrong clocks and 32 for the slowest
under load; Δ of 100 or 200 ms on a loaded host), and looked at the page at 1,200 and 375 pixels. Each gave the expected verdict. The peer
that pauses for 2.3 s in every 3.3 s was named in all 150 samples, and the slowest of 32 in all 10. With 300 idle or half-sent requests, and
with 60 connections that pipelined requests and read nothing, the operator port answered within 0.3 s. By reading: a member's name has only
letters, digits, `-`, `_` and `.`, and a peer's clock fields cannot overflow. It found four faults, now fixed:

- **`leader_churn` named healthy leaders.** Its party was the leader that this node had blamed last. With two of four clocks wrong, each
  validator was named in turn, also after the clocks were corrected. A node's own blame is no evidence, so the finding names nobody.
- **An intermittent severe finding raised no alert.** One that was present for 30 s of every 45 s never outlasted the `for` period of its rule,
  and the rule for intermittent findings matched only the mildest impact. It now matches every impact that has not raised its own alert.
- **One failed read of the data directory hid everything.** `/status`, `/metrics` and `/ready` answered 500 on a node that was serving. It is
  now the finding `disk_unreadable`.
- **A fault of the own bulk link sent the operator to all other members** (by reading). Only control delays had the rule for a common cause.

Two of the 17 integration tests timed out in the review's first run. One paused a validator again before it had reconnected, so that its peer
rightly kept reporting it as down; it now waits for the reconnection. The other expected `lane_fork` from a single payment. The probable cause,
not confirmed, is that the payment took another lane or that the rival batch arrived after assembly.

## A second review

**"1 faulty, 11 tolerated" with 19 of 24 validators pausing** (1.5 s in every 3 s, Δ = 500 ms), in 5 of 5 samples. The rule for a common cause
made the 19 `unknown`, which counted as nothing, and made the observer `late`. Two changes, each tried on those 24 processes:

| Change | Samples |
|---|---|
| Unknown validators widen a range, and the observer is one of them. A gap that exceeds the peer's delay is the peer's while another peer stays timely | "19 faulty: exceeded" in 1 of 5, "0 to 20 faulty: possibly exceeded" in 4 |
| Any gap above 2Δ is the peer's while another stays timely | "19 faulty, 11 tolerated: exceeded" in 5 of 5, with the observer timely |

The wrong guess was that a paused sender shows a gap and no delay. In the first trial its delay equalled the pause, probably because the pause
interrupted messages that were already dated. Such a peer also got the action for a slow link, so the condition is deleted. The second trial
ran on a less loaded host, where few pauses showed a delay; a unit test covers the case in which all do.

**The worst delay fell when a member got worse,** because it left out the faulty ones. The worst of all peers cannot fall, but one absent member
saturates it. So the page has both that and the worst within the fastest quorum. A property test requires that neither figure, nor the number
that may still fail, improves when one peer gets worse.

**A paused peer got the action for a stopped one** once its connection had timed out. A process that ends closes or refuses its connections,
so a timeout keeps the peer in `validator_stall`. A host that has lost power looks the same, and the action names it.

**A selection froze the findings.** A time limit would still have shown a stale verdict. The page now changes only the nodes that differ, which
keeps a selection of unchanged text. Only the table of blocks still waits, and says so.

**The disk warning and the refusal** had separate formulas, which were equal up to 20 GiB. The warning is now derived from the refusal.

The first review had left four faults. Reads of the data directory now have a thread and a timeout, and the rate uses the median clock. The other
two are in [bug-stranger-raises-findings.md](bugs/bug-stranger-raises-findings.md) and [bug-follower-names-leader-of-view-zero.md](bugs/bug-follower-names-leader-of-view-zero.md).

Three tests repeated a step until they saw their result. Making the one for `leader_churn` exact showed that a follower never reported it.
The one for `lane_fork` submits to one validator, and sends the rival batch first. The one for a healthy network now allows no finding in any sample.
