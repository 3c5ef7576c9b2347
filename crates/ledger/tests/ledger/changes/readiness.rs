//! Declarations of readiness, and the activation that they permit.

use vatrena_types::{ProtocolVersion, ReadinessDeclaration, ValidatorIndex, VersionedAction};

use super::*;

const NEXT: ProtocolVersion = ProtocolVersion::PAYMENT_IDS;

impl Network {
    fn declare_as(
        &mut self,
        member: usize,
        signer: usize,
        serial: u32,
        version: ProtocolVersion,
    ) -> Outcome {
        let name = self.network.genesis.validators[member].name;
        let transaction = ReadinessDeclaration { serial, version }
            .sign_transaction(name, &self.network.signers[signer]);
        let execution = self
            .ledger
            .execute_transaction(&transaction, 1, &mut UsedIds::default());
        assert_eq!(execution.consumer, None);
        execution.outcome
    }

    #[track_caller]
    fn declare_version(&mut self, member: usize, version: ProtocolVersion) {
        let declaration = self
            .ledger
            .find_missing_declaration(ValidatorIndex::from_usize(member), version);
        let outcome = self.declare_as(member, member, declaration.unwrap().serial, version);
        assert_eq!(outcome, Outcome::ReadinessRecorded);
    }

    fn create_activation(&self, min_ready_count: u16) -> Change {
        let action = VersionedAction::SetProtocolVersion {
            version: NEXT,
            min_ready_count,
        };
        self.network.create_change(vec![action.into()])
    }

    /// Returns the outcome of the approval that completes the majority.
    fn complete_majority(&mut self, change: &Change) -> Outcome {
        self.add_approvals(&[0, 1], change);
        self.approve_change("member-2", change, 1_000)
    }
}

#[test]
fn activation_needs_min_ready_count_present_declarations_of_its_version() {
    let mut network = Network::new();
    let change = network.create_activation(4);
    (0..4).for_each(|member| network.declare_version(member, NEXT));
    network.declare_version(3, ProtocolVersion::INITIAL);
    network.declare_version(4, ProtocolVersion::TEST);
    assert_eq!(network.complete_majority(&change), Outcome::NotReady);
    assert_eq!(network.ledger.get_approved_change(), None);

    network.declare_version(3, NEXT);
    assert_eq!(network.complete_majority(&change), Outcome::Settled);
    assert!(!network.ledger.get_rules().has_payment_ids());
    network.begin_epoch();
    assert!(network.ledger.get_rules().has_payment_ids());
    assert_eq!(
        network
            .ledger
            .find_missing_declaration(ValidatorIndex(0), NEXT),
        None
    );
}

#[test]
fn min_ready_count_is_between_a_quorum_and_the_committee() {
    for (count, expected) in [
        (2, Outcome::InvalidChange),
        (3, Outcome::Settled),
        (6, Outcome::InvalidChange),
    ] {
        let mut network = Network::new();
        (0..5).for_each(|member| network.declare_version(member, NEXT));
        assert_eq!(
            network.complete_majority(&network.create_activation(count)),
            expected
        );
    }
}

#[test]
fn declaration_takes_effect_once_and_only_under_the_own_voting_key() {
    let mut network = Network::new();
    assert_eq!(network.declare_as(0, 1, 1, NEXT), Outcome::WrongKey);
    network.declare_version(0, NEXT);
    network.declare_version(0, ProtocolVersion::INITIAL);
    for serial in [1, 2, 4] {
        assert_eq!(network.declare_as(0, 0, serial, NEXT), Outcome::WrongSerial);
    }
    assert_eq!(
        network.ledger.get_readiness(ValidatorIndex(0)).version,
        ProtocolVersion::INITIAL
    );
    assert!(network.ledger.get_accounts()[0].sequences.is_empty());
}

#[test]
fn declaration_keeps_the_approval_and_the_directory_of_its_member() {
    let mut network = Network::new();
    network.add_approvals(&[0], &network.create_activation(3));
    let get_record = |ledger: &Ledger| ledger.get_accounts()[0].status.get_member_record().cloned();
    let expected = get_record(&network.ledger);
    network.declare_version(0, NEXT);
    let accounts = vatrena_types::decode(&encode(network.ledger.get_accounts())).unwrap();
    let restored = Ledger::from_accounts(accounts).unwrap();
    assert_eq!(get_record(&restored), expected);
    assert!(restored.get_directory().is_some());
    assert_eq!(restored.get_readiness(ValidatorIndex(0)).version, NEXT);
}

#[test]
fn declaration_of_a_replaced_key_or_a_suspended_member_does_not_count() {
    let (member, key) = (
        parse_account("member-3"),
        derive_key("new").get_public_key(),
    );
    let status = MemberStatus::Suspended;
    let replacement = ChangeAction::SetValidatorKey { member, key };
    let mut network = Network::new();
    (0..4).for_each(|member| network.declare_version(member, NEXT));
    for action in [
        replacement.clone(),
        ChangeAction::SetStatus { member, status },
    ] {
        let mut change = network.create_activation(4);
        change.actions.push(action);
        assert_eq!(network.complete_majority(&change), Outcome::NotReady);
    }
    network.add_approvals(
        &[0, 1, 2],
        &network.network.create_change(vec![replacement]),
    );
    network.begin_epoch();
    let change = Change {
        epoch: 2,
        ..network.create_activation(4)
    };
    assert_eq!(network.complete_majority(&change), Outcome::NotReady);
    assert_eq!(network.declare_as(3, 3, 1, NEXT), Outcome::WrongKey);
}

#[test]
fn stored_approval_with_a_versioned_action_stays_invalid() {
    let mut network = Network::new();
    let change = network.create_activation(3);
    for operation in [Operation::ApproveChange, Operation::ApproveExtendedChange] {
        let outcome = network.sign_approval("member-0", operation, &change, 1_000);
        assert_eq!(outcome, Outcome::InvalidChange);
    }
}

/// A later release knows the action, and must replay these outcomes.
#[test]
fn unknown_action_has_the_outcomes_of_an_inactive_one() {
    let unknown = VersionedAction::Unknown {
        bytes: vec![200, 1],
    };
    for action in [unknown, VersionedAction::SetIdWindow { days: Some(5) }] {
        let mut network = Network::new();
        let change = network.network.create_change(vec![action.into()]);
        assert_eq!(network.complete_majority(&change), Outcome::InvalidChange);
    }
}
