# Two validators that each had one of a block's certificates never completed it

**Found by** a model that wrote none of the code, as a suspicion.

**Symptom.** Shown with the state machines. A third validator had sent one peer its signature on the results, and the other that on the state, and stopped. After a change, neither completed that block or any later one.

**Cause.** Rule E7 signed only what had no certificate, and a node serves certificates only for complete blocks. So each validator withheld both the certificate and the signature that the other needed.

**Fix.** A validator signs both headers of every incomplete block of an earlier epoch. Lemma 9 is unchanged, and so are the messages and what a verifier accepts.

**Test.** `block_is_certified_again_if_two_validators_each_have_one_of_its_certificates` in `crates/replica/src/certification/tests.rs`.

**Cost.** At most two more signatures per block, once a re-certification has begun.
