# With retention, the renewal of a marker let the next run pay its row again

**Found by** a model that wrote none of the code.

**Symptom.** A file was paid, and reruns R + 2 and 2R + 4 days later were withheld. One more run, a second later, paid every row again.

**Cause.** A withheld row took an unused id of its original for an unsent one, and wrote the kind of marker that lets the original pass. A forgotten id is also unused. So the renewal replaced the only record of the payment.

**Fix.** That kind is written only if no marker of the row says that the transfer may be paid, and the use that withholds the row has not lapsed. A random campaign showed the need for the second condition: a reservation can outlast the markers. `vatrena pay` and Python neither write nor read these markers.

**Limit.** A version renews only lapsed markers. So the 2R + 2 days count from the last renewal, which can be R + 1 days before the last withheld version.

**Tests.** `a_late_rerun_that_renews_a_batch_id_also_renews_its_rows`, `a_version_that_outlasts_its_markers_does_not_release_the_forgotten_payment` and the last two tests of `id_model.rs`, in `crates/cli/tests/payment_cases`. The model had never run beyond day 2R + 2, so no payment was forgotten in it.

**Cost.** Up to three reads for a withheld row whose original id is unused.

**Deleted or renamed since.** `a_late_rerun_that_renews_a_batch_id_also_renews_its_rows`, `a_version_that_outlasts_its_markers_does_not_release_the_forgotten_payment`, in 8dd6f8ff.
