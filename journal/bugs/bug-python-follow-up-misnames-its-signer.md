# Python's follow-ups and answers misnamed their signer

**Found by** a model that wrote none of the code.

**Symptom.** A recall through another member's credential was `wrong_member`. An account whose name needs `=` could not answer, return or recall.

**Cause.** A denied read of the signer selected the credential's member, and names from the ledger were normalized like a user's input.

**Fix.** The member is read with `GetAccountMembers`, and a name from the ledger is taken as it is.

**Test.** `test_follow_up_names_the_signers_member_and_not_that_of_the_credential` and `test_account_name_from_the_ledger_is_not_normalized` in `clients/python/tests/test_lookups.py`.

**Cost.** One read per unreadable signer.
