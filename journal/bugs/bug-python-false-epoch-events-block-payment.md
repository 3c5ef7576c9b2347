# False announcements of an epoch blocked a Python payment without limit

**Found by** a model that wrote none of the code.

**Symptom.** A payment with a timeout of 5 s took 40 s, and asked no other validator.

**Cause.** Each announcement started a fetch with a new timeout, whose empty result was ignored.

**Fix.** An announced epoch without its change ends the attempt, as in Rust.

**Test.** `test_announced_epoch_without_its_change_ends_the_attempt` in `clients/python/tests/test_lookups.py`.

**Cost.** None.
