# A supplement in no namespace removed a payment's customers

**Found by** a model that wrote none of the code.

**Symptom.** A valid pacs.008 with `<Document xmlns="">` in its `Envlp` settled, and arrived without parties or accounts. Other such elements arrived in the message's namespace.

**Cause.** The receiver parsed the payload without the message's namespace, so the two gateways checked different trees.

**Fix.** The payload is parsed in that namespace. The sender refuses such a `Document`, since a receiver of 0.6.0 would still drop it.

**Test.** `a_supplement_is_delivered_as_it_is_or_refused` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** None.
