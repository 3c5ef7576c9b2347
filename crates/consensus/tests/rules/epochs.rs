//! Rules E5, E8 and E9 of `docs/epochs.md`: when a validator may vote in an epoch that it enters.

use std::time::Duration;

use vatrena_consensus::{Continuity, Input, MAX_ENTRY_DELTAS, Message, Phase, StateSource};
use vatrena_types::{
    BlockHeader, Change, ChangeAction, Height, ParameterName, ValidatorIndex, VoteSetting,
    testing::{TestNetwork, derive_key, parse_account},
};

use crate::{
    recovery::{disconnect_peers, measure_recovery_s},
    subject::{Subject, VALIDATOR_COUNT, edit_block},
};

const DELTA_MS: u64 = 50;

/// A subject whose lock is the boundary block of `change`.
struct EndingEpoch {
    subject: Subject,
    change: Change,
    boundary: BlockHeader,
}

fn keep_connections() -> Continuity {
    Continuity::Connected {
        overflowed_peers: Default::default(),
    }
}

fn set_interval() -> ChangeAction {
    ChangeAction::SetParameter {
        name: ParameterName::BlockIntervalMs,
        value: 60,
    }
}

fn set_transport_key(member: ValidatorIndex) -> ChangeAction {
    ChangeAction::SetTransportKey {
        member: parse_account(&format!("member-{}", member.0)),
        key: derive_key("transport").get_public_key(),
    }
}

/// Returns a validator for which view 1 is active, and that leads neither it nor the next epoch.
fn start_subject() -> Subject {
    let network = TestNetwork::with_payment_ids(VALIDATOR_COUNT, None);
    let index = network.committee.get_leader(6);
    let mut subject = Subject::with_network(network, index);
    subject.finish_startup(0);
    subject.activate_view(1);
    subject
}

fn receive_answers(subject: &mut Subject, peer_count: usize, nonce: u64) {
    let source = StateSource::Current;
    subject.receive_from_peers(peer_count, &Message::StateEnd { nonce, source });
}

impl EndingEpoch {
    fn lock_boundary(mut subject: Subject, action: ChangeAction, has_header: bool) -> Self {
        let change = subject.network.create_change(vec![action]);
        let digest = change.compute_digest();
        let boundary = edit_block(&subject.build_block(None, 1, 0), |fields| {
            fields.child_setting = VoteSetting::EndOfEpoch {
                height: fields.height,
                change: digest,
            }
        });
        subject.apply_input(Input::ChangeApproved(digest));
        if has_header {
            subject.receive_proposal(&boundary);
        }
        subject.receive_lock(&boundary);
        Self {
            subject,
            change,
            boundary,
        }
    }

    fn new(action: ChangeAction) -> Self {
        Self::lock_boundary(start_subject(), action, true)
    }

    fn enter_epoch(self, continuity: Continuity) -> Subject {
        let mut subject = self.enter_without_connections(continuity);
        subject.connect_peers();
        subject
    }

    fn enter_without_connections(mut self, continuity: Continuity) -> Subject {
        self.subject.receive_commit_certificate(&self.boundary);
        let network = &mut self.subject.network;
        network.enter_epoch(network.certify_boundary(self.change, self.boundary));
        self.subject.enter_epoch(continuity);
        self.subject
    }
}

fn get_phase(subject: &Subject) -> Phase {
    subject.machine.get_status().phase
}

fn propose_first_block(subject: &mut Subject) -> BlockHeader {
    let view = subject.network.committee.get_first_view().unwrap();
    let block = subject.build_block(None, view, 0);
    subject.receive_proposal(&block);
    block
}

#[test]
fn timely_validator_votes_without_startup_or_view_change() {
    let ending = EndingEpoch::new(set_interval());
    let leader = ending.subject.machine.get_status().leader;
    let mut subject = ending.enter_epoch(keep_connections());
    assert_eq!(subject.machine.get_status().leader, leader);
    let block = propose_first_block(&mut subject);
    assert!(subject.has_fast_voted(&block));
    let delay_ms = subject.measure_delay(|subject| subject.has_voted(&block));
    assert!(delay_ms.is_some_and(|delay_ms| (2 * DELTA_MS..=2 * DELTA_MS + 2).contains(&delay_ms)));
}

