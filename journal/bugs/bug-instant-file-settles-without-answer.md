# `pay-file` settled an instant payment between banks without an answer

**Found by** a model that wrote none of the code.

**Symptom.** Without `--settle-between agents`, a pacs.008 with `INST` and no accounts moved money at once, an hour after its acceptance time.

**Cause.** The instrument was ignored between accounts, also if the payee was a settlement account, whose bank can answer.

**Fix.** Such a transaction refuses its file and keeps its ids. It is looked up first, so one that 0.6.0 settled stays settled. A rejection would have used its ids, and a reservation would have withheld that rerun.

**Tests.** `an_instant_payment_between_banks_does_not_settle_without_an_answer` in `crates/cli/tests/payment_cases`.

**Cost.** None.
