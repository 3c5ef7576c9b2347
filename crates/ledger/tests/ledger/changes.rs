//! The approval of a change by a majority of members.

use vatrena_ledger::{Displacement, Ledger, UsedIds};
use vatrena_types::testing::{TestNetwork, derive_key, parse_account};
use vatrena_types::{
    BlockHeader, Change, ChangeAction, Directory, MemberStatus, Operation, Outcome, Transaction,
    TransactionBody, encode,
};

use crate::{SIGNING_KEY, create_body};

/// Five members, so a change needs three approvals.
struct Network {
    ledger: Ledger,
    network: TestNetwork,
    next_sequence: u64,
}

impl Network {
    fn new() -> Self {
        let network = TestNetwork::new(5);
        Self {
            ledger: Ledger::create_genesis(&network.genesis, None).unwrap(),
            network,
            next_sequence: 0,
        }
    }

    fn create_suspension(&self, epoch: u64, member: &str) -> Change {
        Change {
            chain_id: self.network.committee.get_chain_id(),
            epoch,
            expires_at_ms: 1_000,
            actions: vec![ChangeAction::SetStatus {
                member: parse_account(member),
                status: MemberStatus::Suspended,
            }],
        }
    }

    fn approve_change(&mut self, payer: &str, change: &Change, expires_at_ms: u64) -> Outcome {
        self.next_sequence += 1;
        let body = TransactionBody {
            key: derive_key(payer).get_public_key(),
            expires_at_ms,
            ..create_body(payer, self.next_sequence, Operation::ApproveChange)
        };
        let transaction = Transaction::sign_body(body, &encode(change), &SIGNING_KEY).unwrap();
        (self
            .ledger
            .execute_transaction(&transaction, 1, &mut UsedIds::default()))
        .outcome
    }

    fn begin_epoch(&mut self) -> Vec<Displacement> {
        (self.ledger).begin_epoch(&BlockHeader::create_genesis(&self.network.committee))
    }

    #[track_caller]
    fn add_approvals(&mut self, members: &[u8], change: &Change) {
        for member in members {
            let outcome = self.approve_change(&format!("member-{member}"), change, 1_000);
            assert_eq!(outcome, Outcome::Settled);
        }
    }
}

#[test]
fn only_a_majority_of_distinct_members_approves_a_change() {
    let mut network = Network::new();
    let [change, rival] = ["member-4", "member-3"].map(|name| network.create_suspension(1, name));
    network.add_approvals(&[0, 0, 0, 1], &change);
    network.add_approvals(&[2, 4], &rival);
    let outcome = network.approve_change("issuer-eur", &change, 1_000);
    assert_ne!(outcome, Outcome::Settled);
    assert_eq!(network.ledger.get_approved_change(), None);

    network.add_approvals(&[3], &change);
    assert_eq!(network.ledger.get_approved_change(), Some(&change));
    for member in ["member-0", "member-1", "member-3"] {
        let outcome = network.approve_change(member, &rival, 1_000);
        assert_eq!(outcome, Outcome::InvalidChange);
    }
    assert_eq!(network.ledger.get_approved_change(), Some(&change));
}

#[test]
fn an_approval_is_bound_to_the_epoch_and_expiry_of_its_change() {
    let mut network = Network::new();
    for (epoch, expires_at_ms) in [(0, 1_000), (2, 1_000), (1, 1_001)] {
        let change = network.create_suspension(epoch, "member-4");
        let outcome = network.approve_change("member-0", &change, expires_at_ms);
        assert_eq!(outcome, Outcome::InvalidChange);
    }
}

#[test]
fn a_suspended_member_approves_nothing() {
    let mut network = Network::new();
    let first = network.create_suspension(1, "member-4");
    network.add_approvals(&[0, 1, 2], &first);
    network.begin_epoch();

    let second = network.create_suspension(2, "member-3");
    network.add_approvals(&[0, 1], &second);
    let outcome = network.approve_change("member-4", &second, 1_000);
    assert_ne!(outcome, Outcome::Settled);
    assert_eq!(network.ledger.get_approved_change(), None);
    network.add_approvals(&[2], &second);
    assert_eq!(network.ledger.get_approved_change(), Some(&second));
}

