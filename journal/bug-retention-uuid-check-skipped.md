# With retention, a row with a used id skips the check of its UUID

**Found by** a model that wrote none of the code, at f416cba. **Open;** no fix has been tried, and it has no test yet.

**Symptom.** A later version of that row is paid twice, or a paid transfer is told that it needs a new id.
