# Next month's file is reported as settled after one with empty comments

**Found by** a model that wrote none of the code, at f416cba. **Open;** no fix has been tried, and it has no test yet.

**Symptom.** The files differ only in an ignored column, which was empty in the first. The second pays nothing.