#[test]
fn the_accounts_show_a_majority_exactly_while_a_change_is_approved() {
    let count_approvals = |network: &Network| {
        let accounts = network.ledger.get_accounts().iter();
        (accounts.filter_map(|account| account.status.get_member_record()?.approval)).count()
    };
    let mut network = Network::new();
    let invalid = network.create_suspension(1, "nobody");
    network.add_approvals(&[0, 1], &invalid);
    assert_eq!(
        network.approve_change("member-2", &invalid, 1_000),
        Outcome::InvalidChange
    );
    assert_eq!(count_approvals(&network), 2);

    let change = network.create_suspension(1, "member-4");
    network.add_approvals(&[0, 1, 2], &change);
    let directory = Directory {
        members: Vec::new(),
    };
    let body = TransactionBody {
        key: derive_key("member-0").get_public_key(),
        ..create_body("member-0", 100, Operation::ApproveDirectory)
    };
    let transaction = Transaction::sign_body(body, &encode(&directory), &SIGNING_KEY).unwrap();
    let execution = (network.ledger).execute_transaction(&transaction, 1, &mut UsedIds::default());
    assert_eq!(execution.outcome, Outcome::InvalidDirectory);
    assert_eq!(count_approvals(&network), 3);

    network.begin_epoch();
    assert_eq!(count_approvals(&network), 0);
}

impl Network {
    fn open_account(&mut self, member: &str, name: &str) -> Outcome {
        self.open_with_key(member, name, name)
    }

    fn open_with_key(&mut self, member: &str, name: &str, key_label: &str) -> Outcome {
        self.next_sequence += 1;
        let operation = Operation::OpenAccount {
            account: parse_account(name),
            currency: vatrena_types::testing::get_euro(),
            key: derive_key(key_label).get_public_key(),
        };
        let body = TransactionBody {
            key: derive_key(member).get_public_key(),
            ..create_body(member, self.next_sequence, operation)
        };
        self.execute_body(body)
    }

    fn execute_body(&mut self, body: TransactionBody) -> Outcome {
        let transaction = Transaction::sign_body(body, &[], &SIGNING_KEY).unwrap();
        let used_ids = &mut UsedIds::default();
        (self.ledger.execute_transaction(&transaction, 1, used_ids)).outcome
    }

    fn create_admission(&self, name: &str) -> Change {
        Change {
            actions: vec![ChangeAction::AddMember {
                member: parse_account(name),
                key: derive_key("voting").get_public_key(),
                transport_key: None,
                admin_key: derive_key(name).get_public_key(),
                addresses: [1, 2, 3].map(|port| format!("bank.example:{port}")),
            }],
            ..self.create_suspension(1, name)
        }
    }
}

#[test]
fn names_are_reclaimed_whenever_another_member_has_opened_them() {
    for approval_count in 0..=3 {
        let mut network = Network::new();
        let mut change = network.create_admission("bank-x");
        change.actions.push(ChangeAction::ReclaimNames);
        assert_eq!(network.open_account("member-4", "bank-x"), Outcome::Settled);
        assert_eq!(
            network.open_account("member-4", "member-4.EUR"),
            Outcome::Settled
        );
        network.add_approvals(&[0, 1, 2][..approval_count], &change);
        assert_eq!(
            network.open_account("member-4", "bank-x.EUR"),
            Outcome::Settled
        );
        network.add_approvals(&[0, 1, 2][approval_count..], &change);
        let (index, mut expected) = (network.ledger.find_account(&parse_account("bank-x.EUR")))
            .map(|(index, account)| (index, account.clone()))
            .unwrap();

        let displacements = network.begin_epoch();
        let previous_names = displacements
            .iter()
            .map(|entry| entry.previous_name.as_str());
        assert_eq!(Vec::from_iter(previous_names), ["bank-x", "bank-x.EUR"]);
        expected.id = displacements[1].new_name;
        assert_eq!(
            network.ledger.find_account(&expected.id),
            Some((index, &expected))
        );
        assert_eq!(
            network.open_account("bank-x", "bank-x.EUR"),
            Outcome::InvalidKey
        );
        assert_eq!(
            network.open_with_key("bank-x", "bank-x.EUR", "new key"),
            Outcome::Settled
        );
        let similar_name = format!("displaced-{}", "0".repeat(24));
        assert_eq!(
            network.open_account("member-4", &similar_name),
            Outcome::AccountExists
        );
        Ledger::from_accounts(network.ledger.get_accounts().to_vec()).unwrap();
    }
}

