# A lost archive was fetched again at 37 blocks a second

**Found by** a model that wrote none of the code. Another found [the same bug](bug-lost-results-segment-slow-repair.md); that file has its cause, state, test and cost.
