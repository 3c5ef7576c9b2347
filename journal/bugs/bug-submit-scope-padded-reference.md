# With only `submit`, a reference with an outer space was refused

**Found by** a model that wrote none of the code.

**Symptom.** `pay` failed with "cannot check whether reference ... is used".

**Cause.** Both clients looked up the verbatim spelling of version 0.2.0, also on networks that cannot have it.

**Fix.** That lookup is made only on a network that version 0.2.0 or earlier launched.

**Tests.** `submitter_pays_a_padded_reference_and_learns_that_its_key_is_replaced`.

**Cost.** None.
