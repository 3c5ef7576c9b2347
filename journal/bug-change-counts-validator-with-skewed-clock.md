# A change counts on a validator with a skewed clock

**Found by** a model that wrote none of the code, at f416cba. **Open;** no fix has been tried, and it has no test yet.

**Symptom.** With one of three clocks 2 s off, the suspension of another validator is accepted, and payments stop.
