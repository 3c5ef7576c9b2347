use vatrena_types::{
    Claim, Day, PaymentId, Reference,
    testing::{TestNetwork, derive_key},
};

use super::*;
use crate::{Peer, Role};

const VALIDATOR_COUNT: usize = 5;
const FOLLOWER: PeerIndex = PeerIndex(VALIDATOR_COUNT);
const START: Duration = Duration::ZERO;

/// Returns an assertion of the largest size.
fn create_assertion(height: u64, nonce: u128) -> Assertion {
    let reference = "r".repeat(Reference::MAX_BYTES).parse().unwrap();
    let predicate = Predicate::ClaimUnused {
        nonce: nonce.to_le_bytes(),
        claim: Claim::Payment {
            member: ValidatorIndex(0),
            id: PaymentId::Reference(reference),
        },
        business_date: Day(0),
    };
    Assertion {
        height: Height(height),
        timestamp_ms: 1,
        predicate,
    }
}

fn create_request(requester: u16, height: u64, nonce: u128) -> Request {
    Request {
        requester: ValidatorIndex(requester),
        query: Query::Check(create_assertion(height, nonce)),
    }
}

/// Returns the request for the entries of member 0 at `height`, and its answer.
fn create_block_request(height: u64) -> (Request, Assertion) {
    let (member, height) = (ValidatorIndex(0), Height(height));
    let predicate = Predicate::FeedRange {
        subject: FeedSubject::Member(member),
        start: FeedCursor::from_height(height),
        end: FeedCursor::from_height(height + 1),
        positions_digest: Digest::ZERO,
    };
    let request = Request {
        requester: member,
        query: Query::Block {
            subject: FeedSubject::Member(member),
            height,
        },
    };
    (
        request,
        Assertion {
            height,
            timestamp_ms: 1,
            predicate,
        },
    )
}

fn create_progress(height: u64) -> Progress {
    Progress {
        executed_height: Height(height + 1),
        certified_height: Height(height),
    }
}

/// A follower's upstreams are the validators 0 and 1.
fn create_collector(network: &TestNetwork, role: Role) -> Collector<&'static str> {
    let peers = (0..=VALIDATOR_COUNT).map(|index| Peer {
        key: derive_key("peer").get_public_key(),
        bulk_address: None,
        is_source: index < 2,
    });
    Collector::new(network.committee.clone(), &role, &Vec::from_iter(peers))
}

/// Returns the recipients of the messages, and the replies.
fn drain_actions(
    collector: &mut Collector<&'static str>,
    now: Duration,
) -> (Vec<usize>, Vec<&'static str>) {
    collector.handle_timers(now);
    let (mut recipients, mut replies) = (Vec::new(), Vec::new());
    while let Some(action) = collector.poll_action() {
        match action {
            Action::Send(peer, payload) => {
                assert!(payload.len() <= MAX_MESSAGE_BYTES);
                recipients.push(peer.0);
            }
            Action::Reply(reply, _) => replies.push(reply),
        }
    }
    (recipients, replies)
}

#[test]
fn equal_requests_share_a_round_that_ends_with_the_last_needed_valid_signature() {
    let network = TestNetwork::new(VALIDATOR_COUNT);
    let mut collector =
        create_collector(&network, Role::Validator(network.signers[0].clone().into()));
    let request = create_request(0, 1, 0);
    collector.handle_request(START, request.clone(), Some("first"));
    collector.handle_request(START, request.clone(), Some("second"));
    collector.handle_message(START, FOLLOWER, Message::Collect(vec![request.clone()]));
    let foreign_request = Message::Collect(vec![create_request(0, 2, 0)]);
    collector.handle_message(START, PeerIndex(1), foreign_request);
    assert_eq!(drain_actions(&mut collector, START).0, [0, 1, 2, 3, 4]);

    // A repetition, a signature of another key, and one from a follower do not count.
    for (peer, signer) in [(0, 0), (0, 0), (1, 2), (FOLLOWER.0, 3), (2, 2), (4, 4)] {
        assert_eq!(drain_actions(&mut collector, START), (vec![], vec![]));
        let signature = network.signers[signer].sign_statement(&create_assertion(1, 0));
        let message = Message::Signatures(vec![(request.query.compute_digest(), signature)]);
        collector.handle_message(START, PeerIndex(peer), message);
    }
    let expected = (vec![FOLLOWER.0], vec!["first", "second"]);
    assert_eq!(drain_actions(&mut collector, START), expected);
}

