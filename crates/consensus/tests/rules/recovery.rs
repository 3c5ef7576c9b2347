//! For whom a validator waits after an interruption (S4) and at start-up (C7).

use std::time::Duration;

use vatrena_consensus::{
    Action, BlameReason, DiskCheck, Event, Input, Message, Phase, StateSource, WalRecord,
};
use vatrena_types::{BatchId, BlockHeader, Digest};

use crate::{subject::Subject, voting::propose_first_block};

/// Returns after how many whole seconds `event` is reported, or `None` if not within 70.
fn measure_wait_s(subject: &mut Subject, is_expected: fn(&Event) -> bool) -> Option<u64> {
    (0..70).find(|_| {
        subject.advance_time(1_000);
        (subject.actions.drain(..))
            .any(|action| matches!(action, Action::Report(event) if is_expected(&event)))
    })
}

pub fn measure_recovery_s(subject: &mut Subject) -> Option<u64> {
    measure_wait_s(subject, |event| *event == Event::RecoveryFinished)
}

fn measure_startup_s(subject: &mut Subject) -> Option<u64> {
    measure_wait_s(subject, |event| {
        matches!(event, Event::StartupFinished { .. })
    })
}

fn receive_answers(subject: &mut Subject, peer_count: usize, source: StateSource) {
    subject.receive_from_peers(peer_count, &Message::StateEnd { nonce: 1, source });
}

/// Closes the connections of the last three peers.
pub fn disconnect_peers(subject: &mut Subject, is_by_peer: bool) {
    for &peer in &subject.list_peers()[3..] {
        subject.apply_input(Input::Disconnected(peer));
        if is_by_peer {
            subject.apply_input(Input::ClosedByPeer(peer));
        }
    }
}

#[test]
fn f_answers_do_not_end_a_recovery_while_the_other_peers_may_be_stalled() {
    let (mut subject, _) = propose_first_block();
    subject.skip_time(4_500);
    disconnect_peers(&mut subject, true);
    receive_answers(&mut subject, 3, StateSource::Current);
    assert_eq!(measure_recovery_s(&mut subject), Some(66));
}

#[test]
fn a_recovery_waits_for_peers_that_fell_silent_before_it_but_not_for_crashed_ones() {
    for (is_by_peer, downtime_ms, expected_s) in [(true, 0, 0), (false, 0, 66), (false, 67_000, 0)]
    {
        let (mut subject, _) = propose_first_block();
        disconnect_peers(&mut subject, is_by_peer);
        subject.advance_time(downtime_ms);
        subject.apply_input(Input::InputInterrupted);
        receive_answers(&mut subject, 3, StateSource::Current);
        assert_eq!(measure_recovery_s(&mut subject), Some(expected_s));
    }
}

/// Returns a validator whose last three peers were disconnected for `downtime_ms` before an interruption.
pub fn interrupt_after_downtime(downtime_ms: u64) -> Subject {
    let (mut subject, _) = propose_first_block();
    disconnect_peers(&mut subject, false);
    subject.advance_time(downtime_ms);
    subject.apply_input(Input::InputInterrupted);
    subject
}

#[test]
fn f_current_answers_end_a_recovery_early_if_the_other_peers_had_the_time_to_reconnect() {
    for (downtime_ms, source, expected_s) in [
        (6_500, StateSource::Current, 5),
        (6_499, StateSource::Current, 66),
        (6_500, StateSource::Stored, 66),
    ] {
        let mut subject = interrupt_after_downtime(downtime_ms);
        receive_answers(&mut subject, 3, source);
        assert_eq!(measure_recovery_s(&mut subject), Some(expected_s));
        assert_eq!(subject.machine.get_status().phase, Phase::Abstaining);
    }
}

/// Of the last three peers, one has closed its connection before the interruption, and the others are disconnected
/// after it. The first may be correct, so all three responders may be faulty.
#[test]
fn an_absent_peer_makes_up_for_no_current_answer() {
    let (mut subject, _) = propose_first_block();
    let peer = subject.list_peers()[5];
    subject.apply_input(Input::Disconnected(peer));
    subject.apply_input(Input::ClosedByPeer(peer));
    subject.apply_input(Input::InputInterrupted);
    for &peer in &subject.list_peers()[3..5] {
        subject.apply_input(Input::Disconnected(peer));
    }
    receive_answers(&mut subject, 3, StateSource::Current);
    assert_eq!(measure_recovery_s(&mut subject), Some(66));
    assert_eq!(subject.machine.get_status().phase, Phase::Abstaining);
}

