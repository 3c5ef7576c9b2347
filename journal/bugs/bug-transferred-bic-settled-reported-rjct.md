# After a BIC moved to another member, a settled transaction was reported as rejected

**Found by** a model that wrote none of the code. It has the cause, the fix and the test of [the double payment after such a move](bug-transferred-bic-paid-twice.md).
