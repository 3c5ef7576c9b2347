//! When a closed connection proves that its peer is faulty or recovering (S4).

use vatrena_consensus::{Action, Event, Input, Message, StateSource};
use vatrena_types::ValidatorIndex;

use crate::{
    recovery::{disconnect_peers, interrupt_after_downtime, measure_recovery_s},
    subject::Subject,
    voting::propose_first_block,
};

/// Each stall is below `long_stall`, which is 750 ms.
fn apply_stalls(subject: &mut Subject, stall_count: usize, stall_ms: u64) {
    for _ in 0..stall_count {
        subject.skip_time(stall_ms);
        subject.apply_input(Input::Tick);
    }
}

/// Answers the current recovery, which may be any of the first eight.
fn receive_answers(subject: &mut Subject, peer_count: usize, source: StateSource) {
    subject.actions.clear();
    for nonce in 1..=8 {
        subject.receive_from_peers(peer_count, &Message::StateEnd { nonce, source });
    }
}

/// Returns the duration of a recovery that only the first three peers answer.
fn measure_next_recovery_s(subject: &mut Subject) -> Option<u64> {
    subject.apply_input(Input::InputInterrupted);
    receive_answers(subject, 3, StateSource::Stored);
    measure_recovery_s(subject)
}

fn has_started_recovery(subject: &Subject) -> bool {
    (subject.actions).contains(&Action::Report(Event::RecoveryStarted))
}

#[test]
fn short_stalls_that_may_have_prevented_a_reconnection_restart_the_longest_wait() {
    for (stall_count, stall_ms, expected_s) in [(8, 700, 66), (1, 130, 66), (1, 40, 7)] {
        let mut subject = interrupt_after_downtime(0);
        receive_answers(&mut subject, 3, StateSource::Current);
        subject.advance_time(58_000);
        apply_stalls(&mut subject, stall_count, stall_ms);
        receive_answers(&mut subject, 3, StateSource::Current);
        assert_eq!(
            measure_recovery_s(&mut subject),
            Some(expected_s),
            "stall_count = {stall_count}, stall_ms = {stall_ms}"
        );
    }
}

/// Returns the duration of a recovery that begins 10 s after own stalls, before which three peers were silent.
fn measure_recovery_after_stalls_s(
    silence_ms: u64,
    stall_count: usize,
    stall_ms: u64,
) -> Option<u64> {
    let (mut subject, _) = propose_first_block();
    disconnect_peers(&mut subject, false);
    subject.advance_time(silence_ms);
    apply_stalls(&mut subject, stall_count, stall_ms);
    subject.advance_time(10_000);
    measure_next_recovery_s(&mut subject)
}

/// The peers may have run during the own stalls, and then have stalled again.
#[test]
fn short_stalls_that_may_have_prevented_a_reconnection_restart_the_silence_of_a_peer() {
    assert_eq!(measure_recovery_after_stalls_s(58_000, 8, 700), Some(66));
    assert_eq!(measure_recovery_after_stalls_s(67_000, 8, 700), Some(0));
}

/// The model gives a peer all of `startup_timeout_ms` to reconnect, so one stall of 130 ms can hide a correct one.
#[test]
fn stalls_of_under_half_the_reconnection_time_restart_the_silence_of_a_peer() {
    for (stall_count, stall_ms, expected_s) in [(3, 700, 66), (1, 130, 66), (3, 40, 0)] {
        assert_eq!(
            measure_recovery_after_stalls_s(58_000, stall_count, stall_ms),
            Some(expected_s),
            "stall_count = {stall_count}, stall_ms = {stall_ms}"
        );
    }
}

/// Each stall misses its tick by less than the 75 ms of `Settings::get_min_stall`. The clock remembers 16 stalls, so
/// those can cover only half of a low `startup_timeout_ms`.
#[test]
fn shorter_stalls_restart_the_silence_of_a_peer_if_they_cover_half_the_reconnection_time() {
    for (stall_count, is_awaited) in [(16, true), (4, false)] {
        let mut subject = Subject::new();
        subject.config.parameters.startup_timeout_ms = 1_000;
        subject.restart_machine();
        subject.finish_startup(1);
        subject.activate_view(1);
        disconnect_peers(&mut subject, false);
        subject.advance_time(58_000);
        apply_stalls(&mut subject, stall_count, 99);
        subject.advance_time(10_000);
        let duration_s = measure_next_recovery_s(&mut subject).unwrap();
        assert_eq!(duration_s >= 60, is_awaited, "stall_count = {stall_count}");
    }
}

