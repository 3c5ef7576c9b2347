//! Reports that real processes cannot be made to send reliably.

use vatrena_types::{
    Change, Genesis,
    testing::{TestNetwork, derive_key},
};

use super::*;

/// A network of `validator_count` whose validators report no defect.
struct Fixture {
    network: TestNetwork,
    statuses: Statuses,
}

impl Fixture {
    fn new(validator_count: u32) -> Self {
        let network = TestNetwork::new(validator_count as usize);
        let create_link = |member| MemberLink {
            member,
            clock_offset_ms: Some(0),
            ..MemberLink::default()
        };
        let statuses = (0..).zip(&network.genesis.validators).map(|(own, entry)| {
            let peers = (0..validator_count).filter(|&member| member != own);
            let readiness = Readiness {
                has_complete_log: true,
                is_caught_up: true,
                links: peers.map(create_link).collect(),
                ..Readiness::default()
            };
            (entry.name, readiness)
        });
        Self {
            statuses: statuses.collect(),
            network,
        }
    }

    fn get_readiness(&mut self, member: u32) -> &mut Readiness {
        let name = self.network.genesis.validators[member as usize].name;
        self.statuses.get_mut(&name).unwrap()
    }

    /// Edits what `member` and `peer` report about each other.
    fn edit_links(&mut self, member: u32, peer: u32, edit: impl Fn(&mut MemberLink)) {
        for (sender, subject) in [(member, peer), (peer, member)] {
            let mut links = self.get_readiness(sender).links.iter_mut();
            edit(links.find(|link| link.member == subject).unwrap());
        }
    }

    /// Checks the change that removes `member`, and has `other_actions`.
    fn check_removal(&self, member: usize, other_actions: &[ChangeAction]) -> Result<()> {
        let proposal = self.propose_removal(member, other_actions);
        check_statuses(&proposal, self.statuses.clone(), false)?;
        check_disk_space(&proposal, &self.statuses)
    }

    fn propose_removal(&self, member: usize, other_actions: &[ChangeAction]) -> Proposal {
        let removal = self.create_status_action(member, MemberStatus::Removed);
        let actions = [&[removal], other_actions].concat();
        propose_change(&self.network.genesis, 1, &actions)
    }

    fn create_status_action(&self, member: usize, status: MemberStatus) -> ChangeAction {
        let member = self.network.genesis.validators[member].name;
        ChangeAction::SetStatus { member, status }
    }
}

fn propose_change(current: &Genesis, epoch: u64, actions: &[ChangeAction]) -> Proposal {
    let change = Change {
        chain_id: current.build_committee().get_chain_id(),
        epoch,
        expires_at_ms: u64::MAX,
        actions: actions.to_vec(),
    };
    Proposal::new(change, current.clone()).unwrap()
}

fn set_delta(value: u64) -> [ChangeAction; 1] {
    let name = ParameterName::DeltaMs;
    [ChangeAction::SetParameter { name, value }]
}

