# A Swift pilot message, or the copy in a report, was paid

**Found by** a model that wrote none of the code.

**Symptom.** An envelope with the service `swift.finplus!pf` moved money.

**Cause.** Transport headers were skipped whole.

**Fix.** A `Service` with `!`, or a report element, refuses the file.

**Tests.** The refusals in `crates/payment-file/tests/iso20022.rs`.

**Cost.** None.
