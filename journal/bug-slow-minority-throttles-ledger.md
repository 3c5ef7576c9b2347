# An honest minority with slow links throttles the ledger

**Found by** a model that wrote none of the code, while it tested [the fix for withheld bodies](bug-withheld-bodies-stall-settlement.md). **Not fixed; it is that fix's cost.**

**Symptom.** Three of seven validators had links of 25 Mbit/s, and the others were offered 32 Mbit/s. Version 0.4.0 carried all of it and left the three behind. This version fell to 14 Mbit/s, and refused the rest.

**Cause.** The f slow validators request old batches urgently, exactly as the victims of withheld bodies do, so the windows fall to what one holder can spread.

**Why the fix stays.** An honest fast validator sees the same messages whether the other three fast ones are honest, or Byzantine and about to stop. In the second case every later settlement waits for the slow ones to fetch the backlog. So a bound on settlement under f faults requires that the ledger does not outrun the slowest f + 1 for long. The old fault let any Byzantine minority stop all service; this one needs many links that cannot carry the ledger: all f of seven, or over 25 of 64, for a rate below 45% of the paced one.

**Left to try.** The ledger should run at the slow links' 21 Mbit/s, not at 14, and a finding should name the cause.
