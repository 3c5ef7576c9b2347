# Adding a member stopped payments while every node rebuilt its index

**Found by** a model that wrote none of the code.

**Symptom.** After `--add-member`, all payments stopped for a time, and all nodes took memory, that grew with the whole log.

**Cause, fix, tests and cost** are those of [the halt with unmounted archives](bug-add-member-archive-halt.md): the address of an index entry depended on the number of lanes, and no longer does. `added_lanes_need_no_rebuild` shows it.