#[test]
fn follower_ignores_an_invalid_certificate_of_one_upstream() {
    let network = TestNetwork::new(VALIDATOR_COUNT);
    let (mut collector, request) = (
        create_collector(&network, Role::Follower),
        create_request(0, 1, 0),
    );
    collector.handle_request(START, request.clone(), Some("client"));
    assert_eq!(drain_actions(&mut collector, START).0, [0, 1]);
    for (upstream, nonce, expected) in [(0, 1, &[][..]), (1, 0, &["client"])] {
        let signed = network.certify_statement(create_assertion(1, nonce));
        let message = Message::Certificate(request.query.compute_digest(), signed);
        collector.handle_message(START, PeerIndex(upstream), message);
        assert_eq!(drain_actions(&mut collector, START).1, expected);
    }
}

#[test]
fn follower_does_not_relay_an_answered_request_again() {
    let network = TestNetwork::new(VALIDATOR_COUNT);
    let mut collector = create_collector(&network, Role::Follower);
    let request = create_request(0, 1, 0);
    collector.handle_message(START, FOLLOWER, Message::Collect(vec![request.clone()]));
    assert_eq!(drain_actions(&mut collector, START).0, [0, 1]);
    let certificate = network.certify_statement(create_assertion(1, 0));
    let message = Message::Certificate(request.query.compute_digest(), certificate);
    collector.handle_message(START, PeerIndex(0), message);
    assert_eq!(drain_actions(&mut collector, START).0, [FOLLOWER.0]);

    // An upstream that is also this node's follower returns the request.
    let later = START + Duration::from_secs(1);
    collector.handle_message(later, FOLLOWER, Message::Collect(vec![request]));
    assert_eq!(drain_actions(&mut collector, later).0, [FOLLOWER.0]);
}

#[test]
fn requests_of_a_follower_are_bounded_until_they_expire() {
    let network = TestNetwork::new(VALIDATOR_COUNT);
    let mut collector =
        create_collector(&network, Role::Validator(network.signers[0].clone().into()));
    let message_count = VALIDATOR_COUNT * MAX_FOLLOWER_REQUESTS / MAX_MESSAGE_ITEMS;
    for (height, now, expected) in [
        (1, START, message_count),
        (2, REQUEST_TIMEOUT / 2, 0),
        (3, REQUEST_TIMEOUT, message_count),
    ] {
        collector.handle_timers(now);
        let requests = (0..2 * MAX_PEER_REQUESTS)
            .map(|nonce| create_request(nonce as u16, height, nonce as u128));
        collector.handle_message(now, FOLLOWER, Message::Collect(requests.collect()));
        assert_eq!(drain_actions(&mut collector, now).0.len(), expected);
    }
}

fn push_request(queue: &mut WitnessQueue, peer: usize, request: Request, finalized_height: u64) {
    let payload = Message::Sign(vec![request]).encode_payload();
    assert!(Message::is_signing_request(&payload));
    queue.push_requests(START, PeerIndex(peer), &payload, Height(finalized_height));
}

fn drain_heights(queue: &mut WitnessQueue, now: Duration) -> Vec<u64> {
    let queries = std::iter::from_fn(|| {
        let (peer, Request { query, .. }) = queue.pop_query(now)?;
        queue.charge_time(peer, Duration::from_millis(1));
        Some(query)
    });
    let heights = queries.map(|query| match query {
        Query::Check(Assertion { height, .. }) | Query::Block { height, .. } => height.0,
    });
    heights.collect()
}