#[track_caller]
fn assert_refused(result: Result<()>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn late_validator_counts_only_under_a_bound_that_it_meets() {
    let mut fixture = Fixture::new(3);
    let delay_ms = fixture.network.genesis.parameters.delta_ms + 10;
    for peer in [1, 2] {
        fixture.edit_links(0, peer, |link| {
            (link.is_late, link.delay_ms) = (true, delay_ms);
        });
    }
    assert_refused(fixture.check_removal(2, &[]), "has delays within delta_ms");
    fixture.check_removal(0, &[]).unwrap();
    fixture.check_removal(2, &set_delta(delay_ms)).unwrap();
    (0..3).for_each(|member| fixture.get_readiness(member).min_delta_ms = delay_ms);
    fixture.check_removal(2, &[]).unwrap();
}

#[test]
fn validator_with_a_blocking_finding_can_be_removed_but_does_not_count() {
    let mut fixture = Fixture::new(3);
    fixture.get_readiness(0).blocking_findings = vec!["control_hung".to_owned()];
    assert_refused(fixture.check_removal(2, &[]), "reports control_hung");
    fixture.check_removal(0, &[]).unwrap();
}

#[test]
fn unreadable_blocks_prevent_only_the_removal_of_a_node_that_may_have_them() {
    let mut fixture = Fixture::new(3);
    fixture.get_readiness(0).has_unreadable_blocks = true;
    assert_refused(fixture.check_removal(2, &[]), "member-0 cannot read a part");
    fixture.check_removal(0, &[]).unwrap();
}

#[test]
fn damaged_or_unreachable_node_may_have_the_only_copy_of_a_block() {
    let mut fixture = Fixture::new(3);
    let proposal = fixture.propose_removal(2, &[]);
    (0..3).for_each(|member| fixture.get_readiness(member).has_unreadable_blocks = true);
    assert_refused(fixture.check_removal(2, &[]), "--allow-unreadable-blocks");
    check_statuses(&proposal, fixture.statuses.clone(), true).unwrap();

    (fixture.statuses).remove(&fixture.network.genesis.validators[2].name);
    assert_refused(fixture.check_removal(2, &[]), "--allow-unreadable-blocks");
    check_statuses(&proposal, fixture.statuses.clone(), true).unwrap();

    // The option skips no other check.
    fixture.get_readiness(0).has_complete_log = false;
    let result = check_statuses(&proposal, fixture.statuses.clone(), true);
    assert_refused(result, "no live quorum");

    fixture.get_readiness(0).has_complete_log = true;
    (0..2).for_each(|member| fixture.get_readiness(member).has_unreadable_blocks = false);
    fixture.check_removal(2, &[]).unwrap();
}

#[test]
fn unreadable_blocks_prevent_only_a_change_that_may_lose_a_copy_of_the_log() {
    let mut fixture = Fixture::new(4);
    (0..4).for_each(|member| fixture.get_readiness(member).has_unreadable_blocks = true);
    let suspension = fixture.create_status_action(3, MemberStatus::Suspended);
    let current = propose_change(&fixture.network.genesis, 1, &[suspension]).next;
    let check_action = |action| {
        let proposal = propose_change(&current, 2, &[action]);
        check_statuses(&proposal, fixture.statuses.clone(), false)
    };
    let [increase_delta] = set_delta(current.parameters.delta_ms + 1);
    check_action(increase_delta).unwrap();
    check_action(fixture.create_status_action(3, MemberStatus::Active)).unwrap();

    let create_address_action = |member: usize| ChangeAction::SetAddresses {
        member: current.validators[member].name,
        addresses: [1, 2, 3].map(|port| format!("127.0.0.9:{port}")),
    };
    for action in [
        fixture.create_status_action(2, MemberStatus::Suspended),
        fixture.create_status_action(3, MemberStatus::Removed),
        create_address_action(2),
        create_address_action(3),
    ] {
        assert_refused(check_action(action), "--allow-unreadable-blocks");
    }
}

#[test]
fn chain_of_clocks_is_no_quorum() {
    let mut fixture = Fixture::new(6);
    // Each clock is within the skew of its two neighbors only, and a quorum of the next five is three.
    let skew_ms = fixture.network.genesis.parameters.max_clock_skew_ms;
    for member in 0..6 {
        for peer in 0..member {
            let offset_ms = skew_ms * u64::from(member - peer);
            fixture.edit_links(member, peer, |link| link.clock_offset_ms = Some(offset_ms));
        }
    }
    assert_refused(fixture.check_removal(5, &[]), "has a clock within");
}

#[test]
fn byzantine_validator_cannot_prevent_its_removal() {
    let mut fixture = Fixture::new(3);
    let lower_delta = set_delta(fixture.network.genesis.parameters.delta_ms - 1);
    for peer in [0, 1] {
        fixture.edit_links(2, peer, |link| {
            (link.lacks_control, link.lacks_bulk, link.is_late) = (true, true, true);
            (link.delay_ms, link.clock_offset_ms) = (u64::MAX, Some(u64::MAX));
        });
    }
    fixture.check_removal(2, &lower_delta).unwrap();
}

#[test]
fn full_disks_prevent_only_the_removal_of_a_validator_with_space_that_a_quorum_needs() {
    let mut fixture = Fixture::new(4);
    fixture.get_readiness(0).lacks_disk_space = true;
    fixture.check_removal(3, &[]).unwrap();
    fixture.get_readiness(1).lacks_disk_space = true;
    assert_refused(
        fixture.check_removal(3, &[]),
        "space for them: member-2, member-3;",
    );
    fixture.get_readiness(2).lacks_disk_space = true;
    assert_refused(fixture.check_removal(3, &[]), "space for them: member-3;");
    fixture.check_removal(0, &[]).unwrap();
    fixture.get_readiness(3).lacks_disk_space = true;
    fixture.check_removal(3, &[]).unwrap();
}

#[test]
fn disk_space_of_a_replaced_node_does_not_count() {
    let mut fixture = Fixture::new(3);
    fixture.get_readiness(2).lacks_disk_space = true;
    let check_host_move = |member: usize| {
        let current = &fixture.network.genesis;
        let action = ChangeAction::SetAddresses {
            member: current.validators[member].name,
            addresses: [1, 2, 3].map(|port| format!("127.0.0.9:{port}")),
        };
        check_disk_space(&propose_change(current, 1, &[action]), &fixture.statuses)
    };
    assert_refused(check_host_move(1), "space for them: member-0, member-1;");
    check_host_move(2).unwrap();
}

#[test]
fn change_must_keep_an_endpoint_that_clients_know() {
    let mut fixture = Fixture::new(3);
    let founder = &mut fixture.network.genesis.validators[0];
    founder.transport_key = Some(derive_key("transport").get_public_key());
    founder.api_address = "127.0.0.8:3".to_owned();
    let create_status_actions =
        |status| [1, 2].map(|member| fixture.create_status_action(member, status));
    let suspensions = create_status_actions(MemberStatus::Suspended);
    let current = propose_change(&fixture.network.genesis, 1, &suspensions).next;
    let check_growth = |action| {
        let actions = [&create_status_actions(MemberStatus::Active)[..], &[action]].concat();
        check_statuses(
            &propose_change(&current, 2, &actions),
            fixture.statuses.clone(),
            false,
        )
    };
    let founder = &current.validators[0];
    let (member, key) = (founder.name, derive_key("replacement").get_public_key());
    let create_address_action = |api_address: &str| ChangeAction::SetAddresses {
        member,
        addresses: ["127.0.0.9:1", "127.0.0.9:2", api_address].map(str::to_owned),
    };
    check_growth(ChangeAction::SetValidatorKey { member, key }).unwrap();
    check_growth(create_address_action(&founder.api_address)).unwrap();
    for action in [
        ChangeAction::SetTransportKey { member, key },
        create_address_action("127.0.0.9:3"),
    ] {
        assert_refused(check_growth(action), "no client could learn it");
    }
}

#[test]
fn kept_endpoint_counts_only_if_its_node_answers() {
    let mut fixture = Fixture::new(7);
    let create_status_actions =
        |status| [3, 4, 5, 6].map(|member| fixture.create_status_action(member, status));
    let suspensions = create_status_actions(MemberStatus::Suspended);
    let current = propose_change(&fixture.network.genesis, 1, &suspensions).next;
    let mut actions = create_status_actions(MemberStatus::Active).to_vec();
    for &Validator { name: member, .. } in &current.validators[..2] {
        let key = derive_key(&format!("{member}-transport")).get_public_key();
        actions.push(ChangeAction::SetTransportKey { member, key });
    }
    let proposal = propose_change(&current, 2, &actions);
    check_statuses(&proposal, fixture.statuses.clone(), false).unwrap();
    fixture.statuses.remove(&current.validators[2].name);
    let result = check_statuses(&proposal, fixture.statuses, false);
    assert_refused(result, "no client could learn it");
}

#[test]
fn node_without_the_activated_version_does_not_count_toward_the_next_quorum() {
    let mut fixture = Fixture::new(3);
    let version = vatrena_types::ProtocolVersion::PAYMENT_IDS;
    let action = vatrena_types::VersionedAction::SetProtocolVersion {
        version,
        min_ready_count: 2,
    };
    let proposal = propose_change(&fixture.network.genesis, 1, &[action.into()]);
    fixture.get_readiness(0).ready_protocol_version = 2;
    let result = check_statuses(&proposal, fixture.statuses.clone(), false);
    assert_refused(result, "member-1 reports no support for protocol version 2");
    fixture.get_readiness(1).ready_protocol_version = 2;
    check_statuses(&proposal, fixture.statuses, false).unwrap();
}
