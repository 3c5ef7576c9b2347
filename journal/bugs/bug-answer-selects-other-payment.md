# An acceptance got the `ACSC` of an earlier payment

**Found by** a model that wrote none of the code.

**Symptom.** Another bank sent instant payments with the references `NotProvided` and `TX-1` followed by U+FFFF. The hub's answers quoted what was delivered, and got the `ACSC` of an ordinary payment. It credited 4,000 EUR, and the ledger moved 1,000.

**Cause.** Any reference of up to 35 characters counted as one that an answer can name, but writing or reading changed these. The lookup then fell back to an `InstrId` from the payload, and reported whatever it found.

**Fix.** An id is delivered only if parsing it yields the same claim, and an `InstrId` that is no claim only beside such an id. An instant payment without one is not delivered. An answer selects only a `Reserve` to its own bank.

**Test.** `an_answer_selects_no_ordinary_payment` and `an_instant_payment_whose_id_no_answer_can_quote_is_not_delivered` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** None.
