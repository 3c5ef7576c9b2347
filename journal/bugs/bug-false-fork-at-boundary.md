# A Byzantine leader makes a correct validator exit with a false fork at a change

**Found by** a model that wrote none of the code, with one lying validator of three and a slow object store.

**Symptom.** The validator exited with 5 at every start, and `vatrena evidence` rejected its file.

**Cause.** Padding has valid commit certificates at the height of the next epoch's first block. Another thread stores that block, so the chain thread could compare the two under the old committee. A replayed certificate of an evicted block held it in that window.

**Fix.** A peer's input halts the node only if the own block has a commit certificate too. Only the chain thread stores certificates, and by then it has the new committee, under which the padding's is invalid. The same rule covers a header response with the padding's certificate, which had the same effect.
Certificates of evicted heights are not compared, so no peer makes that thread wait for the store. A fork below that height shows at the other chain's nodes, which fetch this one's headers.
Comparing with the stored boundary instead would have missed a node that enters two epochs at once.

**Test.** `certificate_of_padding_does_not_contradict_the_first_block_of_the_next_epoch`, `response_with_the_certificate_of_padding_does_not_halt_the_node` and `replayed_certificate_causes_no_read_of_an_evicted_block` in `crates/replica/src/header_sync/tests/conflict.rs`.

**Cost.** A contradicting certificate waits until a block at or above its height is stored with a certificate.