#[test]
fn flood_of_a_peer_or_of_a_member_is_bounded_and_delays_others_by_one_turn() {
    let mut queue = WitnessQueue::new(VALIDATOR_COUNT);
    queue.release_requests(START, create_progress(9));
    for index in 0..2 * MAX_PEER_REQUESTS {
        push_request(&mut queue, 0, create_request(index as u16, 1, 0), 0);
    }
    (0..100).for_each(|_| push_request(&mut queue, 1, create_request(7, 2, 0), 0));
    push_request(&mut queue, 1, create_request(8, 3, 0), 0);
    push_request(&mut queue, FOLLOWER.0, create_request(8, 4, 0), 0);
    let heights = drain_heights(&mut queue, START);
    assert_eq!(heights[..4], [1, 2, 1, 3]);
    assert_eq!(heights.len(), MAX_PEER_REQUESTS + 101);
    assert!(queue.is_empty());
}

#[test]
fn absence_waits_for_its_height_and_for_the_finalized_height() {
    let mut queue = WitnessQueue::new(VALIDATOR_COUNT);
    for (height, finalized_height) in [(1, 1), (2, 3), (3, 9), (9, 0)] {
        push_request(
            &mut queue,
            0,
            create_request(0, height, 0),
            finalized_height,
        );
    }
    for (now, certified_height, expected) in [
        (START, 2, &[1][..]),
        (START, 3, &[2]),
        (REQUEST_TIMEOUT / 2, 3, &[]),
        (REQUEST_TIMEOUT / 2, 8, &[]),
        (REQUEST_TIMEOUT, 9, &[]),
    ] {
        queue.release_requests(now, create_progress(certified_height));
        assert_eq!(drain_heights(&mut queue, now), expected);
    }
    assert!(queue.is_empty());
}

#[test]
fn block_is_signed_once_indexed_and_its_certificate_is_kept_for_later_requests() {
    let network = TestNetwork::new(VALIDATOR_COUNT);
    let (request, assertion) = create_block_request(5);
    let mut queue = WitnessQueue::new(VALIDATOR_COUNT);
    push_request(&mut queue, 1, request.clone(), 9);
    for (certified_height, expected) in [(3, &[][..]), (4, &[5])] {
        queue.release_requests(START, create_progress(certified_height));
        assert_eq!(drain_heights(&mut queue, START), expected);
    }

    let mut collector =
        create_collector(&network, Role::Validator(network.signers[0].clone().into()));
    let digest = request.query.compute_digest();
    collector.handle_request(START, request.clone(), None);
    assert_eq!(
        drain_actions(&mut collector, START).0.len(),
        VALIDATOR_COUNT
    );
    collector.handle_request(START, request.clone(), Some("early"));
    for signer in 1..4 {
        let signature = network.signers[signer].sign_statement(&assertion);
        collector.handle_message(
            START,
            PeerIndex(signer),
            Message::Signatures(vec![(digest, signature)]),
        );
    }
    assert_eq!(drain_actions(&mut collector, START), (vec![], vec![]));
    collector.handle_answer(digest, assertion);
    collector.handle_request(START, request.clone(), Some("late"));
    collector.handle_message(START, FOLLOWER, Message::Collect(vec![request; 2]));
    let expected = (vec![FOLLOWER.0], vec!["early", "late"]);
    assert_eq!(drain_actions(&mut collector, START), expected);
    assert_eq!(
        drain_actions(&mut collector, REQUEST_TIMEOUT),
        (vec![], vec![])
    );
}

#[test]
fn follower_ignores_the_certificate_of_another_block() {
    let network = TestNetwork::new(VALIDATOR_COUNT);
    let (mut collector, request) = (
        create_collector(&network, Role::Follower),
        create_block_request(5).0,
    );
    collector.handle_request(START, request.clone(), Some("client"));
    for (upstream, height, expected) in [(0, 4, &[][..]), (1, 5, &["client"])] {
        let signed = network.certify_statement(create_block_request(height).1);
        let message = Message::Certificate(request.query.compute_digest(), signed);
        collector.handle_message(START, PeerIndex(upstream), message);
        assert_eq!(drain_actions(&mut collector, START).1, expected);
    }
}

