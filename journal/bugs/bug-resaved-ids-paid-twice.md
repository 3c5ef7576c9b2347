# Re-saving a CSV file changed accepted ids

**Found by** a model that wrote none of the code.

**Symptom.** A spreadsheet saved `123:01` as `123:01:00` and `2027 001` as `2027001`, and the rows were paid again.

**Cause.** The reader refused a list of shapes, and accepted the rest.

**Fix.** An id needs a reason to stay text: a canonical short integer, two long groups of digits, a UUID, or a word that is no part of a number, an amount or a date. That last test still depends on a table of months, for the European languages in Latin script; a word in another script proves nothing. A refused id is still looked up, so a file that was paid can be rerun.

**Tests.** `refuses_an_id_that_a_spreadsheet_rewrites` in `crates/payment-file/tests`.

**Cost.** Ids such as `OUT-1` or `1.2.3.4` need a prefix.
