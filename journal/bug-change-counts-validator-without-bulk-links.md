# A change counts on a validator without bulk links

**Found by** a model that wrote none of the code, at f416cba. **Open;** no fix has been tried, and it has no test yet.

**Symptom.** With one of three bulk ports unreachable on an idle ledger, the suspension of another validator is accepted, and payments stop.
