# A node that peers can repair does not start

**Open.** **Found by** a model that wrote none of the code, on real processes. It has no test yet.

**Symptom.** It has lost an index, and the only copy in one of two mounted archives. It waits until the dangling link is deleted. a173db8 introduced this, and stays because it prevents a halt of all nodes.

**Cause.** `check_segment_skippable` needs another copy in the same directory.
