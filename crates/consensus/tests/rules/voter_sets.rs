//! Rules L1 to L4. With n = 7, sets of 4, 5 and 6 members have the thresholds 4, 5 and 5.

use std::sync::Arc;

use vatrena_consensus::{
    Action, Event, Input, Message, SignedFastVote, Violation, VoteCertificate, VoterSetVote,
    WalRecord,
};
use vatrena_types::{
    BlockHeader, Certificate, CertificateError, Digest, Height, ValidatorIndex, ValidatorSet,
    VoteSetting, testing::TestNetwork,
};

use crate::subject::{Subject, VALIDATOR_COUNT, build_rival, edit_block};

/// Returns the subject and its first `peer_count` peers.
fn list_members(subject: &Subject, peer_count: usize) -> ValidatorSet {
    let peers = subject.list_peers().into_iter().take(peer_count);
    peers.chain([subject.index]).collect()
}

/// Proposes a block of view 1 that names `child_setting`.
fn propose_block(
    subject: &mut Subject,
    parent: Option<&BlockHeader>,
    child_setting: VoteSetting,
) -> BlockHeader {
    let round = parent.map_or(0, |parent| parent.round + 1);
    let block = edit_block(&subject.build_block(parent, 1, round), |fields| {
        fields.child_setting = child_setting
    });
    subject.receive_proposal(&block);
    block
}

/// Confirms a round 0 that names `members`, and proposes a round 1 that names `child_setting`.
fn propose_with_members(
    subject: &mut Subject,
    members: ValidatorSet,
    child_setting: VoteSetting,
) -> BlockHeader {
    let parent = propose_block(subject, None, VoteSetting::VoterSet(members));
    subject.receive_lock(&parent);
    propose_block(subject, Some(&parent), child_setting)
}

fn receive_fast_vote(
    subject: &mut Subject,
    peer: ValidatorIndex,
    block: &BlockHeader,
    voter_set: Option<ValidatorSet>,
) {
    let vote =
        SignedFastVote::sign_block(&subject.network.signers[peer], block.get_ref(), voter_set);
    let message = Message::Echo {
        proposal: subject.sign_proposal(block),
        finalized_height: Height(0),
        fast_vote: Some(vote),
    };
    subject.apply_input(Input::Message { peer, message });
}

fn sign_certificate(
    subject: &Subject,
    block: &BlockHeader,
    members: ValidatorSet,
    signers: ValidatorSet,
) -> Certificate<VoterSetVote> {
    let statement = VoterSetVote {
        block: block.get_ref(),
        members,
    };
    let signatures =
        (signers.iter()).map(|signer| (signer, subject.sign_statement(signer, &statement)));
    Certificate {
        statement,
        signatures: signatures.collect(),
    }
}

fn has_muted(subject: &Subject, peer: ValidatorIndex, violation: Violation) -> bool {
    (subject.actions).contains(&Action::Report(Event::PeerMuted { peer, violation }))
}

#[test]
fn certificate_forms_with_exactly_the_threshold_of_its_set() {
    for (member_count, threshold) in [(4, 4), (5, 5), (6, 5)] {
        let mut subject = Subject::start_in_view_one();
        let members = list_members(&subject, member_count - 1);
        let block = propose_with_members(&mut subject, members, VoteSetting::Wide);
        assert!(subject.has_fast_voted(&block));
        for peer in subject.list_peers().into_iter().take(threshold - 1) {
            assert!(!subject.has_commit_voted(&block));
            receive_fast_vote(&mut subject, peer, &block, Some(members));
        }
        assert!(subject.has_commit_voted(&block), "{member_count} members");
    }
}

#[test]
fn non_member_echoes_at_once_and_votes_after_two_deltas() {
    let mut subject = Subject::start_in_view_one();
    let members = subject.list_peers().into_iter().take(4).collect();
    let block = propose_with_members(&mut subject, members, VoteSetting::Wide);
    assert!(subject.has_echoed(&block));
    assert_eq!(
        subject.measure_delay(|subject| subject.has_voted(&block)),
        Some(102)
    );
    assert!(!subject.has_fast_voted(&block));
}

