# `balance MEMBER --json` failed

**Found by** a model that wrote none of the code.

**Symptom.** The manual names this command to find a member's key in force after an unfinished rotation. It failed with "holds no funds".

**Cause.** The command looked up the account's currency first, and a member's account has none.

**Fix.** With `--json` it prints the key, the height and the time of such an account.

**Test.** `balance_prints_the_key_of_a_members_account` in `crates/cli/tests/change_guards`.

**Cost.** None.
