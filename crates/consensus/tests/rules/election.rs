//! Rule C9: the lottery among the validators, with real tickets.

use vatrena_consensus::{Action, Blame, Equivocation, Input, Message};
use vatrena_types::{BlockHeader, CommitVote, Ticket, ValidatorIndex};

use crate::subject::{Subject, build_rival};

/// A term for which the subject has none of the three lowest tickets.
const TERM: u64 = 4;
/// The views of the term before it: the one without a leader, and another.
const LEADERLESS_VIEW: u64 = 8 * (TERM - 1);
const VIEW: u64 = LEADERLESS_VIEW + 1;

fn draw_ticket(subject: &Subject, validator: ValidatorIndex) -> Ticket {
    subject.network.signers[validator].draw_ticket(TERM)
}

/// Returns the validators other than the leader of [`VIEW`], from the lowest ticket up.
fn rank_candidates(subject: &Subject) -> Vec<ValidatorIndex> {
    let committee = &subject.network.committee;
    let mut validators: Vec<_> = committee.iter_validators().collect();
    validators.retain(|validator| *validator != committee.get_leader(VIEW));
    validators
        .sort_by_key(|validator| committee.compute_ticket_value(&draw_ticket(subject, *validator)));
    validators
}

fn receive_ticket(subject: &mut Subject, peer: ValidatorIndex, ticket: Ticket) {
    let message = Message::Ticket { term: TERM, ticket };
    subject.apply_input(Input::Message { peer, message });
}

fn receive_tickets(subject: &mut Subject, omitted: Option<ValidatorIndex>) {
    for peer in (subject.list_peers().into_iter()).filter(|peer| Some(*peer) != omitted) {
        receive_ticket(subject, peer, draw_ticket(subject, peer));
    }
}

/// Returns the validators for whose views the subject has voted.
fn list_votes(subject: &Subject) -> Vec<ValidatorIndex> {
    let views = subject.actions.iter().filter_map(|action| match action {
        Action::Send {
            message: Message::Blame { view, .. },
            ..
        } => Some(view + 1),
        _ => None,
    });
    (views.map(|view| subject.network.committee.get_leader(view))).collect()
}

/// Lets `duration_ms` pass without heartbeats first.
fn list_votes_after(subject: &mut Subject, duration_ms: u64) -> Vec<ValidatorIndex> {
    subject.skip_time(duration_ms);
    subject.apply_input(Input::Tick);
    list_votes(subject)
}

fn enter_view() -> (Subject, Vec<ValidatorIndex>) {
    let mut subject = Subject::start_in_view_one();
    subject.advance_time(60);
    subject.enter_view(VIEW);
    let ranking = rank_candidates(&subject);
    assert!(!ranking[..3].contains(&subject.index));
    (subject, ranking)
}

fn disconnect_leader(subject: &mut Subject) {
    subject.skip_time(1);
    subject.apply_input(Input::Disconnected(subject.machine.get_status().leader));
}

fn receive_nomination(
    subject: &mut Subject,
    peer: ValidatorIndex,
    owner: ValidatorIndex,
    ticket: Ticket,
) {
    let message = Message::Nomination {
        term: TERM,
        owner,
        ticket,
    };
    subject.apply_input(Input::Message { peer, message });
}

#[test]
fn the_blame_names_the_lowest_ticket_at_once_if_all_are_in() {
    let (mut subject, ranking) = enter_view();
    receive_tickets(&mut subject, None);
    assert!(list_votes(&subject).is_empty());
    disconnect_leader(&mut subject);
    assert_eq!(list_votes(&subject), ranking[..1]);
}

#[test]
fn a_missing_ticket_delays_the_blame_and_a_late_lower_one_repeats_it() {
    let (mut subject, ranking) = enter_view();
    receive_tickets(&mut subject, Some(ranking[0]));
    disconnect_leader(&mut subject);
    assert_eq!(
        subject.measure_delay(|subject| !list_votes(subject).is_empty()),
        Some(99)
    );
    let ticket = draw_ticket(&subject, ranking[0]);
    receive_ticket(&mut subject, ranking[0], ticket);
    assert_eq!(list_votes(&subject), [ranking[1], ranking[0]]);
}

#[test]
fn a_copy_of_the_lowest_ticket_wins_nothing() {
    for is_nominated in [false, true] {
        let (mut subject, ranking) = enter_view();
        let (forger, ticket) = (ranking[2], draw_ticket(&subject, ranking[0]));
        match is_nominated {
            true => receive_nomination(&mut subject, forger, forger, ticket),
            false => receive_ticket(&mut subject, forger, ticket),
        }
        receive_tickets(&mut subject, Some(ranking[0]));
        disconnect_leader(&mut subject);
        subject.advance_time(110);
        assert_eq!(list_votes(&subject), [ranking[1]]);
    }
}

#[test]
fn a_nomination_makes_a_disconnected_owner_eligible_only_in_a_split_election() {
    let (mut subject, ranking) = enter_view();
    receive_tickets(&mut subject, None);
    subject.apply_input(Input::Disconnected(ranking[0]));
    disconnect_leader(&mut subject);
    let ticket = draw_ticket(&subject, ranking[0]);
    receive_nomination(&mut subject, ranking[2], ranking[0], ticket);
    assert_eq!(list_votes_after(&mut subject, 100), [ranking[1]]);
    let view = subject.network.committee.find_led_view(TERM, ranking[0]) - 1;
    for peer in subject
        .list_peers()
        .into_iter()
        .filter(|peer| *peer != ranking[0])
        .take(3)
    {
        let signature = subject.sign_statement(peer, &Blame { view });
        let message = Message::Blame { view, signature };
        subject.apply_input(Input::Message { peer, message });
    }
    assert_eq!(list_votes_after(&mut subject, 39), [ranking[1]]);
    assert_eq!(list_votes_after(&mut subject, 1), [ranking[1], ranking[0]]);
}

