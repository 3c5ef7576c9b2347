# Model checking rules whose safety depends on time

## Problem

Rules C0-C5 had only been searched at random, and had changed since: votes now go to the leader alone, who can show a
certificate to anyone at any time or to no one. Safety rests on waits of Δ and 2Δ, so a model without time proves
nothing, and one with coarse time can miss the orderings that matter.

## Options

| Option | Verdict |
|---|---|
| Integer ticks, in stateright or TLA+ | Not built. Rounding to ticks is exact only for non-strict bounds, and the rules are safe only because a timer is strictly longer than a message delay. Finer ticks multiply the states and still leave the doubt |
| Zones, as in timed automata | Not built. Exact, but needs a clock per message and timer, and a library that we would have to trust or write |
| One FIFO queue of deadlines (chosen) | Every bound is a multiple of Δ, so deadlines expire in the order of their creation. A timer of 2Δ passes through the queue twice. Every interleaving of appends and expiries is a real dense-time execution, and no clock value is stored |

The search is 70 lines of depth-first search over 128-bit fingerprints, so stateright would have added nothing.

Three reductions keep it small. None was measured alone.

- A message that *enables* a step is not stored: the adversary may use it whenever it exists. Only echoes, evidence and
  locks, which *prevent* steps, have deadlines, and they arrive as late as possible.
- Votes go to the leader and prevent nothing, so they are cast at once.
- States that differ only in the numbering of validators or blocks have one fingerprint.

## Results

No fork in any search; `docs/testing.md` has the table. Five validators with two liars and two rounds in each of two
views take 5.2 million states and 29 s. Five is the smallest committee in which wide and narrow differ: with three, both
need three echoes, and with four, one liar cannot cause a fork under any delay.

Every constant is tight. For five validators with two liars, one round in each of two views:

| Change | Wide | Narrow | Parent-selected |
|---|---|---|---|
| No commit wait | Fork | Fork | Fork |
| Commit wait shorter by Δ | Fork | Fork | Fork |
| One echo fewer for an early vote | Fork | Fork | Fork |
| No view-change wait, or only Δ | Fork | Fork | Fork |
| No lock rule | Fork | Fork | Fork |

A block that selects its own setting forks in nine steps. With three validators, wide with a wait of Δ does not fork,
so a check of n = 3 and 4 alone would have approved an unsafe rule.

## Wrong guesses

**The q statuses looked necessary for P7.** Removing them caused no fork in two views, even under unbounded delays: a
quorum of voters includes a commit voter, whose own lock rejects a stale parent. They only restrict, so the model now
omits them, which makes its result stronger. The implementation keeps them; the model has no restarts and does not
show that they can go.

**The baseline rule looked like the easy case.** It is the expensive one, because rival blocks can both be certified and
each validator runs a timer for each. Three validators with rounds 2,1 take 7.4 million states, against 3,001 for the
parent-selected rule. For five validators, only a single round is exhausted; finding the fork of a shortened wait in
two views took 116 million states.
