# The marker of a reused id withheld another payer's transfer

**Found by** a model that wrote none of the code.

**Symptom.** alice paid bob under X. R + 2 days later, a row reused X for another transfer. After another R + 2 days, dave's first row to bob, with alice's amount and X, was `PDNG`.

**Cause.** The row that reused X gave alice's payment a marker within the payee and the amount, which all payers share.

**Fix.** It reserves the marker within the payer, the payee and the amount. `vatrena pay` and Python now read that one too.
**Open:** a row that spells a lapsed UETR in another field still reserves the shared marker, which withholds other payers' equal rows with that UETR. An attempt to use the payer's marker there renewed it early, so that a later version could not, and `no_move_of_an_id_pays_a_transfer_whose_reservations_outlast_its_markers` found three double payments.

**Tests.** `the_marker_of_a_reused_id_does_not_withhold_another_payer`, and the expected failure `the_reservation_of_a_lapsed_uetr_does_not_withhold_another_payer`, in `crates/cli/tests/payment_cases`.

**Cost.** None for a file. A single payment makes one more read for each id on a network that forgets ids.

**Deleted or renamed since.** `no_move_of_an_id_pays_a_transfer_whose_reservations_outlast_its_markers`, `the_marker_of_a_reused_id_does_not_withhold_another_payer`, `the_reservation_of_a_lapsed_uetr_does_not_withhold_another_payer`, in 8dd6f8ff.
