//! Attributes the executed bytes to the members that have caused them, for the API's quotas. It affects no result.

use std::collections::HashMap;

use vatrena_ledger::{Execution, Ledger};
use vatrena_types::{AccountId, Approval, Genesis, Height, Operation, Outcome, Transaction};

/// The payee must answer a reservation, so the payer's member pays for an answer of this size.
const ANSWER_BYTES: u64 = 256;
/// Covers all open reservations of two members, and keeps unused credit from adding up.
const MAX_ANSWER_CREDIT_BYTES: u64 = 32 << 20;
/// Far more blocks than the API takes to charge an outcome.
const FROZEN_SIGNER_BLOCK_COUNT: u64 = 4_096;

#[derive(Default)]
pub(crate) struct VolumeMeter {
    /// Since the process started, by [`Genesis::get_volume_holder`].
    pub total_bytes: Vec<u64>,
    /// What the payers have paid for each holder's further answers.
    answer_credit_bytes: Vec<u64>,
    /// The last block in which each account has signed while it was frozen.
    frozen_signers: HashMap<AccountId, Height>,
    pruned_height: Height,
}

/// Returns false if `outcome` shows that the signer was not frozen.
fn may_have_frozen_signer(transaction: &Transaction, outcome: Outcome) -> bool {
    !matches!(outcome, Outcome::Settled | Outcome::Reserved)
        || matches!(transaction.get_body().operation, Operation::Reject { .. })
}

impl VolumeMeter {
    /// Counts a batch of the block at `height`. `ledger` is the state after that batch.
    pub fn add_batch(
        &mut self,
        (ledger, genesis): (&Ledger, &Genesis),
        height: Height,
        transactions: &[Transaction],
        executions: &[Execution],
    ) {
        self.total_bytes.resize(genesis.count_volume_holders(), 0);
        self.answer_credit_bytes.resize(self.total_bytes.len(), 0);
        if height > self.pruned_height + FROZEN_SIGNER_BLOCK_COUNT {
            let previous_height = std::mem::replace(&mut self.pruned_height, height);
            (self.frozen_signers).retain(|_, last_height| *last_height >= previous_height);
        }
        for (transaction, execution) in transactions.iter().zip(executions) {
            let Execution {
                outcome,
                consumer,
                target,
            } = *execution;
            // Any validator can order further copies of a payment, so duplicates are not its member's volume.
            let Some(index) = consumer.filter(|_| !outcome.is_duplicate()) else {
                continue;
            };
            if Approval::is_missing(transaction, outcome) {
                continue;
            }
            let signer = &ledger.get_accounts()[index as usize];
            if may_have_frozen_signer(transaction, outcome) && signer.status.is_frozen() {
                self.frozen_signers.insert(signer.id, height);
                continue;
            }
            let holder = genesis.get_volume_holder(signer.role);
            let mut size_bytes = transaction.get_bytes().len() as u64;
            match &transaction.get_body().operation {
                Operation::Reserve { .. } if outcome == Outcome::Reserved => {
                    let payee = target.expect("the outcome concerns the target");
                    let payee = &ledger.get_accounts()[payee as usize];
                    let credit =
                        &mut self.answer_credit_bytes[genesis.get_volume_holder(payee.role)];
                    *credit = (*credit + ANSWER_BYTES).min(MAX_ANSWER_CREDIT_BYTES);
                    size_bytes += ANSWER_BYTES;
                }
                Operation::Accept { .. } | Operation::Reject { .. } => {
                    let paid_bytes = size_bytes.min(self.answer_credit_bytes[holder]);
                    self.answer_credit_bytes[holder] -= paid_bytes;
                    size_bytes -= paid_bytes;
                }
                _ => {}
            }
            self.total_bytes[holder] += size_bytes;
        }
    }

    /// Returns true for each transaction of a recent block at `height` that is not counted since its signer was
    /// frozen. It may also do so for one that failed shortly before a freeze.
    pub fn has_frozen_signer(
        &self,
        transaction: &Transaction,
        outcome: Outcome,
        height: Height,
    ) -> bool {
        may_have_frozen_signer(transaction, outcome)
            && (self.frozen_signers.get(&transaction.get_body().payer))
                .is_some_and(|&last_height| last_height >= height)
    }
}

#[cfg(test)]
mod tests {
    use vatrena_ledger::UsedIds;
    use vatrena_types::testing::{TestNetwork, derive_key, get_euro, parse_account};
    use vatrena_types::{
        PaymentDetails, ReasonCode, ReservationKey, TransactionBody, ValidatorIndex,
    };

    use super::*;

    /// `alice` is a customer of the first member, and `bob` of the second.
    struct Fixture {
        network: TestNetwork,
        ledger: Ledger,
        meter: VolumeMeter,
        height: Height,
    }

    impl Fixture {
        fn new() -> Self {
            let network = TestNetwork::with_payment_ids(2, None);
            let create_opening = |name| Operation::OpenAccount {
                account: parse_account(name),
                currency: get_euro(),
                key: derive_key(name).get_public_key(),
            };
            let issue = Operation::Issue {
                account: parse_account("alice"),
                amount: 100,
            };
            let transactions = [
                ("member-0", create_opening("alice")),
                ("member-1", create_opening("bob")),
                ("issuer-eur", issue),
            ]
            .map(|(signer, operation)| network.sign_operation(signer, 1, operation));
            let mut fixture = Self {
                ledger: Ledger::create_genesis(&network.genesis, None).unwrap(),
                network,
                meter: VolumeMeter::default(),
                height: Height(0),
            };
            fixture.execute_block(&transactions);
            fixture
        }

