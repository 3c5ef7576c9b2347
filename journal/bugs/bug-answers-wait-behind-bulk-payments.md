# A bank's answers waited behind its own payments

**Found by** a model that wrote none of the code.

**Symptom.** While 50,000 payments waited for a quota of 1 MiB/s, an `ACCP` spent 17 s in the gateway, and the instant payment timed out.

**Cause.** Answers shared three queues with payments: the sender's window, its permits for signatures, and the client's backlog.

**Fix.** Answers have a window and permits of their own, and go to the front of the backlog. With only the first change, the answer still took 12.8 s.

**Test.** `an_answer_is_signed_while_payments_fill_their_window` in `crates/sender`, and `an_answer_is_released_before_an_older_payment` in `crates/client`.

**Cost.** With a key in a token, up to 32 more threads can wait for a session.
