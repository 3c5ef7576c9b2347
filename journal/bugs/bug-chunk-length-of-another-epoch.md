# A full response of headers was rejected after the committee had changed

**Found by** a model that wrote none of the code, as a suspicion.

**Symptom.** With 64 validators, a correct peer's full response counted as too large, and cost that peer 30 s. After an admission that hit a response in flight, or one from a peer that was behind. After 16 suspensions it hit every full response of older blocks. Both were shown in the verifier, not on processes.

**Cause.** The number of blocks in a response was derived from the present committee. An admission lowers it, and a smaller quorum raised it, although older blocks keep their larger certificates.

**Fix.** The receiver checks only the fixed limits of bytes and blocks. The sender computes the number for the largest quorum that the members can have had.

**Test.** `full_chunk_from_before_an_admission_is_valid_after_it` and `full_chunk_of_an_earlier_epoch_fits_a_response_after_suspensions` in `crates/replica/src/header_sync/tests/verify.rs`.

**Cost.** Slightly shorter responses in a large committee with inactive members.