/// The peer may have got this validator's answer, and then signed.
#[test]
fn a_stalled_peer_that_reconnects_during_a_recovery_is_awaited() {
    let mut subject = interrupt_after_downtime(10_000);
    let peer = subject.list_peers()[5];
    subject.apply_input(Input::Connected(peer));
    subject.apply_input(Input::Disconnected(peer));
    receive_answers(&mut subject, 3, StateSource::Current);
    assert_eq!(measure_recovery_s(&mut subject), Some(66));
}

/// The peer may have stalled before the end of the handshake, and may know this validator to be stalled.
#[test]
fn a_connection_without_a_message_does_not_show_that_its_peer_is_stalled() {
    let (mut subject, _) = propose_first_block();
    disconnect_peers(&mut subject, false);
    let peer = subject.list_peers()[5];
    subject.apply_input(Input::Connected(peer));
    subject.apply_input(Input::Disconnected(peer));
    for _ in 0..1_000 {
        subject.skip_time(10);
        subject.apply_input(Input::Tick);
    }
    subject.apply_input(Input::InputInterrupted);
    receive_answers(&mut subject, 3, StateSource::Current);
    assert_eq!(measure_recovery_s(&mut subject), Some(66));
}

/// The own stall may have closed the connection, and the peer may have signed after that.
#[test]
fn a_connection_that_closes_during_a_recovery_does_not_show_that_its_peer_is_stalled() {
    let (mut subject, _) = propose_first_block();
    subject.apply_input(Input::InputInterrupted);
    disconnect_peers(&mut subject, false);
    subject.advance_time(10_000);
    subject.apply_input(Input::InputInterrupted);
    let (nonce, source) = (2, StateSource::Current);
    subject.receive_from_peers(3, &Message::StateEnd { nonce, source });
    assert_eq!(measure_recovery_s(&mut subject), Some(66));
}

/// A peer that has closed its connection and was then suspended sends no reset.
#[test]
fn a_recovery_outlasts_the_idle_timeout_of_a_silent_connection_whatever_the_startup_timeout() {
    let mut subject = Subject::new();
    subject.config.parameters.startup_timeout_ms = 1_000;
    subject.restart_machine();
    subject.finish_startup(1);
    let idle_timeout_ms = 2 * subject.config.long_stall.as_millis() as u64;
    subject.suspended_ms += 10_000;
    subject.apply_input(Input::Tick);
    let (nonce, source) = (2, StateSource::Current);
    subject.receive_from_peers(3, &Message::StateEnd { nonce, source });
    subject.advance_time(idle_timeout_ms + 100);
    disconnect_peers(&mut subject, false);
    assert_eq!(measure_recovery_s(&mut subject), Some(60));
}

/// A peer's lock may wait behind a closed window while its host is suspended.
#[test]
fn a_recovery_from_a_short_stall_outlasts_the_idle_timeout_of_a_silent_connection() {
    let (mut subject, _) = propose_first_block();
    subject.apply_input(Input::InputInterrupted);
    receive_answers(&mut subject, 3, StateSource::Current);
    for _ in 0..2 * subject.config.long_stall.as_millis() {
        subject.skip_time(1);
        subject.apply_input(Input::Tick);
    }
    disconnect_peers(&mut subject, false);
    assert_eq!(measure_recovery_s(&mut subject), Some(64));
}

#[test]
fn more_than_f_current_answers_end_a_recovery_early_with_an_abstention() {
    for (source, expected_s) in [(StateSource::Current, 5), (StateSource::Stored, 66)] {
        let (mut subject, _) = propose_first_block();
        subject.apply_input(Input::InputInterrupted);
        subject.apply_input(Input::Disconnected(subject.list_peers()[5]));
        receive_answers(&mut subject, 5, source);
        assert_eq!(measure_recovery_s(&mut subject), Some(expected_s));
        assert_eq!(subject.machine.get_status().phase, Phase::Abstaining);
    }
}

#[test]
fn a_leader_that_must_abstain_resigns_if_a_quorum_needs_its_votes() {
    let mut subject = Subject::start_in_view_one();
    subject.apply_input(Input::InputInterrupted);
    subject.apply_input(Input::Disconnected(subject.list_peers()[5]));
    receive_answers(&mut subject, 5, StateSource::Current);
    // The recovery ends in a view that is too new for any timeout.
    subject.advance_time(5_600);
    // An announcement for another lane mutes its sender, so only three peers stay live.
    let batch = BatchId {
        lane: subject.index,
        height: 1,
        digest: Digest::ZERO,
    };
    for &peer in &subject.list_peers()[3..] {
        subject.apply_input(Input::Message {
            peer,
            message: Message::Announce(batch),
        });
    }
    subject.enter_view(subject.network.committee.find_led_view(8, subject.index));
    subject.actions.clear();
    subject.advance_time(400);
    assert_eq!(subject.machine.get_status().phase, Phase::Abstaining);
    assert!(subject.actions.iter().any(|action| matches!(
        action,
        Action::Report(Event::Blamed {
            reason: BlameReason::Abstention,
            ..
        })
    )));
}

