# Python misses the marker of an id with U+FF9E, and pays twice

**Open.** **Found by** a model that wrote none of the code, on real processes. It has no test yet.

**Symptom.** With retention, `send_payment` repeats a row whose [first reservation is forgotten](bug-retention-pay-misses-forgotten-reservation.md).

**Cause.** `derive_transfer_marker` hashes Rust's `Debug` text, which escapes the characters of Other_Grapheme_Extend. Python's `_escape_character` does not.
