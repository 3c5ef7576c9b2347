//! The messages that certify assertions. A client must get no certificate but that of its own query.
#![no_main]

use std::{sync::LazyLock, time::Duration};

use libfuzzer_sys::fuzz_target;
use vatrena_fuzz::{NETWORK, VALIDATOR_COUNT, join_parts, split_parts, write_seeds};
use vatrena_replica::{
    Peer, Role,
    assertions::{
        Action, Collector, MAX_MESSAGE_BYTES, Message, Progress, Query, REQUEST_TIMEOUT, Request,
        SEND_INTERVAL, WitnessQueue,
    },
};
use vatrena_types::{
    Assertion, Height, PeerIndex, Predicate, ValidatorIndex,
    testing::{derive_key, parse_account},
};

/// The validators, and then one follower.
static PEERS: LazyLock<Vec<Peer>> = LazyLock::new(|| {
    let create_peer = |index| Peer {
        key: derive_key("peer").get_public_key(),
        bulk_address: None,
        is_source: index < VALIDATOR_COUNT,
    };
    (0..=VALIDATOR_COUNT).map(create_peer).collect()
});

fn create_assertion() -> Assertion {
    Assertion {
        height: Height(1),
        timestamp_ms: 1,
        predicate: Predicate::AccountAbsent {
            nonce: [1; 16],
            name: parse_account("nobody"),
        },
    }
}

fn create_request(query: Query) -> Request {
    let requester = ValidatorIndex(0);
    Request { requester, query }
}

/// The sender of a part is the peer with its index.
fn list_seeds() -> [Vec<u8>; 2] {
    let block_query = Query::Block {
        subject: vatrena_types::FeedSubject::Member(ValidatorIndex(0)),
        height: Height(2),
    };
    let requests = [Query::Check(create_assertion()), block_query].map(create_request);
    let digest = requests[0].query.compute_digest();
    let certificate = NETWORK.certify_statement(create_assertion());
    let [first, second] =
        [0, 1].map(|index| Message::Signatures(vec![(digest, certificate.signatures[index].1)]));
    let encode_messages = |messages: Vec<Message>| {
        join_parts((messages.iter()).map(|message| message.encode_payload().to_vec()))
    };
    let (sign, collect) = (
        Message::Sign(requests.to_vec()),
        Message::Collect(requests.to_vec()),
    );
    [
        vec![first, second, sign, collect],
        vec![Message::Certificate(digest, certificate)],
    ]
    .map(encode_messages)
}

fn check_collector(role: &Role, payloads: &[&[u8]]) {
    let mut collector = Collector::new(NETWORK.committee.clone(), role, &PEERS);
    let request = create_request(Query::Check(create_assertion()));
    let mut now = Duration::ZERO;
    collector.handle_request(now, request, Some(()));
    for (index, payload) in payloads.iter().enumerate() {
        if let Some(message) = Message::decode_payload(payload) {
            assert_eq!(message.encode_payload(), payload);
            collector.handle_message(now, PeerIndex(index % PEERS.len()), message);
        }
        now += SEND_INTERVAL;
        collector.handle_timers(now);
    }
    collector.handle_timers(now + REQUEST_TIMEOUT);
    assert_eq!(collector.get_next_deadline(), Duration::MAX);
    while let Some(action) = collector.poll_action() {
        match action {
            Action::Send(_, payload) => assert!(payload.len() <= MAX_MESSAGE_BYTES),
            Action::Reply((), certificate) => {
                assert_eq!(certificate.statement, create_assertion());
                certificate.verify_quorum(&NETWORK.committee).unwrap();
            }
        }
    }
}

fn check_witness_queue(payloads: &[&[u8]]) {
    let (mut queue, height) = (WitnessQueue::new(VALIDATOR_COUNT), Height(1));
    let progress = Progress {
        executed_height: height,
        certified_height: height,
    };
    queue.release_requests(Duration::ZERO, progress);
    for (index, payload) in payloads.iter().enumerate() {
        queue.push_requests(
            Duration::ZERO,
            PeerIndex(index % PEERS.len()),
            payload,
            height,
        );
    }
    while let Some((_, Request { query, .. })) = queue.pop_query(Duration::ZERO) {
        let (Query::Check(Assertion { height, .. }) | Query::Block { height, .. }) = query;
        assert!(height <= progress.certified_height);
    }
    queue.release_requests(REQUEST_TIMEOUT, progress);
    assert!(queue.is_empty());
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    let payloads = split_parts(input);
    check_collector(&Role::Validator(NETWORK.signers[0].clone().into()), &payloads);
    check_collector(&Role::Follower, &payloads);
    check_witness_queue(&payloads);
});