#[test]
fn cheap_queries_go_before_those_of_peers_that_keep_the_witness_busy() {
    let (mut queue, light_peer) = (WitnessQueue::new(VALIDATOR_COUNT), VALIDATOR_COUNT - 1);
    queue.release_requests(START, create_progress(9));
    for index in 0..100 {
        push_request(&mut queue, index % light_peer, create_request(0, 1, 0), 0);
    }
    for _ in 0..50 {
        let (peer, _) = queue.pop_query(START).unwrap();
        queue.charge_time(peer, Duration::from_millis(60));
    }
    (0..20).for_each(|_| push_request(&mut queue, light_peer, create_request(0, 2, 0), 0));
    assert_eq!(drain_heights(&mut queue, START)[..20], [2; 20]);
}

/// Returns the payloads that `collector` sends to validator 1.
fn drain_payloads(collector: &mut Collector<&'static str>, now: Duration) -> Vec<Bytes> {
    collector.handle_timers(now);
    let actions = std::iter::from_fn(|| collector.poll_action());
    let payloads = actions.filter_map(|action| match action {
        Action::Send(PeerIndex(1), payload) => Some(payload),
        _ => None,
    });
    payloads.collect()
}

#[test]
fn flood_of_a_follower_does_not_displace_the_clients_of_its_upstreams() {
    let network = TestNetwork::new(VALIDATOR_COUNT);
    // These wait for a future block at every witness, and each names another member.
    let create_flood = || {
        let indexes = 0..2 * MAX_PEER_REQUESTS;
        let requests = indexes.map(|index| create_request(index as u16, 999, index as u128));
        Message::Collect(requests.collect())
    };
    for is_relayed in [false, true] {
        let mut validator =
            create_collector(&network, Role::Validator(network.signers[0].clone().into()));
        let mut expected = vec![2];
        if is_relayed {
            let mut follower = create_collector(&network, Role::Follower);
            follower.handle_message(START, FOLLOWER, create_flood());
            follower.handle_request(START, create_request(0, 1, 0), Some("client"));
            for payload in drain_payloads(&mut follower, START) {
                let message = Message::decode_payload(&payload).unwrap();
                validator.handle_message(START, FOLLOWER, message);
            }
            expected.insert(0, 1);
        } else {
            validator.handle_message(START, FOLLOWER, create_flood());
        }
        validator.handle_request(START, create_request(0, 2, 0), Some("client"));
        let mut queue = WitnessQueue::new(VALIDATOR_COUNT);
        queue.release_requests(START, create_progress(9));
        for payload in drain_payloads(&mut validator, START) {
            queue.push_requests(START, PeerIndex(0), &payload, Height(0));
        }
        assert_eq!(drain_heights(&mut queue, START), expected);
    }
}

#[test]
fn members_that_fill_the_queue_of_a_peer_leave_capacity_for_another() {
    let mut queue = WitnessQueue::new(VALIDATOR_COUNT);
    queue.release_requests(START, create_progress(9));
    for index in 0..2 * MAX_PEER_REQUESTS {
        push_request(&mut queue, 0, create_request(index as u16 % 31, 999, 0), 0);
    }
    push_request(&mut queue, 0, create_request(31, 1, 0), 0);
    assert_eq!(drain_heights(&mut queue, START), [1]);
}

#[test]
fn message_with_too_many_items_is_not_decoded() {
    let (request, assertion) = create_block_request(1);
    let signature = TestNetwork::new(1).signers[0].sign_statement(&assertion);
    for (item_count, expected) in [(MAX_MESSAGE_ITEMS, true), (MAX_MESSAGE_ITEMS + 1, false)] {
        for message in [
            Message::Sign(vec![request.clone(); item_count]),
            Message::Signatures(vec![(Digest::ZERO, signature); item_count]),
            Message::Collect(vec![request.clone(); item_count]),
        ] {
            let decoded = Message::decode_payload(&message.encode_payload());
            assert_eq!(decoded.is_some(), expected);
        }
    }
}