#[test]
fn validator_without_the_earlier_log_withholds_its_commit_vote() {
    let ending = EndingEpoch::new(set_interval());
    let boundary_height = ending.boundary.height;
    let mut subject = ending.enter_epoch(keep_connections());
    let block = propose_first_block(&mut subject);
    subject.receive_lock(&block);
    subject.advance_time(DELTA_MS);
    assert!(!subject.has_commit_voted(&block));
    subject.apply_input(Input::HandoverFinished(boundary_height));
    assert!(subject.has_commit_voted(&block));
}

/// Byzantine validators can send their commit votes long after the others have entered the epoch.
#[test]
fn late_finalization_of_an_old_lock_does_not_skip_startup() {
    let mut ending = EndingEpoch::new(set_interval());
    let delay_ms = u64::from(MAX_ENTRY_DELTAS) * DELTA_MS + 1;
    ending.subject.advance_time(delay_ms);
    let mut subject = ending.enter_epoch(keep_connections());
    assert_eq!(get_phase(&subject), Phase::Starting);
    receive_answers(&mut subject, 6, 1);
    subject.advance_time(2 * DELTA_MS + 2);
    assert_eq!(get_phase(&subject), Phase::Voting);
}

#[test]
fn late_validator_abstains_if_a_joining_member_has_not_answered() {
    let mut subject = start_subject();
    let joining_member = subject.list_peers()[5];
    subject.apply_input(Input::Disconnected(joining_member));
    let mut ending = EndingEpoch::lock_boundary(subject, set_transport_key(joining_member), true);
    ending.subject.advance_time(20 * DELTA_MS);
    let mut subject = ending.enter_epoch(keep_connections());
    receive_answers(&mut subject, 5, 1);
    subject.advance_time(2 * DELTA_MS + 2);
    assert_eq!(get_phase(&subject), Phase::Abstaining);
}

/// A correct peer that has no link to it yet may still enter without a start-up.
#[test]
fn joining_member_waits_for_every_peer_or_the_timeout() {
    let index = start_subject().index;
    let mut subject =
        EndingEpoch::new(set_transport_key(index)).enter_epoch(Continuity::Reconnecting);
    receive_answers(&mut subject, 5, 1);
    subject.advance_time(subject.config.parameters.startup_timeout_ms - 1);
    assert_eq!(get_phase(&subject), Phase::Starting);
    subject.advance_time(2 * DELTA_MS + 4);
    assert_eq!(get_phase(&subject), Phase::Abstaining);
}

/// With a replaced transport key, a restored host may have heard only Byzantine peers in the old epoch.
#[test]
fn reconnecting_member_abstains_although_every_peer_has_answered() {
    let index = start_subject().index;
    let mut subject =
        EndingEpoch::new(set_transport_key(index)).enter_epoch(Continuity::Reconnecting);
    receive_answers(&mut subject, 6, 1);
    subject.advance_time(2 * DELTA_MS + 2);
    assert_eq!(get_phase(&subject), Phase::Abstaining);
}

#[test]
fn validator_that_restarted_at_the_boundary_runs_startup() {
    let mut ending = EndingEpoch::new(set_interval());
    ending.subject.restart_machine();
    ending.subject.finish_startup(1);
    assert_eq!(
        get_phase(&ending.enter_epoch(keep_connections())),
        Phase::Starting
    );
}

/// The missing peer may have voted in the new epoch, on a leader signature that was lost with its connection.
#[test]
fn validator_that_lost_messages_at_the_boundary_abstains() {
    let mut ending = EndingEpoch::new(set_interval());
    let subject = &mut ending.subject;
    subject.apply_input(Input::InputInterrupted);
    subject.apply_input(Input::Disconnected(subject.list_peers()[5]));
    receive_answers(subject, 5, 1);
    subject.advance_time(6_000);
    let mut subject = ending.enter_epoch(keep_connections());
    receive_answers(&mut subject, 6, 1);
    subject.advance_time(2 * DELTA_MS + 2);
    assert_eq!(get_phase(&subject), Phase::Abstaining);
}

/// Returns after how many whole seconds start-up ends if only the first three peers, which may be Byzantine, answer.
fn measure_startup_s(subject: Subject) -> Option<u64> {
    measure_startup_with_nonce_s(subject, 1)
}

