# Holes in the paper design of consensus

The starting design had rules C0-C7 on paper. An abstract model had checked C0-C5 without disks, lanes or
bounds on memory. These holes appeared while turning it into `crates/consensus`. Each entry says how it was found;
"by reasoning" means that no run produced the failure first. `simulator.md` has the ones that the simulator found.

## Safety

**A status sent before the view change is durable breaks P7.** By reasoning. The starting design broadcasts the status at
once, and counts q statuses for activation. A validator can send its status for view v + 1, lose power, restart in
view v among peers that are still there, and commit-vote a block that its status omitted. Without Δ, nothing else
protects that block, and nobody has lied. Sending the status after the sync fixes that, but puts a disk inside
the 2Δ of the timed proof. So there are two messages: the lock goes out at once, for the timed proof, and the status
after the sync, for the quorum. It costs one more certificate per link and view change.
Test: `the_lock_is_sent_at_once_and_the_status_only_after_the_sync`.

**"Record every leader signature" conflicts with bounded memory.** By reasoning. A lying leader can sign any
number of rounds, so far ones must be dropped. But now that only the leader distributes certificates, it also
decides what is far for each validator: it keeps A's lock low, lets B echo round r, and then raises A's lock and
offers it a rival at r. A has dropped B's echo, and votes when its wait ends. Options:

| Option | Problem |
|---|---|
| Keep each peer's latest 2W echoes | B's older echoes fall out while A is still behind |
| Abstain through any round that a peer names | One liar stops all voting under an honest leader |
| Verify the leader's signature, then abstain through that round | One verification per message |
| The same, abstaining twice as far (chosen) | At most 64 verifications per view; an honest leader's rounds are 32W ahead only after a pause of 25 s with open connections |

Test: `a_signature_too_far_ahead_to_record_makes_the_validator_abstain`.

**AlterBFT's rule needs abstention from commit votes too.** By reasoning. C7 lets an abstainer commit-vote, which
is safe under C2 because a quorum certificate is unique. Under the baseline rule it is the commit vote that rests on
having seen no rival, and a restarted validator has lost the echoes it saw.

**Replayed log records are not necessarily durable.** By reasoning. After a crash of the process alone, the tail is in
the page cache. The machine now syncs once before it relies on anything that it replayed.

**The starting design's argument for one chain skipped a case.** Found while writing the proof. It shows one certificate per
round, but a certified block's parent need not be certified. The proof now runs over *supported* blocks, those with
q - f correct votes. No rule changed.

## Liveness

**Abstention had no end on an idle network.** It is 2W = 64 rounds, and an idle leader makes one round a second, so
a rolling restart would lose the quorum. Heartbeats now say that the sender abstains. The leader then proposes every
25 ms, which passes the rounds in 1.6 s, and resigns at once if fewer than q live validators vote. A liar can use this
to cause 40 empty blocks a second, as it already could by announcing batches.

**A run of dead leaders exceeded 2 s.** The starting design blames the next leader on entering its view, one message delay
each. Virtual time from killing the next 31 leaders of 64 to a new finalized block, Δ = 50 ms:

| One-way delay | One view at a time | Blaming the whole run at once (chosen) | One dead leader |
|---|---|---|---|
| 3 ms | 339 ms | 249 ms | 150 ms |
| 25 ms | 1,130 ms | 380 ms | 303 ms |
| 50 ms | 2,055 ms | 555 ms | 503 ms |

The table leaves out CPU: each of the 31 view changes also sends three certificates on every link. Blames must be sent
highest view first, or the lower certificates form first and everyone still walks through all the views.

Wrong guess: the first version also skipped leaders that were connected but still starting. Every cold start then
ended in view 2 instead of 1, which the scenario tests showed. Such a leader now gets 3Δ.

**A validator that is cut off blamed its leader, and the blame stayed.** With f liars, two such blames end a view.
Timers now run only while a quorum is live.

**A poll without a certified candidate produced no block**, so "proposes nothing after an announcement" could depose
an honest leader under slow bulk data and false acknowledgements. Every poll now ends in a proposal, empty if need be.

**The leader's echo count does not tell whether wide is fast.** Liars can echo to the leader alone; it then
selects wide, and everyone else waits 2Δ for every block. The leader now also watches how long its certificates take,
and selects narrow after repeated slow wide rounds (`ordering-latency.md` has the first, wrong, penalty).

**An owner's complaint can name a batch that nobody can attest.** Under false acknowledgements the latest announced
tip is not held yet, and after a fork the oldest is on a dead branch. The owner alternates between them.

**A leader that proposed blocks which nobody could accept lasted 1.7 s.** Found by `workloads/byzantine-leaders.toml`:
its `withhold_body` leader made payments wait 2.1 s. Every proposal satisfied the proposal timer, which left only the
progress timeout, and that allows for an idle second. A validator that has an unfinalized proposal knows that the leader
is not idle, and now waits 10Δ.

**The leader need not wait for n `NewView` messages.** One from every live peer is as good, since the others are
faulty. That takes the cost of a crashed leader from the estimated 450 ms to 150 ms at a delay of 3 ms.

## Left open

Ending a view takes every honest validator when f lie. A leader that is slow towards only some of them is not
replaced, and a leader that orders a lane only under complaints is replaced only if all honest lanes suffer. Prime's
exchange of measurements does not help at n = 2f + 1: the liars and one favored validator are a majority.