#[test]
fn a_suspension_that_only_the_wall_clock_shows_starts_a_recovery() {
    let (mut subject, block) = propose_first_block();
    subject.wall_step_ms += 3_000;
    subject.receive_lock(&block);
    assert!(subject.has_sent(|message| *message == Message::StateRequest { nonce: 1 }));
    assert!(!subject.has_commit_voted(&block));
}

#[test]
fn silent_and_disconnected_peers_prolong_the_recovery_from_a_suspension_but_not_from_a_clock_step()
{
    for (is_suspension, is_disconnected, expected_s) in [
        (true, false, 5),
        (true, true, 66),
        (false, false, 0),
        (false, true, 0),
    ] {
        let (mut subject, _) = propose_first_block();
        match is_suspension {
            true => subject.suspended_ms += 3_000,
            false => subject.wall_step_ms += 3_000,
        }
        subject.apply_input(Input::Tick);
        if is_disconnected {
            disconnect_peers(&mut subject, true);
        }
        receive_answers(&mut subject, 3, StateSource::Current);
        assert_eq!(measure_recovery_s(&mut subject), Some(expected_s));
    }
}

#[test]
fn a_validator_without_its_log_needs_more_than_f_peers_that_have_theirs() {
    for (stored_count, expected_s) in [(3, None), (4, Some(0))] {
        let mut subject = Subject::new();
        subject.records.clear();
        // What the first instance logs must not hide the loss from the second.
        subject.restart_machine();
        subject.connect_peers();
        subject.enter_view(1);
        subject.restart_machine();
        subject.connect_peers();
        receive_answers(&mut subject, 6, StateSource::Lost);
        receive_answers(&mut subject, stored_count, StateSource::Stored);
        assert_eq!(measure_startup_s(&mut subject), expected_s);
        assert_eq!(
            subject.records.contains(&WalRecord::Joined),
            expected_s.is_some()
        );
    }
}

#[test]
fn a_disk_that_its_store_has_not_vouched_for_needs_peers_whose_disks_are_checked() {
    use DiskCheck::{Failed, Outdated, Passed, Pending};
    // Of the six peers, the first ones answer from a checked disk, and the next ones from another.
    for (check, stored_count, lost_count, is_started) in [
        (Passed, 0, 6, true),
        (Pending, 3, 0, false),
        (Pending, 4, 2, true),
        (Failed, 0, 6, false),
        (Failed, 2, 4, false),
        (Failed, 3, 1, true),
        (Failed, 3, 0, true),
        (Outdated, 3, 0, false),
        (Outdated, 4, 2, true),
    ] {
        let mut subject = Subject::new();
        subject.restart_machine();
        subject.apply_input(Input::DiskChecked(Pending));
        subject.connect_peers();
        subject.apply_input(Input::DiskChecked(check));
        assert_eq!(
            WalRecord::shows_lost_data(&subject.records),
            check == Outdated
        );
        receive_answers(&mut subject, stored_count + lost_count, StateSource::Lost);
        receive_answers(&mut subject, stored_count, StateSource::Stored);
        assert_eq!(
            measure_startup_s(&mut subject).is_some(),
            is_started,
            "{check:?} with {stored_count} and {lost_count} answers"
        );
    }
}

/// Commits `block`, and returns whether that restores the validator's finality.
fn commit_block(subject: &mut Subject, block: &BlockHeader) -> bool {
    subject.actions.clear();
    subject.receive_commit_certificate(block);
    subject.receive_from_peers(1, &Message::Header(block.clone()));
    let finalized_index = (subject.actions.iter())
        .position(|action| matches!(action, Action::Finalized(own) if own.header == *block))
        .expect("the block is finalized");
    subject.actions[finalized_index..].contains(&Action::FinalityRestored)
}

