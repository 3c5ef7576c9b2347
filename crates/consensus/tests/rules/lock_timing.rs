//! Staggered locks. Of seven validators, two are backups in each round.

use std::time::Duration;

use vatrena_consensus::{Action, Input, Message, Urgency};
use vatrena_types::BlockHeader;

use crate::subject::{Subject, VALIDATOR_COUNT};

fn start_subject() -> Subject {
    let mut subject = Subject::new();
    subject.config.staggers_locks = true;
    subject.restart_machine();
    subject.connect_peers();
    subject.advance_time(2_000);
    subject.finish_startup(1);
    subject.activate_view(1);
    subject
}

fn has_sent_lock(subject: &Subject, block: &BlockHeader) -> bool {
    subject.has_sent(
        |message| matches!(message, Message::Lock(lock) if lock.get_block() == block.get_ref()),
    )
}

/// Proposes the child of `parent`, and sends its fast certificate.
fn certify_next_block(subject: &mut Subject, parent: Option<&BlockHeader>) -> BlockHeader {
    subject.advance_time(20);
    let block = subject.build_block(parent, 1, parent.map_or(0, |parent| parent.round + 1));
    subject.receive_proposal(&block);
    subject.receive_from_leader(Message::Lock(subject.fast_certify_block(&block)));
    block
}

/// Commits blocks after `parent` until the subject holds back the lock of one. Returns `None` after one round per
/// validator.
fn find_backup_block(
    subject: &mut Subject,
    mut parent: Option<BlockHeader>,
) -> Option<BlockHeader> {
    for _ in 0..VALIDATOR_COUNT {
        let block = certify_next_block(subject, parent.as_ref());
        if !has_sent_lock(subject, &block) {
            return Some(block);
        }
        assert!(subject.has_commit_voted(&block));
        subject.receive_commit_certificate(&block);
        parent = Some(block);
    }
    None
}

#[test]
fn backup_sends_no_lock_and_a_lazy_commit_vote_after_the_commit_certificate() {
    let mut subject = start_subject();
    let block = find_backup_block(&mut subject, None).unwrap();
    assert!(!subject.has_commit_voted(&block));
    subject.receive_commit_certificate(&block);
    subject.advance_time(100);
    assert!(!has_sent_lock(&subject, &block));
    assert!(subject.actions.iter().any(|action| matches!(
        action,
        Action::Send { message: Message::CommitVote { block: voted, .. }, urgency: Urgency::Lazy, .. }
            if *voted == block.get_ref()
    )));
}

#[test]
fn backup_without_a_commit_certificate_sends_its_lock_first_and_stops_waiting() {
    let mut subject = start_subject();
    let block = find_backup_block(&mut subject, None).unwrap();
    let delay_ms = subject.measure_delay(|subject| {
        assert!(has_sent_lock(subject, &block) || !subject.has_commit_voted(&block));
        subject.has_commit_voted(&block)
    });
    // A round trip of 5 ms, and half of h.
    assert_eq!(delay_ms, Some(15));
    subject.receive_commit_certificate(&block);
    assert_eq!(find_backup_block(&mut subject, Some(block)), None);
}

#[test]
fn validator_is_no_backup_if_a_quorum_without_the_backups_is_much_farther() {
    let mut subject = start_subject();
    for peer in subject.list_peers().into_iter().skip(3) {
        let round_trip = Some(Duration::from_millis(60));
        subject.apply_input(Input::LinkMeasured { peer, round_trip });
    }
    assert_eq!(find_backup_block(&mut subject, None), None);
}

#[test]
fn lock_is_not_sent_to_a_peer_whose_own_lock_was_unread() {
    let mut subject = start_subject();
    let block = subject.build_block(None, 1, 0);
    subject.receive_proposal(&block);
    subject.advance_time(1);
    subject.passes_barriers = false;
    subject.receive_from_peers(4, &Message::Lock(subject.certify_block(&block)));
    subject.passes_barriers = true;
    subject.complete_operations();
    let recipients = subject.actions.iter().filter_map(|action| match action {
        Action::Send {
            message: Message::Lock(_),
            recipients,
            ..
        } => Some(Vec::from_iter(recipients.iter())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(recipients), [&subject.list_peers()[4..]]);
    assert!(subject.has_commit_voted(&block));
}
