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

These are the results for the rules of 0.1.0, without stalls. No search found a fork. Five validators with two liars and two rounds in each of two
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

## Stalls, and the rules with barriers

That model approved rules that fork. It let every validator handle each message on arrival, so a busy control thread was outside it, and
Byzantine validators can make one busy.

| Option | Verdict |
|---|---|
| A stall step, an inbox per validator and an outbox per link | Not built. Every subset of unread messages would be a state |
| No deadline on any honest step, and messages that are read only by barriers (chosen) | A stall needs no step: the adversary just does not schedule the validator. A barrier asks what has arrived, decides one signature, and is forgotten, which only helps the adversary |

Only an echo has separate steps for its first and last write, because it carries the fast vote. A partly written lock or blame certificate
gives the adversary nothing that it lacked.

The first version did not finish five validators with two rounds in 20 s. Four reductions brought that to 4 million states; they were not
measured one by one. Time passes only up to the next timer, since every other deadline just prevents steps. Deadlines between two timers are
unordered. A validator accepts a block only if a signature can follow. And only the permutations that sort the validators by an invariant are hashed.

All with f Byzantine validators and stalls, on one core of a shared AMD EPYC. None has a fork.

| n | Rounds | First round | States | Time |
|---|---|---|---|---|
| 3 | 3 | Wide | 4,155,639 | 16 s |
| 3 | 2,2 | Wide | 1,346,309 | 3 s |
| 4 | 2 | Wide | 2,093,969 | 8 s |
| 5 | 2,1 | Wide | 35,969,641 | 198 s |
| 5 | 1,2 | Wide | 20,020,712 | 112 s |
| 5 | 1,1,1 | Wide | 2,165,587 | 8 s |
| 5 | 2,1 | Narrow | 3,956,996 | 18 s |
| 6 | 1,1 | Wide | 424,173 | 2 s |
| 7 | 1,1 | Wide | 769,078 | 4 s |
| 9 | 1,1 | Wide | 25,317,905 | 277 s |

Each of the 26 mutations forks. The tests run 23 of them; these three take too long.

| Mutation | Smallest search tried that forks | States |
|---|---|---|
| `fast-vote-barrier-before-write` | n = 5, rounds 2 | 4,106,001 |
| `vote-in-certified-round` | n = 5, rounds 2 | 18,408,167 |
| `skip-peer-of-same-round` | n = 9, rounds 1,1 | 149,351,278, in 36 minutes |

The designs that had been rejected by argument are among the mutations: signed echoes (`fast-vote-for-narrow-block`), fast votes out of
order, activation without a barrier, a clock check before the write (`confirmation-before-write`), a barrier over timely peers only
(`no-confirmation-barrier`), and signing after a stall that closed the connections (`no-resynchronization`). The model does not show that the
state exchange after such a stall suffices; it treats that as an ordinary stall, and the simulator runs the real exchange.

**A hole in the draft.** To save bytes, a lock was not written to a peer that had sent a lock of the same round. But that may be a fast
certificate for a rival, which ranks lower and carries no leader signature. The peer then keeps it, and extends it in the next view. It was found by
reading the draft, and the model confirmed it later. It needs three stalled fast voters, a voter and a confirmer, so nine validators: the search
with five has no fork. Small committees alone would again have approved an unsafe rule.

**"Vote only above the highest certified round" looked like an optimization.** It is how a confirmer's lock stops the voter of a rival.

## Elections and the send budget

Both rules were added on the argument that they change nothing that the model has. The model now checks that.

An election is a view of no rounds, from which each validator can enter any later view, so the adversary decides and splits it. There is no fork for five validators with rounds 1,0,1 or 0,1,1,
or for three with 1,0,1,1. The mutation `wait-during-election` is a tempting optimization: it counts the 2Δ of the view change from the start of the election. It is safe with one elected view
and forks with two, so it was not built.

A frame that waits for the send budget is a write that has not happened, which the model already allows for any time. `no-send-budget` lets one honest validator exceed its peers' receive budgets,
so that their barriers skip it. That forks with three and five validators and no stall, as it did in the product.

Still outside the model: the state exchange after lost connections, and its early end on f + 1 current answers. Only the simulator runs them.
