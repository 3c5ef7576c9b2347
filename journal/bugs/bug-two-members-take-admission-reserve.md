# Two overloading members took the admission reserve

**Found by** a model that wrote none of the code.

**Symptom.** While two members overloaded the lanes, 18 or 19 of an idle member's 20 single payments were refused as `OVERLOADED`.

**Cause.** The fair share was computed from the bytes in flight. With two or more active members it is at least their mean, so one was always admitted, up to the fill at which every member is refused.

**Fix.** Above 1.125 windows, a member must also be within an equal share of the window. In five complete runs, 0 to 8 of 20 were then refused, and 3 with a single overloading member. In an independent run, 9 of 20 were refused.

**Test.** `overloading_members_leave_a_reserve_for_an_idle_member` in `crates/api/src/admission.rs`.

**Cost.** Several overloading members have 1.125 windows in flight instead of 1.25. The effect on throughput was not measured.

**Second fix.** A member that started later was within its share, and could fill the reserve until the excess of the earlier one had drained. No share of a common window prevents that, since admitted bytes cannot be taken back.
So each member now has a reserve outside the windows: a credential with nothing in flight gets one transaction of up to 2 KiB admitted, while fewer than four credentials of its member are active.
That adds at most 10 KiB per member, against a window of at least 512 KiB. `consecutive_bursts_leave_a_reserve_for_an_idle_member` failed before, and `reserve_of_a_member_admits_few_and_small_transactions` checks the bound. The runs under load were not repeated.
