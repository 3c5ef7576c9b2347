# Python missed the marker of an id with U+FF9E, and paid twice

**Found by** a model that wrote none of the code, on real processes.

**Symptom.** With retention, `send_payment` repeated a row whose [first reservation is forgotten](bug-retention-pay-misses-forgotten-reservation.md).

**Cause.** `derive_transfer_marker` hashed Rust's `Debug` text, which escapes characters by the compiler's Unicode tables. Python approximated those with its own, and missed Other_Grapheme_Extend.

**Fix.** The marker has an explicit encoding that escapes only the backslash and the double quote. No other derived reference hashes `Debug` text.
One step still uses each language's Unicode tables: the NFC of a reference, which can differ only for characters that one of the two does not know.

**Tests.** `transfer_markers_match_the_test_vectors` in Rust and `test_transfer_markers` in Python share their vectors. `test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed[non-ascii]` runs the reported case.

**Cost.** None. No release has written these markers, and those of ASCII ids are unchanged.

**Deleted or renamed since.** `test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed`, in 5eb76d6a; `transfer_markers_match_the_test_vectors`, in 8dd6f8ff.
