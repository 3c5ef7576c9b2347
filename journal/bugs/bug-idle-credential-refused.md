# With two overloading members, an idle credential of one is refused

**Found by** a model that wrote none of the code.

**Symptom.** While two members overloaded the lanes, 14 and 20 of 20 single payments of an idle credential of one of them were refused as `OVERLOADED`. With one overloading credential, 0 and 4 were; with two of the same member, 17.

**Cause.** A member within its share of the bytes in flight skips the check of its credentials. Two such members keep the fill at 1.125 windows, where all their credentials are refused.

**Fix.** An idle credential uses [its member's own reserve](bug-two-members-take-admission-reserve.md). A member with four or more active credentials has used that up, and its further ones can still be refused.

**Test.** `overloading_members_leave_a_reserve_for_their_idle_credentials` failed before the fix. The runs under load were not repeated.
