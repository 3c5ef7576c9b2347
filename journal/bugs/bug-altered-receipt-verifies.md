# An altered receipt file verified if its change was already known

**Found by** a model that wrote none of the code.

**Symptom.** A verifier with the exported genesis file accepted flipped bits in the receipt's copy of a change, which a holder of the first genesis file refused.

**Cause.** For a known epoch, only the boundary block was compared.

**Fix.** A copy that differs from the known change must have the same content, and a valid certificate.

**Tests.** `an_altered_copy_of_a_known_change_is_refused`, in Rust and Python.

**Cost.** One more certificate verification if another quorum has signed the copy.
