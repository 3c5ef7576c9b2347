//! The rules that a genesis file and its certified changes lead to. The expected values are stated here.

use vatrena_types::{
    BlockFields, CertifiedChange, ChangeAction, Day, EncryptionKey, Genesis, IdRetention,
    MemberStatus, ProtocolVersion, VersionedAction, VoteSetting, compute_default_ready_count,
    decode,
};

use super::*;

const DAY: u16 = 20_000;

fn create_activation(version: u16) -> ChangeAction {
    VersionedAction::SetProtocolVersion {
        version: ProtocolVersion(version),
        min_ready_count: 3,
    }
    .into()
}

fn create_window(days: Option<u16>) -> ChangeAction {
    VersionedAction::SetIdWindow { days }.into()
}

fn create_legacy_date(day: u16) -> ChangeAction {
    VersionedAction::SetLastLegacyDate { date: Day(day) }.into()
}

/// Applies each change at noon of its day.
fn create_history(
    version: u32,
    retention_days: Option<u16>,
    changes: Vec<(u16, Vec<ChangeAction>)>,
) -> TestNetwork {
    let mut network = create_network("rules", version);
    network.genesis.parameters.id_retention_days = IdRetention(retention_days);
    network.committee = Arc::new(network.genesis.build_committee());
    for (index, signer) in network.signers.iter_mut().enumerate() {
        *signer = Signer::new(
            network.committee.clone(),
            derive_key(&format!("validator-{index}")),
        )
        .unwrap();
    }
    for (epoch, (day, actions)) in (1..).zip(changes) {
        network.apply_change(
            actions,
            Height(10 * epoch),
            Day(day).get_start_ms() + 43_200_000,
        );
    }
    network
}

#[test]
fn committed_rule_vectors_are_current() {
    let activate = |more: &[ChangeAction]| vec![(DAY, [&[create_activation(2)], more].concat())];
    let set_windows = |windows: &[Option<u16>]| {
        Vec::from_iter((DAY..).zip(windows.iter().map(|&days| vec![create_window(days)])))
    };
    // The last column has the horizon on the days DAY + 2 and DAY + 100.
    #[rustfmt::skip]
    let cases = [
        ("new and unlimited", 5, None, vec![], None, [0, 0]),
        ("new with a window", 5, Some(7), vec![], Some(7), [DAY - 5, DAY + 93]),
        ("activated", 4, None, activate(&[]), None, [DAY + 2, DAY + 2]),
        ("activated with a retention", 4, Some(7), activate(&[]), Some(16), [DAY + 2, DAY + 84]),
        ("activated with a window", 2, None, activate(&[create_window(Some(5))]), Some(5), [DAY + 2, DAY + 95]),
        ("early last date", 4, None, activate(&[create_legacy_date(DAY - 9)]), None, [DAY, DAY]),
        ("last date is today", 4, None, activate(&[create_legacy_date(DAY)]), None, [DAY + 1, DAY + 1]),
        ("window adopted", 5, None, set_windows(&[Some(3)]), Some(3), [DAY - 1, DAY + 97]),
        ("window extended", 5, Some(3), set_windows(&[Some(30)]), Some(30), [DAY - 3, DAY + 70]),
        ("window dropped", 5, None, set_windows(&[Some(3), Some(30), None]), None, [DAY - 2, DAY - 2]),
        ("new in version 3", 6, Some(7), vec![], Some(7), [DAY - 5, DAY + 93]),
        ("from version 2 to 3", 5, Some(7), vec![(DAY, vec![create_activation(3)])], Some(7), [DAY - 5, DAY + 93]),
        ("from version 1 to 3", 4, Some(7), vec![(DAY, vec![create_activation(3)])], Some(16), [DAY + 2, DAY + 84]),
        ("window adopted in version 3", 6, None, set_windows(&[Some(3)]), Some(3), [DAY - 1, DAY + 97]),
        ("window shortened after its adoption", 6, None, set_windows(&[Some(3), Some(1)]), Some(1), [DAY + 1, DAY + 99]),
        ("new in version 4", 7, Some(7), vec![], Some(7), [DAY - 5, DAY + 93]),
        ("from version 3 to 4", 6, Some(7), vec![(DAY, vec![create_activation(4)])], Some(7), [DAY - 5, DAY + 93]),
        ("from version 2 to 4", 5, Some(7), vec![(DAY, vec![create_activation(4)])], Some(7), [DAY - 5, DAY + 93]),
        ("from version 1 to 4", 4, Some(7), vec![(DAY, vec![create_activation(4)])], Some(16), [DAY + 2, DAY + 84]),
    ];
    let histories = cases.map(|(name, version, retention_days, changes, window_days, horizons)| {
        let text = create_history(version, retention_days, changes).genesis.format_toml();
        let rules = Genesis::parse_toml(&text).unwrap().get_rules();
        let (days, horizons) = ([Day(DAY + 2), Day(DAY + 100)], horizons.map(Day));
        assert!(rules.has_payment_ids(), "{name}");
        assert_eq!(rules.id_window_days, window_days, "{name}");
        assert_eq!(days.map(|day| rules.compute_id_horizon(day)), horizons, "{name}");
        let claim_horizons = days.map(|day| rules.compute_claim_horizon(day.get_start_ms()));
        let first_date = match name {
            "from version 1 to 3" | "from version 1 to 4" => Day(DAY),
            "window adopted in version 3" => Day::MIN,
            _ => horizons[0],
        };
        assert_eq!(claim_horizons, [first_date, horizons[1]], "{name}");
        json!({ "name": name, "toml": text, "protocol_version": rules.protocol_version, "id_retention_days": window_days, "days": days, "horizons": horizons, "claim_horizons": claim_horizons })
    });
    let mut network = create_history(5, None, Vec::new());
    network.apply_change(vec![create_activation(7)], Height(10), 0);
    check_vectors(
        "rules.json",
        &json!({ "histories": histories, "unsupported": network.genesis.format_toml() }),
    );
}

