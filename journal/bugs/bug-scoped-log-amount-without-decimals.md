# A scoped log printed 12.50 CHF as 1250

**Found by** a model that wrote none of the code.

**Symptom.** With `read-own` and `followers`, `log --follow --transactions` printed the amounts of an added currency in minor units.

**Cause.** The group of followers and that of the committee each had their own epochs. Only the second was connected, and the command formatted with the first.

**Fix.** Both groups share one list of epochs, and a change moves the endpoints of both.

**Tests.** `scoped_log_beside_followers_knows_an_added_currency`.

**Cost.** None.
