# Four ways to fork that no protocol closes

Earlier reviews recorded these as limits. Each argument builds two runs that the honest validators cannot tell apart; the promises require progress in one, and that progress is a fork in the other.
Take n = 2f + 1, so that q = f + 1. With even n, each needs one more fault. These are arguments; no fork was reproduced for the first two.

## A stall of over 60 s, or one that no clock shows

Let f validators be Byzantine, and let the honest ones be c and a set R of f. While R is stalled, c and the Byzantine ones commit a block, as they must, since R might have crashed. Then c stalls, the connections
close, and R wakes. R and the Byzantine ones, who deny the commit, see exactly the run in which c crashed before it and all others are correct. There they must finalize within some time T. So a stall of c for
over T forks the chain, whatever T is. Only the bound can be chosen: 60 s is also how long a crash at that moment delays commits.

If no clock shows R's suspension and its input is lost, R sees the run without a suspension in which c crashed, so T is 0. Counting close stalls separately would let them add up to any length, with the same result.

## Validators that return late from a total power loss

The same runs, with a power loss for the stall. R loses power first, c commits with the Byzantine ones and then loses power, and R returns without c. Waiting for c without a limit would let one destroyed host
halt the network after every outage. Making c wait until R has synced the lock would let f crashes halt it. `startup_timeout_ms` is that T, and a change can raise it. A closed connection between c and R hides the commit in the same way.
Without a Byzantine validator nothing is lost in any order of restarts, since every quorum then has an honest signer of the last commit.

## More than f old or lost disks

A quorum that is restored whole, and cut off from the rest, is in a state that the network really had, with f validators crashed. It must continue from there. Bodies that only those disks held are gone.
What is attainable is done: empty disks wait, [a restore of `data/` reopens no ended epoch](bugs/bug-fork-in-ended-epoch.md), [every such fork leaves evidence](bugs/bug-fork-across-change-leaves-no-evidence.md), and
[the chain with the confirmed payments can continue](bugs/bug-fork-recovery-hangs.md).

## A quorum of retired keys

A verifier that knows only epoch e must accept what q keys of e sign, or it could not follow a network without changes. So those keys can show it any continuation, or state. An offline verifier of a receipt of epoch e
is in that position even if it knows the later changes, unless each receipt is linked to the boundary, which a receipt issued before the change cannot be. Expiring the trust in a genesis file would only
move the decision to a channel outside the protocol, which `change list` already offers. The remedy is to destroy retired keys, and E6 ensures that tolerated faults do not suffice.
A client that knows the change can be protected, and [its feeds are](bugs/bug-retired-keys-replace-feed-entry.md).
