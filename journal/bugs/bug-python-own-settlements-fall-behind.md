# Python's own settlements fell behind an idle log while f validators were silent

**Found by** a model that wrote none of the code.

**Symptom.** With 6 of 13 validators paused, the lag of `follow_own_settlements` grew without bound.

**Cause.** Each of the q streams left its validator after 9 s of real time, and then tried every silent one for 3 s. Meanwhile the 9 s of all other streams passed, so each block needed q such searches.

**Fix.** A stream counts only the time for which it has itself waited, and only for blocks that are over 2 s old. A validator that holds the reader back is still left.

**Test.** `test_log_stream_is_replaced_only_for_its_own_delay`. The find's script shows a lag of 0.2 s.

**Cost.** A faulty validator keeps its stream while it delays each block by less than 2 s, as for a feed.
