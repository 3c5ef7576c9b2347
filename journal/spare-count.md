# One rule for how many more may fail

## The problem

"N more may fail" and `status --check-stop` were too high in four releases in a row, and each fix added a case. Release 0.7.0 had three inferences:

- A link counted as late only if most messages of the last two seconds were late.
- A peer's report of such a link counted only after 3 s + 20Δ without a good sample, and only if this node reached both ends.
- If three quarters of the peers were late, the cause was taken to be common, except for peers twice as slow as the median.

So links that were late for 2 or 3 s of every 5 never counted. With such links among four of five validators, the fifth said "2 more may fail" while the others said "exceeded".
A validator with a slow uplink called itself timely, and named its healthy peers.

## The rule

The fault model already has the answer: correct validators have timely links to each other. So the faulty ones are a vertex cover of the graph of breached links.

1. Each validator reports the peers whose link was missing, silent or late at any time in the last 10 s. One late message is enough. After a stall it reports all its peers.
2. The known faults come first: down, lagging, abstaining, a wrong clock, other timing bounds, equivocation, or a report that may be missing.
3. The faulty set is the smallest cover that contains those, and f minus its size may fail.

Any cover is safe. The validators outside it have no reported fault among them, and that stays true whichever of them an operator stops. So the search (`fault_set.rs`, branch and bound) may end after 2,000 branches with a larger cover.
A report adds only edges at its sender. A liar therefore hides nothing that another validator has measured, and adds at most one to the smallest cover.

The message is the one that 0.7.0 sends, four times a second and only while there is a fault, so a healthy network sends nothing more. One flag says that the list covers 10 s. Without it, the receiver keeps each entry for 10 s, which covers the rolling upgrade.
A raised Δ or clock skew follows the bytes that 0.7.0 reads.

## Options

Only the last was built. The others fail by argument.

| Option | Why not |
|---|---|
| Keep the inferences, and let a good sample not restart the timer | A fifth case. It still ignores a link that is late for less than half of its messages |
| Count both ends of every link, as [before](client-and-operator-faults.md#what-failed) | One slow uplink, or one liar, makes all n count. The old reason, that the page cannot know which end an operator will keep, was wrong: the end in the cover counts as faulty whether it is kept or not |
| Both ends of a maximal matching | Safe and simple, but up to twice the true count, so 16 slow uplinks of 64 would read "exceeded" |
| A greedy cover | Safe, but not monotone: an added lie could raise the figure |
| The smallest cover | Chosen |

## Measurements

The node simulator's scenario `spare-count` runs whole nodes. It delays links in bursts or in one direction, lets them flap, and pauses or kills validators. From one second after a fault's start, it compares every node's report with a brute-force count of the injected faults.

| | 0.7.0 | The rule |
|---|---|---|
| Seeds in which a figure was too high | 23 of 24 | 0 of 32 |

The run of 0.7.0 had three rounds per seed and that of the rule two, and most failures of 0.7.0 came in the first seconds of the first.
In seeds 0 to 15, the true count was positive in 4,236 reports. The rule was exact in 4,171 (98.5%), and too low in the rest. Most of those counted nearly all peers, as a node does whose own input is interrupted. After the faults, every node returned to f.

Both cases of the problem are tests with real sockets (`monitoring/bursts.rs`), which fail with 0.7.0. Property tests compare the search with brute force, and try up to 31 liars of 64.

## What failed

- **A cover alone undercounts stalls.** If four of five validators pause together, only the fifth measures anything, and it alone covers those four links. So a stalled validator reports all its links.
- **A peer that has just reconnected looked healthy** until its first report arrived. It now counts until then. The first version also forgot the open connections during the first 2 s of an epoch, which the simulator found in seed 15.
- **Treating every silence as a lost report** made a node with a bursty downlink say "exceeded" for the whole round. An open connection loses no report, so only a present silence or a closure counts.
- **"A node without any peer cannot know of a halt"** removed the alert for a halt of two validators of three. Closed and refused connections do show a halt, and only timeouts leave it open.
- **A slow downlink delays the reports too.** In a later run of 48 seeds, seed 41 passed `--check-stop` one second after further faults had begun, whose reports were still under way. That check now counts every peer whose messages are late.

## Costs and limits

- A breach passes four timers of 250 ms before a peer's page shows it. So the figure can be too high for about a second plus the delay of the report. Listing the breaches in the control thread would save two of the timers.
- A restarted validator counts until 10 s after its return, so a rolling upgrade of a network with f = 1 takes that much longer per validator.
- Faults at different moments of the 10 s add up, so "exceeded" does not prove that they coincided.
- A delay that one direction has had since its connection opened is measured as half of it each way. So up to 2Δ can go unnoticed, and only synchronized clocks could show it.
- A peer sends no report while it has no fault. If its operator thread hangs, its list stays as it was; its `/health` then fails.
- A validator of 0.7.0 reports only links on which most messages are late, and not its own stalls.