fn measure_startup_with_nonce_s(mut subject: Subject, nonce: u64) -> Option<u64> {
    receive_answers(&mut subject, 3, nonce);
    (0..70).find(|_| {
        subject.advance_time(1_000);
        get_phase(&subject) != Phase::Starting
    })
}

/// The other peers may have committed a block of the new epoch, and then stalled.
#[test]
fn validator_that_enters_during_a_recovery_waits_for_stalled_peers() {
    let mut ending = EndingEpoch::new(set_interval());
    ending.subject.apply_input(Input::InputInterrupted);
    assert_eq!(
        measure_startup_s(ending.enter_epoch(keep_connections())),
        Some(66)
    );
}

/// A validator that has not restarted is correct, so no peer covers for the messages that it loses.
#[test]
fn interruption_of_a_late_entry_waits_for_stalled_peers() {
    let mut ending = EndingEpoch::new(set_interval());
    ending.subject.advance_time(20 * DELTA_MS);
    let mut subject = ending.enter_epoch(keep_connections());
    subject.apply_input(Input::InputInterrupted);
    assert_eq!(measure_startup_with_nonce_s(subject, 2), Some(66));
}

/// The peers close a silent connection by the Δ of their own epoch. The lock on the boundary may be lost with it, so a
/// stall also counts if that lock arrives later.
#[test]
fn stall_at_the_boundary_is_judged_by_the_delta_of_the_next_epoch() {
    const STALL_MS: u64 = 2_000;
    for (is_at_boundary, next_long_stall_ms, expected_s) in [
        (true, STALL_MS, 66),
        (true, STALL_MS + DELTA_MS, 5),
        (false, STALL_MS, 66),
    ] {
        let network = TestNetwork::with_payment_ids(VALIDATOR_COUNT, None);
        let index = network.committee.get_leader(6);
        let mut subject = Subject::with_network(network, index);
        subject.config.long_stall = Duration::from_millis(2 * STALL_MS);
        subject.restart_machine();
        subject.finish_startup(1);
        subject.activate_view(1);
        if !is_at_boundary {
            subject.skip_time(STALL_MS);
            subject.advance_time(4 * DELTA_MS);
        }
        let mut ending = EndingEpoch::lock_boundary(subject, set_interval(), true);
        ending
            .subject
            .skip_time(if is_at_boundary { STALL_MS } else { 0 });
        ending.subject.advance_time(20 * DELTA_MS);
        ending.subject.config.long_stall = Duration::from_millis(next_long_stall_ms);
        let subject = ending.enter_epoch(keep_connections());
        assert_eq!(
            measure_startup_s(subject),
            Some(expected_s),
            "{is_at_boundary}, {next_long_stall_ms}"
        );
    }
}

/// The peer may be correct and stalled, so a later recovery must not count it among the faults.
#[test]
fn peer_that_hung_up_in_a_stall_at_the_boundary_is_not_absent_in_the_next_epoch() {
    let mut subject = start_subject();
    subject.config.long_stall = Duration::from_secs(4);
    subject.restart_machine();
    subject.finish_startup(1);
    subject.activate_view(2);
    let peers = subject.list_peers();
    let mut ending = EndingEpoch::lock_boundary(subject, set_interval(), false);
    ending.subject.skip_time(2_000);
    ending.subject.apply_input(Input::Disconnected(peers[5]));
    ending.subject.apply_input(Input::ClosedByPeer(peers[5]));
    ending.subject.config.long_stall = Duration::from_secs(2);
    let mut subject = ending.enter_without_connections(keep_connections());
    for &peer in &peers[..5] {
        subject.apply_input(Input::Connected(peer));
    }
    receive_answers(&mut subject, 5, 1);
    subject.advance_time(8_000);
    assert_ne!(get_phase(&subject), Phase::Starting);

    subject.apply_input(Input::InputInterrupted);
    for &peer in &peers[3..5] {
        subject.apply_input(Input::Disconnected(peer));
    }
    receive_answers(&mut subject, 3, 2);
    subject.advance_time(8_000);
    assert!(subject.machine.get_status().is_recovering);
}

