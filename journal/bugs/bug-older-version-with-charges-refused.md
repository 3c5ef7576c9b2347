# A message of version 2 with charges was refused

**Found by** a model that wrote none of the code.

**Symptom.** A valid pacs.008.001.02 or pacs.004.001.02 with `ChrgsInf` got 400. The path of a moved element also did not tell which of several `Strd` it came from.

**Cause.** The conversion lacked the renaming of `Pty` to `Agt`, and its paths had no positions.

**Fix.** It has both. An account with only a proxy still gets 400, since the receiver acts on that element; the OpenAPI document now says so.

**Test.** `the_charges_of_an_older_version_are_converted` and `the_path_of_a_converted_element_has_the_position_of_a_repeated_parent` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** None.
