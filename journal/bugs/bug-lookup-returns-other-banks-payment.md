# `lookup --reference` answered with another bank's payment

**Found by** a model that wrote none of the code.

**Symptom.** Two banks numbered their payments alike. One looked up its own, unsent reference, and got the other's credit as `settled`.

**Cause.** The command searched every member, although a reference is unique only within one.

**Fix.** Without `--member` or `--payer`, a reference is that of the client's own members.

**Tests.** `lookup_of_a_reference_ignores_the_payments_of_other_members`.

**Cost.** A payee's bank or an auditor must pass `--member`.
