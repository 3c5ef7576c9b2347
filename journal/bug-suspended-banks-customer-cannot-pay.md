# A suspended bank's customer could not pay

**Found by** a model that wrote none of the code.

**Symptom.** Through another member's credential, `pay` was denied with `read-own`, and signed the wrong member into a payment with an id with only `submit`. `pay-file` was denied.

**Cause.** The command had to read the payer's account, or took it for a customer of the credential's member.

**Fix.** A node proves the absence of a claim of an inactive member's customer to any submitter that has the customer's key. `pay` finds the member by such a lookup. The account itself stays unreadable.

`pay-file` is not fixed: it reads the payer's sequences and the member's ids, and so still needs `read-all`.

**Tests.** `customer_of_a_suspended_member_pays_through_another_member`. `customer_of_a_suspended_member_pays_a_file_through_another_member` is expected to fail.

**Cost.** The holder of such a key can test which ids of that member are used. While a member is inactive, `pay` with only `submit` makes one lookup per inactive member, and one more.
