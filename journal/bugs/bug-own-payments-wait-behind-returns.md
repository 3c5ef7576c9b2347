# A bank's payments waited in its gateway behind the returns that another bank had prompted

**Found by** a model that wrote none of the code, in a test of [the validators' reserve](bug-returns-exhaust-quota.md).

**Symptom.** While 20,000 returns waited for a quota of 1 MiB/s, the bank's own instant payment got `RJCT TM01` after 18.3 s.

**Cause.** Returns shared the sender's window with payments, and preceded later ones in the client's backlog.

**Fix.** Returns and refusals of recalls have a window of their own, and follow all payments in the backlog. In one run, the payment then settled after 0.3 s.

**Test.** `a_return_and_a_payment_do_not_share_a_window` in `crates/sender`, and `returns_follow_later_payments_and_keep_their_order` in `crates/client`.

**Cost.** While payments fill the backlog, a return can time out and must be resent. With a key in a token, up to 32 more threads can wait for a session.