/// Lets `bank-x.EUR` use `range_count` separate sequences and then another key, and opens its name again
/// with the first key. Asserts that its first transaction does not execute again.
fn assert_no_replay(range_count: u32) {
    let mut network = Network::new();
    assert_eq!(
        network.open_account("member-4", "bank-x.EUR"),
        Outcome::Settled
    );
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
    for index in 1..=u64::from(range_count) {
        assert_eq!(
            network.execute_body(create_rotation(2 * index, key)),
            Outcome::Settled
        );
    }
    assert_eq!(
        network.execute_body(create_rotation(2 * u64::from(range_count) + 1, next_key)),
        Outcome::Settled
    );
    let mut change = network.create_admission("bank-x");
    change.actions.push(ChangeAction::ReclaimNames);
    network.add_approvals(&[0, 1, 2], &change);
    network.begin_epoch();
    network.open_account("bank-x", "bank-x.EUR");
    let outcome = network.execute_body(create_rotation(2, key));
    assert!(
        !outcome.consumes_sequence(),
        "the transaction executes again"
    );
}

#[test]
fn transaction_of_a_renamed_account_does_not_execute_for_the_next_holder() {
    assert_no_replay(3);
}

/// Open bug: see `journal/bug-renamed-account-replay.md`.
#[test]
#[should_panic(expected = "the transaction executes again")]
fn transaction_of_a_renamed_account_with_retired_sequences_does_not_execute_again() {
    assert_no_replay(vatrena_types::MAX_SEQUENCE_RANGES + 1);
}

/// Open bug: see `journal/bug-rejected-transaction-executes-for-new-issuer.md`.
#[test]
#[should_panic(expected = "the transaction executes again")]
fn transaction_of_a_renamed_account_does_not_execute_for_an_account_that_a_change_creates() {
    let mut network = Network::new();
    assert_eq!(network.open_account("member-4", "bank-x"), Outcome::Settled);
    // The customer has the key that the admission gives to the administrative account.
    let operation = Operation::OpenAccount {
        account: parse_account("customer"),
        currency: vatrena_types::testing::get_euro(),
        key: derive_key("customer").get_public_key(),
    };
    let body = TransactionBody {
        key: derive_key("bank-x").get_public_key(),
        ..create_body("bank-x", 5, operation)
    };
    let outcome = network.execute_body(body);
    assert!(outcome.consumes_sequence() && outcome != Outcome::Settled);
    let mut change = network.create_admission("bank-x");
    change.actions.push(ChangeAction::ReclaimNames);
    network.add_approvals(&[0, 1, 2], &change);
    network.begin_epoch();
    assert!(
        !network.execute_body(body).consumes_sequence(),
        "the transaction executes again"
    );
}

#[test]
fn change_of_a_stored_log_renames_and_reserves_nothing() {
    let mut network = Network::new();
    for name in ["bank-x.EUR", "bank-y"] {
        assert_eq!(network.open_account("member-4", name), Outcome::Settled);
    }
    let blocked = network.create_admission("bank-y");
    network.add_approvals(&[0, 1], &blocked);
    assert_eq!(
        network.approve_change("member-2", &blocked, 1_000),
        Outcome::AccountExists
    );
    network.add_approvals(&[0, 1, 2], &network.create_admission("bank-x"));
    assert_eq!(network.begin_epoch(), []);
    let similar_name = format!("displaced-{}", "0".repeat(24));
    assert_eq!(
        network.open_account("member-4", &similar_name),
        Outcome::Settled
    );
}
