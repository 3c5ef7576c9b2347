# Byzantine leaders doubled the timeouts, and kept them

**Found by** simulator seed 320023999, whose rigged lottery elects 31 silent leaders in a row. Nothing committed for 369 s, and the progress check was relaxed for it.

**Cause.** From the eighth recent timeout on, the hop allowance doubled up to 64 times its base, whoever had timed out. The bound of 2.3 s per failed leader held only for the first few.

**Fix.** Δ covers every control link, so the back-off stops there. Only a disk or a CPU that is too slow for Δ needs more, and no validator can tell that from a Byzantine leader.
So the limit doubles too, but f timeouts later. For n = 64 that takes 39 failed leaders, which the lottery gives the Byzantine validators with a probability below 2^-39.
The simulator's bound follows, and its progress check again allows nothing extra before f + 8 terms. The seed's outage is now 25 s, or 0.8 s per leader.

**Tests.** `f_silent_leaders_in_a_row_each_stay_within_the_bound_of_a_term`, `allowance_exceeds_delta_only_after_f_further_replacements`.

**Cost.** If a needed validator's disk is too slow for h = Δ, and Byzantine validators blame every leader, commits resume up to f terms later than before: about a minute for n = 64.

**Deleted or renamed since.** `allowance_exceeds_delta_only_after_f_further_replacements`, in b954763e.
