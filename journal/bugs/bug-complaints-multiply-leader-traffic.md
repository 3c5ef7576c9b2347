# Byzantine owners multiply the leader's control traffic

**Found by** a model that wrote none of the code, while it reproduced an attack that [an earlier review](../protocol-review-2.md#not-fixed) had only reasoned about. **Open.**

What a correct leader of 64 sends on its control links, at Δ = 100 ms, with 31 Byzantine lanes that withhold their votes (real state machines, virtual time, links without a capacity):

| The Byzantine validators | Without state requests | With one per 4Δ each |
|---|---|---|
| Announce their batches | 10.9 MB/s | 13.1 MB/s |
| Only complain | 46.5 MB/s | 53.2 MB/s |

**Cause.** State requests matter little. But each lane may complain ten times a second, and the leader sends each certificate of 2.3 KB to everyone who is not known to hold the batch.
The leader was not replaced here. On a link below about 450 Mbit/s it would miss Δ, which beside f Byzantine validators is one fault too many; that consequence is inferred, not measured.

**Why it stays.** Omitting the certificate's signers saves half at most. Ordering the batch through the leader's own poll fails when the Byzantine validators attest only to the owner.
A longer interval between complaints lengthens the bound for every censored honest lane. The leader cannot skip a complaint that few validators time: one correct validator and the f Byzantine ones can already end its view, and the other correct ones then lack the certificate.
A fix needs certificates that validators fetch from each other, or aggregate signatures.

**Test.** `byzantine_owners_at_most_double_the_control_traffic_of_a_leader_of_64`, expected to fail.
