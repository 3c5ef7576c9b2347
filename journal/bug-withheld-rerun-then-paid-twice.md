# With retention, the renewal of a marker let the next run pay its row again

**Found by** a model that wrote none of the code.

**Symptom.** A file was paid, and reruns R + 2 and 2R + 4 days later were withheld. One more run, a second later, paid every row again.

**Cause.** A withheld row took an unused id of its original for an unsent one, and wrote the kind of marker that lets the original pass. A forgotten id is also unused. So the renewal replaced the only record of the payment.

**Fix.** That kind is written only if no marker of the row says that the transfer may be paid. `vatrena pay` and Python neither write nor read these markers.

**Tests.** `a_late_rerun_that_renews_a_batch_id_also_renews_its_rows` and `no_move_of_an_id_pays_a_transfer_whose_markers_were_renewed` in `crates/cli/tests/payment_cases`. The model had never run beyond day 2R + 2, so no payment was forgotten in it.

**Cost.** Up to three reads for a withheld row whose original id is unused.
