# An `InstrId` that a client of 0.4.0 sends late is paid again

**Found by** a model that wrote none of the code, at f416cba. **Open;** no fix has been tried, and it has no test yet.

**Symptom.** If 0.4.0 sends it after 0.5.0 has checked the payer's feed, it is paid again as a `TxId`.
