# A lost segment of results was repaired at 37 to 50 records a second

**Recorded** by the independent checker, and reproduced by two models that wrote none of the code.

**Symptom.** Fetching the results of a lost archive took about as long as the network had taken to make them. The pass reached no later height meanwhile.

**Cause.** After each failed direct read, the scan dropped its cached windows, in case one predated a repair. Each record of a missing file was thus charged 230 to 430 KB of `scan_mib_s`, and the fetcher never had more than one to request.

**Fix.** A record of a missing or unavailable segment is not read twice; the ordinary read that follows sees any repair. The check of repaired records is limited only by those that are still damaged.

**Test.** `the_scan_of_a_lost_segment_is_charged_little_more_than_its_size`: 3,000 records were charged 50 MB, and are charged under 1 MiB.

**Cost.** One `stat` per damaged record.
