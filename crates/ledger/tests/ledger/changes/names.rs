//! Names that a change needs, and that a customer's account has.

use vatrena_types::testing::get_euro;
use vatrena_types::{AccountId, Genesis, MAX_SEQUENCE_RANGES, Role};

use super::*;

impl Network {
    fn create_protected_admission(&self, substituted_names: &[&str]) -> Change {
        let mut change = self.create_admission("bank-x");
        change.actions.push(ChangeAction::ProtectNames {
            substituted_names: substituted_names
                .iter()
                .map(|name| parse_account(name))
                .collect(),
        });
        change
    }

    /// Executes `change`, and returns the network as a client derives it.
    #[track_caller]
    fn apply_change(&mut self, change: &Change) -> Genesis {
        self.add_approvals(&[0, 1, 2], change);
        self.begin_epoch();
        let mut next = self.network.genesis.preview_change(change).unwrap();
        let boundary = BlockHeader::create_genesis(&self.network.committee);
        next.substitute_names(change, boundary.get_hash());
        next
    }

    /// Signs with the key that is derived from `key_label`.
    fn execute_operation(&mut self, payer: &str, key_label: &str, operation: Operation) -> Outcome {
        self.next_sequence += 1;
        self.execute_body(TransactionBody {
            key: derive_key(key_label).get_public_key(),
            ..create_body(payer, self.next_sequence, operation)
        })
    }

    /// Returns the outcomes of a payment, an issue and a higher credit limit for `account`.
    fn credit_account(&mut self, account: AccountId) -> [Outcome; 3] {
        let issue_funds = |account| Operation::Issue { account, amount: 1 };
        self.open_account("member-0", "alice");
        self.execute_operation(
            "issuer-eur",
            "issuer-eur",
            issue_funds(parse_account("alice")),
        );
        let payment = Operation::Pay {
            payee: account,
            currency: get_euro(),
            amount: 1,
        };
        let limit = Operation::SetCreditLimit {
            account,
            credit_limit: self.next_sequence,
        };
        [
            ("alice", payment),
            ("issuer-eur", issue_funds(account)),
            ("issuer-eur", limit),
        ]
        .map(|(payer, operation)| self.execute_operation(payer, payer, operation))
    }
}

#[test]
fn settlement_name_that_another_member_has_opened_at_any_time_is_not_credited() {
    for approval_count in 0..=3 {
        let mut network = Network::new();
        let change = network.create_protected_admission(&[]);
        let name = parse_account("bank-x.EUR");
        network.add_approvals(&[0, 1, 2][..approval_count], &change);
        assert_eq!(
            network.open_account("member-4", "bank-x.EUR"),
            Outcome::Settled
        );
        assert_eq!(network.credit_account(name), [Outcome::Settled; 3]);
        network.add_approvals(&[0, 1, 2][approval_count..], &change);
        network.begin_epoch();
        assert_eq!(network.credit_account(name), [Outcome::ForeignAccount; 3]);

        let payment = Operation::Pay {
            payee: parse_account("alice"),
            currency: get_euro(),
            amount: 2,
        };
        assert_eq!(
            network.execute_operation("bank-x.EUR", "bank-x.EUR", payment),
            Outcome::Settled
        );
        let limit = Operation::SetCreditLimit {
            account: name,
            credit_limit: 0,
        };
        assert_eq!(
            network.execute_operation("issuer-eur", "issuer-eur", limit),
            Outcome::Settled
        );
    }
}

#[test]
fn only_its_member_opens_the_substitute_of_a_settlement_account() {
    let mut network = Network::new();
    network.open_account("member-4", "bank-x.EUR");
    let genesis = network.apply_change(&network.create_protected_admission(&["bank-x.EUR"]));
    let substitute =
        (genesis.find_settlement_account(parse_account("bank-x"), get_euro())).unwrap();
    assert_eq!(
        network.open_account("member-4", substitute.as_str()),
        Outcome::ForeignAccount
    );
    assert_eq!(
        network.open_account("bank-x", substitute.as_str()),
        Outcome::Settled
    );
    assert_eq!(network.credit_account(substitute), [Outcome::Settled; 3]);
    assert_eq!(
        network.credit_account(parse_account("bank-x.EUR")),
        [Outcome::ForeignAccount; 3]
    );
}

#[test]
fn name_that_no_other_member_holds_is_not_substituted() {
    for name in ["bank-x.EUR", "member-4.EUR", "member-4", "alice"] {
        let mut network = Network::new();
        network.open_account("member-4", "member-4.EUR");
        network.open_account("member-4", "alice");
        let change = network.create_protected_admission(&[name]);
        network.add_approvals(&[0, 1], &change);
        assert_eq!(
            network.approve_change("member-2", &change, 1_000),
            Outcome::InvalidChange
        );
    }
}