#[test]
fn committed_voter_set_vector_is_current() {
    let members = [0, 9, 255];
    let parent = BlockHeader::create_genesis(&create_network("rules", 7).committee);
    let header = BlockHeader::new(BlockFields {
        child_setting: VoteSetting::VoterSet(members.map(ValidatorIndex).into_iter().collect()),
        ..BlockFields::clone(&extend_block(&parent, &[]))
    });
    let summary = encode(&header.get_summary());
    assert_eq!(summary[64..97], [&[3, 1, 2][..], &[0; 29], &[128]].concat());
    check_vectors(
        "voter-set.json",
        &json!({ "members": members, "header": hex::encode(encode(&header)), "summary": hex::encode(summary), "hash": header.get_hash() }),
    );
}

#[test]
fn rules_of_a_version_apply_only_after_its_activation() {
    let test = ProtocolVersion::TEST.0;
    for (genesis_version, activations, expected) in [
        (4, &[][..], 1),
        (4, &[2], 2),
        (4, &[3], 3),
        (4, &[2, 3], 3),
        (4, &[4], 4),
        (5, &[], 2),
        (5, &[3], 3),
        (5, &[4], 4),
        // A rehearsal under an earlier release keeps its rules.
        (5, &[test], 2),
        (6, &[], 3),
        (6, &[test], 3),
        (6, &[4], 4),
        (6, &[4, test], 4),
        (7, &[], 4),
        (7, &[test], 4),
    ] {
        let changes = (activations.iter()).map(|&version| (DAY, vec![create_activation(version)]));
        let genesis = create_history(genesis_version, None, changes.collect()).genesis;
        let (rules, committee) = (genesis.get_rules(), genesis.build_committee());
        assert_eq!(
            [
                (rules.get_base_version(), rules.has_version_3()),
                (committee.get_protocol_version(), committee.has_version_3()),
            ],
            [(ProtocolVersion(expected), expected >= 3); 2],
            "{genesis_version} {activations:?}"
        );
    }
}

#[test]
fn removed_member_can_get_an_encryption_key_from_version_3_on() {
    let (member, status) = (parse_account("member-3"), MemberStatus::Removed);
    let key = EncryptionKey([9; 32]);
    for (genesis_version, expected) in [(5, false), (6, true)] {
        let removal = vec![ChangeAction::SetStatus { member, status }];
        let network = create_history(genesis_version, None, vec![(DAY, removal)]);
        let actions = vec![VersionedAction::SetEncryptionKey { member, key }.into()];
        let result = (network.genesis).preview_change(&network.create_change(actions));
        assert_eq!(result.is_ok(), expected);
    }
}

#[test]
fn follow_up_is_never_dated_before_the_first_horizon() {
    let changes = vec![
        (DAY, vec![create_activation(3)]),
        (DAY + 50, vec![create_window(Some(5))]),
    ];
    let genesis = create_history(4, Some(7), changes).genesis;
    let dates = [DAY, DAY + 3].map(|day| genesis.select_follow_up_date(Day(day)));
    assert_eq!(dates, [Day(DAY + 2), Day(DAY + 3)]);
}

#[test]
fn follow_up_keeps_its_date_if_version_2_has_ended_version_1() {
    let changes = vec![
        (DAY, vec![create_activation(2)]),
        (DAY + 1, vec![create_activation(3)]),
    ];
    let genesis = create_history(4, None, changes).genesis;
    assert_eq!(genesis.select_follow_up_date(Day(DAY)), Day(DAY));
}

#[test]
fn outdated_release_decodes_all_changes_and_names_the_version_that_it_lacks() {
    let network = create_history(5, None, vec![(DAY, vec![create_activation(7)])]);
    let mut changes = network.genesis.list_changes(0);
    // An unknown tag, the tag of `Unknown` itself, a known tag with further fields, and no bytes.
    let payloads = [vec![9, 1, 2], vec![4], vec![2, 0, 0], vec![]];
    let actions = payloads.map(|bytes| VersionedAction::Unknown { bytes }.into());
    changes.push(network.certify_change(actions.into(), Height(20), 0));
    let decoded: Vec<Arc<CertifiedChange>> = decode(&encode(&changes)).unwrap();
    assert_eq!(decoded, changes);

    let mut genesis = network.genesis.find_epoch(Height(0)).clone();
    let error = genesis.apply_changes(&decoded).unwrap_err().to_string();
    assert!(error.starts_with("epoch 1 requires protocol 7"), "{error}");
    assert_eq!(genesis.get_epoch(), 1);
    let error = Genesis::parse_toml(&genesis.format_toml())
        .unwrap_err()
        .to_string();
    assert!(error.contains("epoch 1 requires protocol 7"), "{error}");
}

#[test]
fn activation_without_a_quorum_stops_no_verifier() {
    let mut network = create_history(5, None, Vec::new());
    let mut change = network.certify_change(vec![create_activation(7)], Height(10), 0);
    Arc::make_mut(&mut Arc::make_mut(&mut change).certificate)
        .signatures
        .pop();
    network.genesis.apply_changes(&[change]).unwrap_err();
    network.genesis.check_protocol().unwrap();
}

#[test]
fn default_ready_count_leaves_most_of_the_fault_tolerance() {
    assert_eq!(
        [1, 4, 8, 9, 64].map(compute_default_ready_count),
        [1, 4, 8, 8, 57]
    );
}
