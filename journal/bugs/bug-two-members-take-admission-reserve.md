# Two overloading members took the admission reserve

**Found by** a model that wrote none of the code.

**Symptom.** While two members overloaded the lanes, 18 or 19 of an idle member's 20 single payments were refused as `OVERLOADED`.

**Cause.** The fair share was computed from the bytes in flight. With two or more active members it is at least their mean, so one was always admitted, up to the fill at which every member is refused.

**Fix.** Above 1.125 windows, a member must also be within an equal share of the window. In five complete runs, 0 to 8 of 20 were then refused, and 3 with a single overloading member. In an independent run, 9 of 20 were refused.

**Test.** `overloading_members_leave_a_reserve_for_an_idle_member` in `crates/api/src/admission.rs`.

**Cost.** Several overloading members have 1.125 windows in flight instead of 1.25. The effect on throughput was not measured.

**Open.** A member that starts later is within its share, and can fill the reserve until the excess of the earlier one has drained. `consecutive_bursts_leave_a_reserve_for_an_idle_member` is expected to fail.
