# A damaged page of the header index stops a single validator

**Found by** a model that wrote none of the code, at f416cba. **Open;** no fix has been tried, and it has no test yet.

**Symptom.** It settles nothing until the scan reaches that page.
