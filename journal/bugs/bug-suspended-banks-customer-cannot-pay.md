# A suspended bank's customer could not pay

**Found by** a model that wrote none of the code.

**Symptom.** Through another member's credential, `pay` was denied with `read-own`, and signed the wrong member into a payment with an id with only `submit`. `pay-file` was denied.

**Cause.** The command had to read the payer's account, or took it for a customer of the credential's member.

**Fix.** A node proves the absence of a claim of an inactive member's customer to any submitter that has the customer's key. `pay` finds the member by such a lookup. The account itself stays unreadable.

`pay-file` finds the member in the same way, and authorizes each lookup at that member with the keys of the file's payers. It cannot read a payer's used sequences, so it needs `read-all` wherever a check rests on them. A denied lookup stops the run.

With only `submit`, `pay` with payment details first tests the assumed member by one such lookup, and tries every member after a denial. So an id also works under the credential of another active member.

**Tests.** `customer_of_a_suspended_member_pays_through_another_member`, `customer_of_a_suspended_member_pays_a_file_through_another_member` and `a_payment_with_an_id_settles_once_under_the_credential_of_another_active_member`.

**Cost.** The holder of such a key can test which ids of that member are used. While a member is inactive, `pay` with only `submit` makes one lookup per inactive member, and one more.
