# A UUID without hyphens is paid again under another column

**Found by** a model that wrote none of the code, at f416cba. **Open;** no fix has been tried, and it has no test yet.

**Symptom.** A paid CSV file has UUIDs of 32 hexadecimal digits. With its column renamed between `uetr` and `payment_id`, it is paid again.
