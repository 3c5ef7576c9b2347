# A test file was paid if its `TstCode` was inside a header

**Found by** a model that wrote none of the code.

**Symptom.** A file with `<Header><TstCode>T</TstCode></Header>` moved money.

**Cause.** The envelope, `AppHdr` and the transport headers each checked their own subset of the markers.

**Fix.** One function checks `TstCode`, `BizSvc`, `Service`, `CpyDplct` and the counts of bulks, at every depth of every header.

**Test.** `an_envelope_field_refuses_the_file_in_every_header` in `crates/payment-file/tests`.

**Cost.** None.
