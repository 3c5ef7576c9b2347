# A status request did not find a return of the activation's day

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.004 with that day's date got `ACSC`. A pacs.028 with its id and that date got `PDNG` with `TM01`.

**Cause.** The gateway signs such a return with the first horizon as its date, and compared the quoted date with that.

**Fix.** The quoted date of a follow-up is moved by the same function before the comparison.

**Test.** `a_status_request_finds_a_return_by_the_date_of_its_message` in `crates/payments/tests/rule/messages/selection.rs`.