#[test]
fn fast_votes_that_overtake_the_proposal_form_a_certificate() {
    let mut subject = Subject::start_in_view_one();
    let members: ValidatorSet = subject.list_peers().into_iter().take(4).collect();
    let block = subject.build_block(Some(&subject.build_block(None, 1, 0)), 1, 1);
    for peer in members.iter() {
        receive_fast_vote(&mut subject, peer, &block, Some(members));
    }
    assert_eq!(subject.machine.get_status().lock, Some(block.get_ref()));
}

#[test]
fn vote_of_a_non_member_or_under_another_set_does_not_count() {
    let peers = Subject::new().list_peers();
    let members = list_members(&Subject::new(), 3);
    for (peer, voter_set, is_violation) in [
        (peers[3], Some(members), true),
        (peers[2], Some(list_members(&Subject::new(), 4)), false),
        (peers[2], None, false),
        (peers[2], Some(peers[..3].iter().copied().collect()), true),
    ] {
        let mut subject = Subject::start_in_view_one();
        let block = propose_with_members(&mut subject, members, VoteSetting::Wide);
        for &member in &peers[..2] {
            receive_fast_vote(&mut subject, member, &block, Some(members));
        }
        receive_fast_vote(&mut subject, peer, &block, voter_set);
        assert_ne!(
            subject.machine.get_status().lock,
            Some(block.get_ref()),
            "{voter_set:?}"
        );
        assert_eq!(
            has_muted(&subject, peer, Violation::Vote),
            is_violation,
            "{voter_set:?}"
        );
    }
}

#[test]
fn certificate_is_valid_only_with_the_threshold_of_the_set_that_its_signers_named() {
    use CertificateError::{InvalidSignature, InvalidVoterSet, SignatureCount};
    let subject = Subject::new();
    let block = subject.build_block(None, 1, 1);
    let get_range = |start, end| (start..end).map(ValidatorIndex).collect::<ValidatorSet>();
    let sign = |members, signers| sign_certificate(&subject, &block, members, signers);
    let mut renamed = sign(get_range(0, 6), get_range(0, 4));
    renamed.statement.members = get_range(0, 4);
    for (certificate, expected) in [
        (sign(get_range(0, 4), get_range(0, 4)), Ok(())),
        (sign(get_range(0, 6), get_range(1, 6)), Ok(())),
        (
            sign(get_range(0, 6), get_range(0, 4)),
            Err(SignatureCount {
                actual: 4,
                expected: 5,
            }),
        ),
        (sign(get_range(0, 4), get_range(1, 5)), Err(InvalidVoterSet)),
        (renamed, Err(InvalidSignature)),
        (sign(get_range(0, 3), get_range(0, 3)), Err(InvalidVoterSet)),
        (sign(get_range(0, 7), get_range(0, 6)), Err(InvalidVoterSet)),
        (sign(get_range(2, 8), get_range(2, 7)), Err(InvalidVoterSet)),
    ] {
        let members = certificate.statement.members;
        let result = VoteCertificate::VoterSet(Arc::new(certificate))
            .verify_votes(&subject.network.committee);
        assert_eq!(result, expected, "{members:?}");
    }
}

#[test]
fn header_with_an_invalid_set_is_neither_accepted_nor_served() {
    for (members, genesis_version, is_valid) in [
        (0..4, 7, true),
        (0..3, 7, false),
        (0..7, 7, false),
        (4..8, 7, false),
        (0..4, 6, false),
    ] {
        let mut genesis = TestNetwork::new(VALIDATOR_COUNT).genesis;
        genesis.version = genesis_version;
        let network = TestNetwork::from_genesis(genesis);
        let index = network.committee.get_leader(6);
        let mut subject = Subject::with_network(network, index);
        subject.advance_time(2_000);
        subject.finish_startup(0);
        subject.activate_view(1);
        let setting = VoteSetting::VoterSet(members.map(ValidatorIndex).collect());
        let block = propose_block(&mut subject, None, setting);
        subject.receive_from_peers(1, &Message::HeaderRequest(block.get_hash()));
        let is_served = subject.has_sent(|message| matches!(message, Message::Header(_)));
        assert_eq!(
            [subject.has_echoed(&block), is_served],
            [is_valid; 2],
            "{setting:?}, genesis {genesis_version}"
        );
    }
}