/// Returns the duration of a recovery with f current answers after `action`, before which the other peers fell silent.
fn measure_recovery_after_change_s(
    action: ChangeAction,
    long_stall_increase: Duration,
    has_recovered_before: bool,
) -> Option<u64> {
    let mut subject = start_subject();
    disconnect_peers(&mut subject, false);
    subject.advance_time(7_000);
    if has_recovered_before {
        subject.apply_input(Input::InputInterrupted);
        receive_answers(&mut subject, 3, 1);
        assert_eq!(measure_recovery_s(&mut subject), Some(5));
    }
    let mut ending = EndingEpoch::lock_boundary(subject, action, false);
    ending.subject.config.long_stall += long_stall_increase;
    let mut subject = ending.enter_without_connections(keep_connections());
    for &peer in &subject.list_peers()[..3] {
        subject.apply_input(Input::Connected(peer));
    }
    subject.apply_input(Input::InputInterrupted);
    receive_answers(&mut subject, 3, 2);
    (0..70).find(|_| {
        subject.advance_time(1_000);
        let status = subject.machine.get_status();
        !status.is_recovering && status.phase != Phase::Starting
    })
}

#[test]
fn peers_stay_known_to_be_stalled_after_a_change_that_keeps_the_rules_of_a_recovery() {
    for has_recovered_before in [false, true] {
        assert_eq!(
            measure_recovery_after_change_s(set_interval(), Duration::ZERO, has_recovered_before),
            Some(5),
            "has_recovered_before = {has_recovered_before}"
        );
    }
}

/// A stalled peer may have ended its recovery by the shorter times of the earlier epoch.
#[test]
#[should_panic(expected = "the recovery took the longest wait")]
fn peers_stay_known_to_be_stalled_after_a_change_of_delta() {
    let duration_s =
        measure_recovery_after_change_s(set_interval(), Duration::from_millis(50), false);
    assert_eq!(duration_s, Some(5), "the recovery took the longest wait");
}

/// A skipped epoch may have had any Δ.
#[test]
fn stall_is_an_interruption_if_an_epoch_is_skipped_unless_a_later_block_precedes_the_boundary() {
    for (block_delay_ms, expected_s) in [(100, 66), (2_500, 5)] {
        let mut subject = start_subject();
        subject.config.long_stall = Duration::from_secs(4);
        subject.restart_machine();
        subject.finish_startup(1);
        subject.activate_view(2);
        subject.skip_time(2_000);
        subject.advance_time(block_delay_ms);
        let block = edit_block(&subject.build_block(None, 2, 0), |fields| {
            fields.timestamp_ms = subject.get_time().wall_ms
        });
        subject.receive_commit_certificate(&block);
        subject.receive_from_peers(1, &Message::Header(block));
        subject.apply_input(Input::Tick);
        for height in [10, 20] {
            let timestamp_ms = subject.get_time().wall_ms + height;
            (subject.network).apply_change(vec![set_interval()], Height(height), timestamp_ms);
        }
        subject.enter_epoch(keep_connections());
        subject.connect_peers();
        assert_eq!(
            measure_startup_s(subject),
            Some(expected_s),
            "{block_delay_ms}"
        );
    }
}

fn enter_late_after_overflow() -> Subject {
    let mut ending = EndingEpoch::new(set_interval());
    ending.subject.advance_time(20 * DELTA_MS);
    let overflowed_peers = [ending.subject.list_peers()[5]].into_iter().collect();
    ending.enter_epoch(Continuity::Connected { overflowed_peers })
}

/// A Byzantine peer can cause an overflow at every change.
#[test]
fn overflow_of_a_silent_peer_does_not_prolong_startup() {
    assert_eq!(measure_startup_s(enter_late_after_overflow()), Some(5));
}

/// The silent peer may have voted for a rival in each round up to its highest echo, here beyond the 2W of C7.
#[test]
fn validator_signs_nothing_in_the_rounds_whose_echoes_an_overflow_has_dropped() {
    const ECHOED_ROUND: u64 = 100;
    for (round, is_confirmed) in [(ECHOED_ROUND - 1, false), (ECHOED_ROUND + 1, true)] {
        let mut subject = enter_late_after_overflow();
        let committee = subject.network.committee.clone();
        subject.apply_input(Input::HandoverFinished(committee.get_first_height() - 1));
        let first_block = subject.build_block(None, committee.get_first_view().unwrap(), 0);
        let [echoed, block] = [ECHOED_ROUND, round]
            .map(|round| edit_block(&first_block, |fields| fields.round = round));
        let (peer, message) = (
            subject.list_peers()[5],
            Message::FarProposal(subject.sign_proposal(&echoed)),
        );
        subject.apply_input(Input::Message { peer, message });
        receive_answers(&mut subject, 5, 1);
        subject.advance_time(2 * DELTA_MS + 2);
        subject.receive_from_leader(Message::Lock(subject.fast_certify_block(&block)));
        subject.receive_proposal(&block);
        assert_eq!(
            subject.has_commit_voted(&block),
            is_confirmed,
            "round {round}"
        );
    }
}

