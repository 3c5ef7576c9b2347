# A recall by an added UETR arrived without its text

**Found by** a model that wrote none of the code.

**Symptom.** A recall that quoted only the UETR of a resending got `ACTC`, and the other hub read a generated message.

**Cause.** The sender removed the id that the other bank did not know, and put none in its place.

**Fix.** The sender writes the holder's ids, and a failure rejects the recall. The receiver no longer reads the original's ids from the document.

**Test.** `a_recall_by_an_added_uetr_keeps_its_document` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** None.