#[test]
fn old_commit_certificates_do_not_restore_finality_after_a_restart() {
    for (is_lock_logged, is_lock_abandoned) in [(true, false), (false, false), (true, true)] {
        let (mut subject, first) = propose_first_block();
        let second = subject.build_block(Some(&first), 1, 1);
        let locked = subject.build_block(Some(&second), 1, 2);
        if is_lock_logged {
            subject.receive_lock(&locked);
        }
        subject.restart_machine();
        subject.connect_peers();
        assert!(!commit_block(&mut subject, &first));
        if !is_lock_logged {
            subject.receive_lock(&locked);
        }
        subject.finish_startup(1);
        assert_ne!(subject.machine.get_status().phase, Phase::Starting);
        assert!(!commit_block(&mut subject, &second));
        let third = match is_lock_abandoned {
            true => subject.build_block(Some(&second), 2, 0),
            false => locked,
        };
        assert!(commit_block(&mut subject, &third));
    }
}

/// Returns a validator with a lock that has restarted with its wall clock an hour ahead.
fn restart_ahead(edit_log: impl FnOnce(&mut Subject)) -> Subject {
    let (mut subject, block) = propose_first_block();
    subject.receive_lock(&block);
    subject.wall_step_ms = Duration::from_secs(3_600).as_millis() as u64;
    edit_log(&mut subject);
    subject.restart_machine();
    subject.actions.clear();
    subject.connect_peers();
    receive_answers(&mut subject, 6, StateSource::Stored);
    subject
}

#[test]
fn a_clock_far_past_the_last_block_prolongs_start_up_unless_it_is_confirmed() {
    assert_eq!(measure_startup_s(&mut restart_ahead(|_| {})), Some(30));
    let mut confirmed = restart_ahead(|subject| {
        let time_ms = subject.get_time().wall_ms;
        subject.records.push(WalRecord::ClockConfirmed { time_ms });
    });
    assert_eq!(measure_startup_s(&mut confirmed), Some(0));
    let mut upgraded = restart_ahead(|subject| {
        subject
            .records
            .retain(|record| *record != WalRecord::Joined)
    });
    assert_eq!(measure_startup_s(&mut upgraded), Some(0));
}

/// Returns the duration of a second start-up, after the first has rewritten the log without a new block.
/// The confirmed time is `confirmation_offset_ms` after the wall time of both.
fn measure_startup_after_checkpoint_s(confirmation_offset_ms: u64) -> Option<u64> {
    let mut subject = restart_ahead(|subject| {
        let time_ms = subject.get_time().wall_ms + confirmation_offset_ms;
        subject.records.push(WalRecord::ClockConfirmed { time_ms });
        // A checkpoint omits this record.
        subject.records.push(WalRecord::Epoch(0));
        subject.config.checkpoint_record_count = 1;
    });
    assert!(!subject.records.contains(&WalRecord::Epoch(0)));
    subject.restart_machine();
    subject.actions.clear();
    subject.connect_peers();
    receive_answers(&mut subject, 6, StateSource::Stored);
    measure_startup_s(&mut subject)
}

#[test]
fn checkpoint_keeps_a_clock_confirmation() {
    assert_eq!(measure_startup_after_checkpoint_s(0), Some(0));
    assert_eq!(measure_startup_after_checkpoint_s(5_000), Some(0));
}

#[test]
fn checkpoint_drops_the_confirmation_of_a_clock_that_was_far_ahead() {
    assert_eq!(measure_startup_after_checkpoint_s(86_400_000), Some(30));
}

#[test]
fn correcting_a_clock_that_was_ahead_ends_start_up_and_leaves_no_trust_in_the_future() {
    let mut subject = restart_ahead(|_| {});
    subject.advance_time(10_000);
    let step_ms = std::mem::take(&mut subject.wall_step_ms);
    assert_eq!(measure_startup_s(&mut subject), Some(0));
    subject.activate_view(2);
    let lock = (subject.records.iter()).find_map(|record| match record {
        WalRecord::Header(header) => Some(header.clone()),
        _ => None,
    });
    subject.wall_step_ms = step_ms;
    let block = subject.build_block(lock.as_ref(), 2, 0);
    subject.receive_proposal(&block);
    assert!(!subject.has_echoed(&block));
}

#[test]
fn repeated_interruptions_request_no_states_until_they_end() {
    let (mut subject, _) = propose_first_block();
    for _ in 0..100 {
        subject.apply_input(Input::InputInterrupted);
        subject.advance_time(10);
    }
    subject.advance_time(100);
    let requested_nonces: Vec<u64> = (1..=100)
        .filter(|&nonce| subject.has_sent(|message| *message == Message::StateRequest { nonce }))
        .collect();
    assert_eq!(requested_nonces, [1, 100]);

    let source = StateSource::Current;
    subject.receive_from_peers(6, &Message::StateEnd { nonce: 100, source });
    assert_eq!(measure_recovery_s(&mut subject), Some(0));
}
