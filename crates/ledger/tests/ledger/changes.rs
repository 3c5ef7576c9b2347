//! The approval of a change by a majority of members.

use vatrena_ledger::{Ledger, UsedIds};
use vatrena_types::testing::{TestNetwork, derive_key, parse_account};
use vatrena_types::{
    BlockHeader, Change, ChangeAction, Directory, MemberStatus, Operation, Outcome, Transaction,
    TransactionBody, encode,
};

use crate::{SIGNING_KEY, create_body};

mod names;
mod readiness;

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
        self.sign_approval(payer, change.select_operation(), change, expires_at_ms)
    }

    fn sign_approval(
        &mut self,
        payer: &str,
        operation: Operation,
        change: &Change,
        expires_at_ms: u64,
    ) -> Outcome {
        self.next_sequence += 1;
        let body = TransactionBody {
            key: derive_key(payer).get_public_key(),
            expires_at_ms,
            ..create_body(payer, self.next_sequence, operation)
        };
        let transaction = Transaction::sign_body(body, &encode(change), &SIGNING_KEY).unwrap();
        (self
            .ledger
            .execute_transaction(&transaction, 1, &mut UsedIds::default()))
        .outcome
    }

    fn begin_epoch(&mut self) {
        (self.ledger).begin_epoch(&BlockHeader::create_genesis(&self.network.committee));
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
        self.next_sequence += 1;
        let operation = Operation::OpenAccount {
            account: parse_account(name),
            currency: vatrena_types::testing::get_euro(),
            key: derive_key(name).get_public_key(),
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

/// Only an approval that is decoded can be found malformed, so the outcomes show who can cause that work.
#[test]
fn approval_is_decoded_only_for_a_majority_from_version_3_on() {
    use Outcome::{InvalidChange, InvalidDirectory, Settled};
    for (operation, invalid) in [
        (Operation::ApproveChange, InvalidChange),
        (Operation::ApproveDirectory, InvalidDirectory),
    ] {
        for (genesis_version, expected) in [(5, [invalid; 3]), (6, [Settled, Settled, invalid])] {
            let mut network = Network::new();
            network.network.genesis.version = genesis_version;
            network.ledger.set_network(&network.network.genesis);
            let malformed = [encode(&network.create_suspension(1, "member-4")), vec![0]].concat();
            let outcomes = ["member-0", "member-1", "member-2"].map(|payer| {
                let body = TransactionBody {
                    key: derive_key(payer).get_public_key(),
                    expires_at_ms: 1_000,
                    ..create_body(payer, 1, operation)
                };
                let transaction = Transaction::sign_body(body, &malformed, &SIGNING_KEY).unwrap();
                let ledger = &mut network.ledger;
                ledger
                    .execute_transaction(&transaction, 1, &mut UsedIds::default())
                    .outcome
            });
            assert_eq!(outcomes, expected, "genesis version {genesis_version}");
            assert_eq!(network.ledger.get_approved_change(), None);
        }
    }
}
