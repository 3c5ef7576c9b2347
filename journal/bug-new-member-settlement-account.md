# A member could take a joining bank's settlement account

Found by a model that wrote none of the code.

**Symptom.** A member opened `bank-x.EUR` before bank-x joined, and received the payments to it. An account named `bank-x`, or like a new currency's issuer, blocked the change.

**Cause.** Names were reserved only for present members, and a name is known before the change that needs it. Refusing the change would let one member block every attempt.

**Fix.** A change that adds a member or a currency has the action `reclaim_names`, and the commands refuse one without it. At the boundary the ledger renames each customer's account with such a name. The new name derives from the boundary's hash, so nobody can open it first. The account keeps its index, and rebuilt indexes and read scopes resolve a name by the height of its block. A client refuses the earlier holder's receipt for a sequence of a newly reserved name. It cannot tell that for a name that was reserved before, and that `--reclaim-names` frees later, so such an account should pay with ids or random sequences. A stored log has no such action, and replays unchanged.

**Test.** `names_are_reclaimed_whenever_another_member_has_opened_them` in `crates/ledger`, and `joining_member_gets_its_names_and_the_earlier_holder_keeps_its_funds` in `crates/cli/tests/change_guards`.

**Cost.** A new action, which nodes and clients before 0.5.0 cannot decode. A customer with such a name loses it. Its earlier entries and receipts are served only in feeds, since they state the previous name.