        fn sign_with_id(
            &self,
            (member, signer): (u16, &str),
            id: &str,
            operation: Operation,
        ) -> Transaction {
            let body = TransactionBody {
                operation,
                ..*self.network.sign_payment(signer, 0, "bob", 1).get_body()
            };
            let details = PaymentDetails {
                member: ValidatorIndex(member),
                namespace: operation.get_namespace().unwrap_or_default(),
                reference: id.parse().ok(),
                ..PaymentDetails::default()
            };
            Transaction::sign_with_details(body, Some(&details), &[], &derive_key(signer)).unwrap()
        }

        /// Returns the outcomes, and the bytes that each of the two members is charged.
        fn execute_block(&mut self, transactions: &[Transaction]) -> (Vec<Outcome>, [usize; 2]) {
            self.height += 1;
            self.ledger.begin_block(self.height, 1);
            let executions = Vec::from_iter(transactions.iter().map(|transaction| {
                (self.ledger).execute_transaction(transaction, 1, &mut UsedIds::default())
            }));
            let state = (&self.ledger, &self.network.genesis);
            (self.meter).add_batch(state, self.height, transactions, &executions);
            let totals = std::mem::take(&mut self.meter.total_bytes);
            let outcomes = executions.iter().map(|execution| execution.outcome);
            (
                outcomes.collect(),
                [0, 1].map(|index| totals[index] as usize),
            )
        }
    }

    #[test]
    fn the_payers_member_pays_for_one_answer_even_if_it_is_late() {
        let mut fixture = Fixture::new();
        let operation = Operation::Reserve {
            payee: parse_account("bob"),
            currency: get_euro(),
            amount: 1,
            accepted_at_ms: None,
        };
        let reserve = fixture.sign_with_id((0, "alice"), "P", operation);
        let expected_bytes = reserve.get_bytes().len() + ANSWER_BYTES as usize;
        assert_eq!(
            fixture.execute_block(&[reserve]),
            (vec![Outcome::Reserved], [expected_bytes, 0])
        );
        let payment = ReservationKey([1; 16]);
        let [first, second] = ["A", "B"]
            .map(|id| fixture.sign_with_id((1, "bob"), id, Operation::Accept { payment }));
        let expected_bytes = 2 * first.get_bytes().len() - ANSWER_BYTES as usize;
        assert_eq!(
            fixture.execute_block(&[first]),
            (vec![Outcome::NotReserved], [0, 0])
        );
        assert_eq!(fixture.execute_block(&[second]).1, [0, expected_bytes]);
    }

    #[test]
    fn forged_approvals_are_not_the_volume_of_their_issuer() {
        let mut fixture = Fixture::new();
        let operation = Operation::SetSecondKey {
            key: Some(derive_key("second").get_public_key()),
        };
        let sequences = 2..=2 + u64::from(vatrena_ledger::MAX_APPROVALS_PER_BLOCK);
        let transactions = Vec::from_iter(sequences.map(|sequence| {
            let unapproved = (fixture.network).sign_operation("issuer-eur", sequence, operation);
            let body = *unapproved.get_body();
            let forgery = Approval::sign_body(&body, &derive_key("thief")).unwrap();
            let key = derive_key("issuer-eur");
            Transaction::sign_body(body, forgery.to_string().as_bytes(), &key).unwrap()
        }));
        let executions = (fixture.ledger).execute_batch(&transactions, 2, &mut UsedIds::default());
        assert_eq!(executions[0].outcome, Outcome::NotApproved);
        assert_eq!(executions.last().unwrap().outcome, Outcome::MemberLimit);
        let state = (&fixture.ledger, &fixture.network.genesis);
        (fixture.meter).add_batch(state, Height(2), &transactions, &executions);
        assert_eq!(fixture.meter.total_bytes.iter().sum::<u64>(), 0);
    }

    #[test]
    fn a_void_that_a_brief_freeze_leaves_uncounted_is_reported() {
        let mut fixture = Fixture::new();
        let reason = ReasonCode::NARRATIVE;
        for (sequence, is_frozen) in [(2, true), (3, false)] {
            let account = parse_account("alice");
            let operation = Operation::SetFrozen { account, is_frozen };
            let change = fixture
                .network
                .sign_operation("member-0", sequence, operation);
            let void = fixture.sign_with_id((0, "alice"), "V", Operation::Void { reason });
            let expected_bytes =
                change.get_bytes().len() + usize::from(!is_frozen) * void.get_bytes().len();
            assert_eq!(
                fixture.execute_block(&[change, void]).1,
                [expected_bytes, 0]
            );
        }
        let void = fixture.sign_with_id((0, "alice"), "V", Operation::Void { reason });
        let has_frozen_signer =
            |height| (fixture.meter).has_frozen_signer(&void, Outcome::Voided, Height(height));
        assert_eq!([2, 3].map(has_frozen_signer), [true, false]);
    }
}
