# A file that was re-saved as UTF-8 was misread and paid again

**Found by** a model that wrote none of the code.

**Symptom.** Under `--encoding windows-1252`, `MÄRZ` became `MÃ„RZ`, a new id.

**Cause.** That encoding decodes any bytes.

**Fix.** Valid UTF-8 beyond ASCII is refused under another stated encoding, also that of an XML declaration. So is an id that is doubly encoded or has a replaced character.

**Tests.** `utf_8_is_not_read_in_another_stated_encoding` in `crates/payment-file/tests`.

**Cost.** A file that an earlier version paid under misread ids must not be rerun as UTF-8. The message says so.