#[test]
fn a_recovering_validator_does_not_vote_on_the_tickets_that_happen_to_reach_it() {
    let (mut subject, _) = enter_view();
    subject.apply_input(Input::InputInterrupted);
    receive_tickets(&mut subject, None);
    disconnect_leader(&mut subject);
    subject.advance_time(100);
    assert!(list_votes(&subject).is_empty());
}

#[test]
fn evidence_of_another_view_changes_the_choice_and_answers_a_nomination() {
    let (mut subject, ranking) = enter_view();
    receive_tickets(&mut subject, None);
    disconnect_leader(&mut subject);
    let block = subject.build_block(
        None,
        subject.network.committee.find_led_view(0, ranking[0]),
        0,
    );
    let evidence = Message::Equivocation(Box::new(Equivocation {
        first: subject.sign_proposal(&block),
        second: subject.sign_proposal(&build_rival(&block)),
    }));
    let (peer, message) = (ranking[1], evidence.clone());
    subject.apply_input(Input::Message { peer, message });
    assert_eq!(list_votes(&subject), ranking[..2]);
    subject.actions.clear();
    let ticket = draw_ticket(&subject, ranking[0]);
    receive_nomination(&mut subject, ranking[2], ranking[0], ticket);
    assert!(subject.has_sent(|message| *message == evidence));
}

#[test]
fn a_peer_that_withholds_its_commit_votes_loses_but_not_one_whose_votes_descend() {
    for has_voted in [true, false] {
        let (mut subject, ranking) = enter_view();
        subject.activate_view(VIEW);
        let favorite = ranking[0];
        let first = subject.build_block(None, VIEW, 0);
        let second = subject.build_block(Some(&first), VIEW, 1);
        let blocks: &[&BlockHeader] = if has_voted { &[&second, &first] } else { &[] };
        for block in blocks.iter().map(|header| header.get_ref()) {
            let signature = subject.sign_statement(favorite, &CommitVote(block));
            let message = Message::CommitVote { block, signature };
            subject.apply_input(Input::Message {
                peer: favorite,
                message,
            });
        }
        subject.receive_commit_certificate(&second);
        subject.advance_time(300);
        subject.receive_commit_certificate(&subject.build_block(Some(&second), VIEW, 2));
        receive_tickets(&mut subject, None);
        disconnect_leader(&mut subject);
        assert_eq!(list_votes(&subject) == [favorite], has_voted);
    }
}

#[test]
fn a_view_without_a_leader_has_no_block_and_is_blamed_once_the_tickets_are_in() {
    let mut subject = Subject::start_in_view_one();
    subject.enter_view(LEADERLESS_VIEW);
    let block = subject.build_block(None, LEADERLESS_VIEW, 0);
    subject.receive_from_peers(
        6,
        &Message::Status {
            view: LEADERLESS_VIEW,
            lock: None,
        },
    );
    subject.receive_proposal(&block);
    assert!(list_votes(&subject).is_empty());
    receive_tickets(&mut subject, None);
    assert_eq!(list_votes(&subject).len(), 1);
    subject.advance_time(120);
    assert!(!subject.has_echoed(&block));
}

fn receive_blame(subject: &mut Subject, peer: ValidatorIndex, successor: ValidatorIndex) {
    let view = subject.network.committee.find_led_view(TERM, successor) - 1;
    let signature = subject.sign_statement(peer, &Blame { view });
    let message = Message::Blame { view, signature };
    subject.apply_input(Input::Message { peer, message });
}

#[test]
fn a_blame_from_before_the_leader_entered_its_view_is_no_resignation() {
    for earlier_view in [LEADERLESS_VIEW, VIEW] {
        for is_received_in_earlier_view in [true, false] {
            let mut subject = Subject::start_in_view_one();
            subject.advance_time(60);
            subject.enter_view(earlier_view);
            let (view, ranking) = (VIEW + 1, rank_candidates(&subject));
            let leader = subject.network.committee.get_leader(view);
            let peer = subject.network.committee.get_leader(VIEW);
            assert!(![leader, peer].contains(&subject.index));
            let certificate = subject.network.certify_statement(Blame { view: view - 1 });
            let entry = Message::BlameCertificate(certificate.into());
            if is_received_in_earlier_view {
                receive_blame(&mut subject, leader, ranking[0]);
            }
            let message = entry.clone();
            subject.apply_input(Input::Message { peer, message });
            if !is_received_in_earlier_view {
                receive_blame(&mut subject, leader, ranking[0]);
            }
            let (peer, message) = (leader, entry);
            subject.apply_input(Input::Message { peer, message });
            receive_tickets(&mut subject, None);
            assert!(list_votes(&subject).is_empty(), "the leader is blamed");
            receive_blame(&mut subject, leader, ranking[0]);
            assert_eq!(list_votes(&subject).len(), 1, "the resignation is ignored");
        }
    }
}

#[test]
fn a_blame_is_sent_again_only_for_a_reason_of_the_present_view() {
    let (mut subject, _) = enter_view();
    receive_tickets(&mut subject, None);
    disconnect_leader(&mut subject);
    let committee = subject.network.committee.clone();
    let (votes, view) = (
        list_votes(&subject),
        committee.find_led_view(TERM - 1, subject.index),
    );
    assert!(votes.len() == 1 && view > VIEW);
    subject.enter_view(view);
    subject.actions.clear();
    subject.apply_input(Input::Connected(committee.get_leader(VIEW)));
    assert!(
        list_votes(&subject).is_empty(),
        "the state has a resignation"
    );
    subject.apply_input(Input::Resign);
    assert_eq!(list_votes(&subject), votes);
}
