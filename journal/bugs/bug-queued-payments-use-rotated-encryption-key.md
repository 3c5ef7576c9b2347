# Queued payments were sent under a rotated encryption key

**Found by** a model that wrote none of the code.

**Symptom.** Behind a backlog of 50,000 payments, 12,779 settled under the payee's previous key over 10 s after its rotation.

**Cause.** The sender encrypted a payment before its wait for the window.

**Fix.** It encrypts after that wait, as it signs.

**Test.** `a_payment_is_encrypted_only_after_its_wait_for_the_window` in `crates/sender`.

**Cost.** A missing key is reported only after that wait.