/// A disconnected peer may meanwhile have ended its recovery with f + 1 current answers, and signed.
#[test]
fn stalls_that_add_up_to_a_long_one_interrupt_while_a_correct_peer_may_be_reconnecting() {
    for (is_closed_by_peer, interval_ms, is_interrupted) in [
        (Some(false), 6_000, true),
        (Some(false), 6_100, false),
        (Some(true), 1_000, false),
        (None, 1_000, false),
    ] {
        let (mut subject, _) = propose_first_block();
        if let Some(is_by_peer) = is_closed_by_peer {
            disconnect_peers(&mut subject, is_by_peer);
        }
        apply_stalls(&mut subject, 1, 400);
        subject.advance_time(interval_ms);
        assert!(!has_started_recovery(&subject));
        apply_stalls(&mut subject, 1, 400);
        assert_eq!(
            has_started_recovery(&subject),
            is_interrupted,
            "is_closed_by_peer = {is_closed_by_peer:?}, interval_ms = {interval_ms}"
        );
    }
}

#[test]
fn an_own_stall_extends_the_time_in_which_a_running_peer_may_reconnect() {
    let mut subject = interrupt_after_downtime(0);
    receive_answers(&mut subject, 3, StateSource::Current);
    let peer = subject.list_peers()[3];
    subject.apply_input(Input::Connected(peer));
    receive_answers(&mut subject, 4, StateSource::Current);
    apply_stalls(&mut subject, 1, 700);
    subject.advance_time(5_750);
    assert!(subject.machine.get_status().is_recovering);
    subject.advance_time(200);
    assert!(!subject.machine.get_status().is_recovering);
}

/// A correct peer closes the connection if its suspended host has dropped the input until the idle timeout.
#[test]
fn a_peer_that_closes_an_untimely_connection_is_awaited() {
    for (is_timely, expected_s) in [(true, 0), (false, 66)] {
        let (mut subject, _) = propose_first_block();
        for &peer in subject.list_peers()[3..].iter().filter(|_| !is_timely) {
            let round_trip = None;
            subject.apply_input(Input::LinkMeasured { peer, round_trip });
        }
        disconnect_peers(&mut subject, true);
        assert_eq!(measure_next_recovery_s(&mut subject), Some(expected_s));
    }
}

/// The probes may have become overdue during the stall.
#[test]
fn a_peer_that_closes_its_connection_during_an_own_short_stall_is_awaited() {
    for (delay_ms, expected_s) in [(0, 66), (50, 0)] {
        let (mut subject, _) = propose_first_block();
        apply_stalls(&mut subject, 1, 700);
        subject.advance_time(delay_ms);
        disconnect_peers(&mut subject, true);
        assert_eq!(measure_next_recovery_s(&mut subject), Some(expected_s));
    }
}

/// Closes the connections of the last three peers during an own stall, and reports each with `create_input`.
fn crash_peers_during_stall(stall_ms: u64, create_input: fn(ValidatorIndex) -> Input) -> Subject {
    let (mut subject, _) = propose_first_block();
    subject.skip_time(stall_ms);
    for &peer in &subject.list_peers()[3..] {
        subject.apply_input(Input::Disconnected(peer));
        subject.apply_input(create_input(peer));
    }
    subject
}

/// Stalls for a quarter of the time, and returns whether the validator is outside a recovery after one of those stalls.
fn votes_between_frequent_stalls(mut subject: Subject) -> bool {
    let mut is_voting = false;
    for stall_index in 0..40 {
        apply_stalls(&mut subject, 1, 130);
        subject.actions.clear();
        for nonce in 1..=10 {
            let source = StateSource::Current;
            subject.receive_from_peers(3, &Message::StateEnd { nonce, source });
        }
        subject.advance_time(390);
        is_voting |= stall_index >= 10 && !subject.machine.get_status().is_recovering;
    }
    is_voting
}