#[test]
fn fast_vote_needs_a_confirmed_parent_exactly_if_the_set_changes() {
    let [members, other_members] = [3, 4].map(|count| list_members(&Subject::new(), count));
    for (setting, is_change) in [
        (VoteSetting::VoterSet(members), false),
        (VoteSetting::VoterSet(other_members), true),
        (VoteSetting::Wide, true),
    ] {
        let mut subject = Subject::start_in_view_one();
        let parent = propose_with_members(&mut subject, members, setting);
        let child = propose_block(&mut subject, Some(&parent), setting);
        assert!(subject.has_fast_voted(&parent) && subject.has_echoed(&child));
        assert_eq!(subject.has_fast_voted(&child), !is_change, "{setting:?}");
        subject.passes_barriers = false;
        subject.receive_lock(&parent);
        assert_eq!(subject.has_fast_voted(&child), !is_change, "{setting:?}");
        subject.passes_barriers = true;
        subject.complete_operations();
        assert!(subject.has_fast_voted(&child));
    }
}

#[test]
fn round_zero_is_narrow_although_its_parent_names_a_set() {
    let mut subject = Subject::start_in_view_one();
    let setting = VoteSetting::VoterSet(list_members(&subject, 3));
    let parent = propose_block(&mut subject, None, setting);
    subject.receive_lock(&parent);
    subject.activate_view(2);
    let block = subject.build_block(Some(&parent), 2, 0);
    subject.receive_proposal(&block);
    assert_eq!(
        subject.measure_delay(|subject| subject.has_voted(&block)),
        Some(51)
    );
    assert!(!subject.has_fast_voted(&block));
}

/// The only correct member has fast-voted for one block, and the f Byzantine members complete its certificate.
#[test]
fn certificate_of_a_set_is_not_confirmed_beside_a_rival_and_yields_to_votes_for_it() {
    let mut subject = Subject::start_in_view_one();
    let members = subject.list_peers().into_iter().take(4).collect();
    let block = propose_with_members(&mut subject, members, VoteSetting::Wide);
    let rival = build_rival(&block);
    let certificate = sign_certificate(&subject, &rival, members, members);
    subject.receive_from_leader(Message::Lock(VoteCertificate::VoterSet(certificate.into())));
    assert_eq!(subject.machine.get_status().lock, Some(rival.get_ref()));
    assert_eq!(
        subject
            .measure_delay(|subject| subject.has_voted(&block) || subject.has_commit_voted(&rival)),
        None
    );
    subject.receive_lock(&block);
    assert_eq!(subject.machine.get_status().lock, Some(block.get_ref()));
}

#[test]
fn lock_of_a_set_survives_a_restart_and_has_a_stable_encoding() {
    let mut subject = Subject::start_in_view_one();
    let members = list_members(&subject, 3);
    let block = propose_with_members(&mut subject, members, VoteSetting::VoterSet(members));
    for peer in subject.list_peers().into_iter().take(3) {
        receive_fast_vote(&mut subject, peer, &block, Some(members));
    }
    let mut encodings = Vec::new();
    let fast_vote =
        SignedFastVote::sign_block(&subject.network.signers[0], block.get_ref(), Some(members));
    for message in [
        Message::Header(block.clone()),
        Message::Echo {
            proposal: subject.sign_proposal(&block),
            finalized_height: Height(0),
            fast_vote: Some(fast_vote),
        },
    ] {
        let bytes = message.encode_bounded(VALIDATOR_COUNT).unwrap();
        assert_eq!(
            Message::decode_bounded(&bytes, VALIDATOR_COUNT),
            Ok(message)
        );
        encodings.push(bytes);
    }
    let record = subject
        .records
        .iter()
        .rfind(|record| record.get_lock().is_some())
        .unwrap();
    assert!(matches!(record, WalRecord::VoterSetLock(_)));
    assert_eq!(
        WalRecord::decode_record(&record.encode_record()).as_ref(),
        Ok(record)
    );
    encodings.push(record.encode_record());
    assert_eq!(
        format!("{:?}", Digest::hash_value("test", &encodings)),
        "30b80b00f727",
        "a changed encoding needs a new version"
    );

    subject.restart_machine();
    assert_eq!(subject.machine.get_status().lock, Some(block.get_ref()));
}
