# A settlement account that another member held received payments

**Found by** a model that wrote none of the code.

**Symptom.** On a network that version 0.1.0 launched, Python paid `bank-b.EUR` whoever had opened it. So did `pay`, if there was no directory and the credential could not read the account.

**Cause.** Only the commands named the owner as the creditor agent, and `pay` took a denial for a passed check.

**Fix.** `send_payment` names the agent too. Without a directory, both check the holder, and refuse after a denial. A transaction that a program signs without `creditor_agent` is refused by the validators on admission. A ledger rule would change the replay of stored logs, so it begins with [a change](bug-new-member-settlement-account.md), `--protect-names`; until then a faulty validator can still order such a payment.

**Tests.** `test_settlement_account_at_another_member_is_not_paid` and `test_signed_payment_to_another_members_account_is_rejected`.

**Cost.** On such networks, up to two more reads per Python payment to a settlement account.
