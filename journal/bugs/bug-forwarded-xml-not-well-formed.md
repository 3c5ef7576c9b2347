# A delivered pacs.008 was not well-formed

**Found by** a model that wrote none of the code.

**Symptom.** Two prefixes of one namespace gave an element the same attribute twice, and the hub's parser failed at that cursor. A namespace that is no URI, an invalid `xml:` attribute and a nested transaction passed too.

**Cause.** The parser compares the prefixes of attributes, and nothing compared their namespaces.

**Fix.** The grammar refuses all four in an `Envlp`, at the sender and at the receiver.

**Test.** `a_supplement_that_a_hub_could_not_parse_or_would_book_is_never_delivered` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** An earlier entry with such a supplement is now read with only the ledger's fields.