#[test]
fn member_whose_name_is_taken_joins_under_a_substitute() {
    let mut network = Network::new();
    for name in ["bank-x", "bank-x.EUR"] {
        assert_eq!(network.open_account("member-4", name), Outcome::Settled);
    }
    let blocked = network.create_protected_admission(&[]);
    network.add_approvals(&[0, 1], &blocked);
    assert_eq!(
        network.approve_change("member-2", &blocked, 1_000),
        Outcome::AccountExists
    );
    let genesis = network.apply_change(&network.create_protected_admission(&["bank-x"]));
    let name = genesis.validators[5].name;
    let (_, account) = network.ledger.find_account(&name).unwrap();
    assert_eq!(account.role, Role::Member { member: 5.into() });

    let settlement_account = genesis.find_settlement_account(name, get_euro()).unwrap();
    let opening = Operation::OpenAccount {
        account: settlement_account,
        currency: get_euro(),
        key: derive_key("settlement").get_public_key(),
    };
    assert_eq!(
        network.execute_operation("member-4", "member-4", opening),
        Outcome::ForeignAccount
    );
    assert_eq!(
        network.execute_operation(name.as_str(), "bank-x", opening),
        Outcome::Settled
    );
    assert_eq!(
        network.credit_account(settlement_account),
        [Outcome::Settled; 3]
    );
    assert_eq!(
        network.credit_account(parse_account("bank-x.EUR")),
        [Outcome::ForeignAccount; 3]
    );
}

#[test]
fn transaction_of_a_customer_with_retired_sequences_does_not_execute_again() {
    let mut network = Network::new();
    network.open_account("member-4", "bank-x.EUR");
    let [key, next_key] =
        ["bank-x.EUR", "next key"].map(|label| derive_key(label).get_public_key());
    let create_rotation = |sequence, next_key| {
        let operation = Operation::RotateKey {
            account: parse_account("bank-x.EUR"),
            key: next_key,
        };
        TransactionBody {
            key,
            ..create_body("bank-x.EUR", sequence, operation)
        }
    };
    let range_count = u64::from(MAX_SEQUENCE_RANGES) + 1;
    for index in 1..=range_count {
        assert_eq!(
            network.execute_body(create_rotation(2 * index, key)),
            Outcome::Settled
        );
    }
    assert_eq!(
        network.execute_body(create_rotation(2 * range_count + 1, next_key)),
        Outcome::Settled
    );
    network.apply_change(&network.create_protected_admission(&["bank-x.EUR"]));
    assert_eq!(
        network.open_account("bank-x", "bank-x.EUR"),
        Outcome::AccountExists
    );
    assert!(
        !network
            .execute_body(create_rotation(2, key))
            .consumes_sequence()
    );
}

#[test]
fn transaction_of_a_customer_does_not_execute_for_an_account_that_a_change_creates() {
    let mut network = Network::new();
    network.open_account("member-4", "bank-x");
    // The customer has the key that the admission gives to the administrative account.
    let operation = Operation::OpenAccount {
        account: parse_account("customer"),
        currency: get_euro(),
        key: derive_key("customer").get_public_key(),
    };
    let body = TransactionBody {
        key: derive_key("bank-x").get_public_key(),
        ..create_body("bank-x", 5, operation)
    };
    assert_eq!(network.execute_body(body), Outcome::NotPermitted);
    network.apply_change(&network.create_protected_admission(&["bank-x"]));
    assert_eq!(network.execute_body(body), Outcome::SequenceUsed);
}

#[test]
fn change_of_a_stored_log_protects_nothing() {
    let mut network = Network::new();
    network.open_account("member-4", "bank-x.EUR");
    network.apply_change(&network.create_admission("bank-x"));
    assert_eq!(
        network.credit_account(parse_account("bank-x.EUR")),
        [Outcome::Settled; 3]
    );
}

/// Version 0.4.0 cannot decode the action, so its logs have this outcome.
#[test]
fn approval_of_a_stored_log_with_the_new_action_stays_invalid() {
    let mut network = Network::new();
    let change = network.create_protected_admission(&[]);
    for member in ["member-0", "member-1", "member-2"] {
        let outcome = network.sign_approval(member, Operation::ApproveChange, &change, 1_000);
        assert_eq!(outcome, Outcome::InvalidChange);
    }
    let accounts = network.ledger.get_accounts().iter();
    let approvals = accounts.filter_map(|account| account.status.get_member_record()?.approval);
    assert_eq!(approvals.count(), 0);
}