/// The next epoch had not begun when that peer's messages were lost.
#[test]
fn peer_that_an_earlier_recovery_has_missed_does_not_prolong_startup() {
    let mut subject = start_subject();
    let missing_peer = subject.list_peers()[5];
    subject.apply_input(Input::InputInterrupted);
    subject.apply_input(Input::Disconnected(missing_peer));
    receive_answers(&mut subject, 5, 1);
    subject.advance_time(6_000);
    subject.connect_peers();
    for peer in subject.list_peers().split_off(3) {
        subject.apply_input(Input::Disconnected(peer));
        subject.apply_input(Input::ClosedByPeer(peer));
    }
    let mut ending = EndingEpoch::lock_boundary(subject, set_interval(), true);
    ending.subject.apply_input(Input::InputInterrupted);
    assert_eq!(
        measure_startup_s(ending.enter_epoch(keep_connections())),
        Some(5)
    );
}

/// A lock on the boundary may have waited in its sender's kernel for the whole recovery.
#[test]
fn barrier_during_a_recovery_does_not_make_an_entry_timely() {
    let mut subject = start_subject();
    subject.advance_time(20 * DELTA_MS);
    subject.apply_input(Input::InputInterrupted);
    receive_answers(&mut subject, 6, 1);
    let mut ending = EndingEpoch::lock_boundary(subject, set_interval(), true);
    ending.subject.advance_time(2 * DELTA_MS + 2);
    assert_eq!(
        get_phase(&ending.enter_epoch(keep_connections())),
        Phase::Starting
    );
}

/// The others may have committed the boundary and blocks of the next epoch, whether or not the header has arrived.
#[test]
fn lock_on_a_boundary_yields_no_read_index() {
    for has_header in [true, false] {
        let mut subject =
            EndingEpoch::lock_boundary(start_subject(), set_interval(), has_header).subject;
        subject.apply_input(Input::RequestReadIndex(7));
        subject.advance_time(4 * DELTA_MS);
        assert_eq!(subject.machine.take_read_index(), None, "{has_header}");
        assert_eq!(
            subject.machine.find_immediate_read_index(),
            None,
            "{has_header}"
        );
    }
}

#[test]
fn read_index_follows_the_header_of_an_ordinary_lock() {
    let mut subject = start_subject();
    let block = subject.build_block(None, 1, 0);
    subject.receive_lock(&block);
    subject.apply_input(Input::RequestReadIndex(7));
    subject.advance_time(2 * DELTA_MS);
    subject.receive_proposal(&block);
    assert_eq!(subject.machine.take_read_index(), Some((7, block.height)));
}

/// C7: a validator that has lost its directory may learn the epoch of its store's last block only from its peers.
#[test]
fn stored_certificate_is_published_only_in_its_epoch() {
    let mut ending = EndingEpoch::new(set_interval());
    let mut next_network = TestNetwork::with_payment_ids(VALIDATOR_COUNT, None);
    next_network
        .enter_epoch(next_network.certify_boundary(ending.change.clone(), ending.boundary.clone()));
    let sender = Subject::with_network(next_network, ending.subject.index);
    let statement = vatrena_types::CommitVote(sender.build_block(None, 1, 0).get_ref());
    let certificate = std::sync::Arc::new(sender.network.certify_statement(statement));
    let is_published = |subject: &Subject| {
        subject.has_sent(|message| *message == Message::CommitCertificate(certificate.clone()))
    };
    ending.subject.restart_machine();
    ending.subject.connect_peers();
    (ending.subject).apply_input(Input::StoredCertificate(certificate.clone()));
    assert!(!is_published(&ending.subject));
    assert!(is_published(&ending.enter_epoch(keep_connections())));
}
