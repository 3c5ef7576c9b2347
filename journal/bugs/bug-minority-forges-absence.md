# A minority proved a settled payment absent

**Found by** a model that wrote none of the code.

**Symptom.** Four validators added a fifth. Two of the first four then hid the change and signed an absence, so a client with the first genesis file raised `ExpiredError` for a payment that had settled.

**Cause.** An assertion needed f + 1 signatures of the epoch that the client knew. For even n, that is the f of n + 1. The counts of `id_used` reports and of denials had the same threshold, and added reports across a change.

**Fix.** An assertion is an ordinary quorum certificate. Every unproven count needs q nodes, and restarts in each epoch. The last signature travels in `remaining_signatures`, since clients up to 0.4.0 require exactly f + 1 in `signatures`. They keep working, and stay exposed until they are upgraded.

**Tests.** `half_of_the_committee_cannot_prove_an_absence` in both clients, `half_of_the_committee_cannot_end_a_submission`, and the vector `f + 1 signers`.

**Cost.** For even n, one more signature per assertion, and no fault tolerance, since n - f = q. There, new clients need upgraded nodes for absences and feeds, and a follower needs upstreams of its own version.
