# A recall named another bank as its sender

**Found by** a model that wrote none of the code.

**Symptom.** A recall with another bank's BIC in `Assgnr/Pty`, and `NOTPROVIDED` as `DbtrAgt`, was delivered without its true sender.

**Cause.** The check refused only agents that it could read as another member, and a present element was never replaced.

**Fix.** `Assgnr`, `Assgne`, `InstgAgt`, `InstdAgt` and the original's agents are written from the ledger.

**Test.** `a_recall_names_its_true_sender` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** A hub no longer sees a clearing system that the sender has named there.