#[test]
fn frequent_stalls_do_not_halt_a_network_whose_peers_crashed_on_timely_links_during_one() {
    let subject = crash_peers_during_stall(130, Input::TimelyLinkClosedByPeer);
    assert!(votes_between_frequent_stalls(subject));
}

/// The probes are overdue after that stall, as they are if a correct peer closes an idle connection.
#[test]
#[should_panic(expected = "no recovery ended")]
fn frequent_stalls_do_not_halt_a_network_whose_peers_crashed_during_a_longer_one() {
    let subject = crash_peers_during_stall(700, Input::ClosedByPeer);
    assert!(votes_between_frequent_stalls(subject), "no recovery ended");
}

/// One of those peers may be Byzantine, and give another the last of f + 1 current answers.
#[test]
#[should_panic(expected = "no recovery ended")]
fn frequent_stalls_do_not_halt_a_network_whose_peers_hung_long_ago() {
    let (mut subject, _) = propose_first_block();
    disconnect_peers(&mut subject, false);
    for _ in 0..5 {
        subject.advance_time(15_000);
        apply_stalls(&mut subject, 1, 130);
    }
    assert!(votes_between_frequent_stalls(subject), "no recovery ended");
}

#[test]
fn a_peer_that_closes_a_timely_link_during_an_interruption_is_awaited() {
    let mut subject = crash_peers_during_stall(800, Input::TimelyLinkClosedByPeer);
    subject.advance_time(1_000);
    assert_eq!(measure_next_recovery_s(&mut subject), Some(66));
}

/// The peer takes the closed connection for a crash, so its own recovery would not wait for this validator.
#[test]
fn current_answers_do_not_replace_that_of_a_peer_whose_queue_has_overflowed() {
    for (overflowed_index, expected_s) in [(5, 66), (0, 5)] {
        let (mut subject, _) = propose_first_block();
        let peers = subject.list_peers();
        subject.apply_input(Input::OutputOverflowed(peers[overflowed_index]));
        subject.apply_input(Input::Disconnected(peers[5]));
        subject.apply_input(Input::InputInterrupted);
        receive_answers(&mut subject, 5, StateSource::Current);
        assert_eq!(measure_recovery_s(&mut subject), Some(expected_s));
    }
}

#[test]
fn a_peer_that_reconnects_repeatedly_does_not_restart_the_longest_wait() {
    let mut subject = interrupt_after_downtime(0);
    receive_answers(&mut subject, 3, StateSource::Current);
    let peer = subject.list_peers()[5];
    for _ in 0..60 {
        subject.apply_input(Input::Connected(peer));
        subject.advance_time(1_000);
        subject.apply_input(Input::Disconnected(peer));
        subject.apply_input(Input::ClosedByPeer(peer));
    }
    assert_eq!(measure_recovery_s(&mut subject), Some(6));
}

/// Returns whether a recovery with f current answers ends within 120 s, during which the validator stalls every 10 s.
fn recovers_between_short_stalls(mut subject: Subject) -> bool {
    receive_answers(&mut subject, 3, StateSource::Current);
    (0..12).any(|_| {
        apply_stalls(&mut subject, 1, 130);
        subject.advance_time(10_000);
        !subject.machine.get_status().is_recovering
    })
}

#[test]
fn short_stalls_do_not_halt_a_network_whose_peers_fell_silent_before_an_interruption() {
    assert!(recovers_between_short_stalls(interrupt_after_downtime(
        7_000
    )));
}

/// The peers may have committed a block during the interruption, and may run only for S around each later stall.
#[test]
#[should_panic(expected = "the recovery did not end")]
fn short_stalls_do_not_halt_a_network_whose_peer_fell_silent_during_an_interruption() {
    let has_recovered = recovers_between_short_stalls(interrupt_after_downtime(0));
    assert!(has_recovered, "the recovery did not end within 120 s");
}
