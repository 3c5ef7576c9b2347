# Transactions that consume no claim filled every disk

**Found by** a model that wrote none of the code.

**Symptom.** One member sent expired payments of 60 kB within its quota of failures. They took all usable space on every validator, and all members' payments were refused.

**Cause.** The disk share counted only transactions that consumed a claim, and was checked only for those. The others are stored too.

**Fix.** Such a transaction cannot be charged to its payer, since anyone can name any payer. Only the validator that admitted it knows the submitter. So that validator charges the submitter's member, once per validator, as if all had admitted as much; the sum over all validators then stays within the share. Transactions that are expected to consume nothing are refused at two thirds of the share, so they leave the rest to the member's payments.

**Tests.** `unconsumed_transactions_and_payments_together_take_half_of_the_free_space` in `crates/api/src/quota.rs`, and `expired_payments_leave_most_of_the_disk` in `crates/cli/tests/monitoring/disk_shares.rs`.

**Cost.** A member that sends all such transactions to one of n validators is refused there after 1/n of what it could send to all.
