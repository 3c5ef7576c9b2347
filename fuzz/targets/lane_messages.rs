//! Batches and the other messages of the lanes channel, delivered to a running state machine.
#![no_main]

use std::time::Duration;

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use std::sync::Arc;
use vatrena_fuzz::{
    BATCHES, BLOCKS, NETWORK, VALIDATOR_COUNT, join_parts, split_parts, write_seeds,
};
use vatrena_lanes::{
    Action, BatchRange, Config, Input, Lanes, Message, Recovered, Routes, Status, Ticket,
};
use vatrena_types::{Batch, Height, PeerIndex, ValidatorIndex};

const BYZANTINE_PEER: usize = 1;

fn encode_message(message: Message) -> Vec<u8> {
    let mut head = Vec::new();
    let body = message.encode_parts(&mut head);
    [&head[..], &body].concat()
}

fn list_seeds() -> Vec<Vec<u8>> {
    let range = BatchRange {
        tip: BATCHES[2].get_id(),
        first_height: 1,
    };
    let messages = [
        Message::Batch {
            routes: Some(Arc::new(Routes::sign_entries(
                &NETWORK.signers[usize::from(range.tip.lane)],
                range.tip,
                vec![(ValidatorIndex(2), ValidatorIndex(0))],
            ))),
            bytes: BATCHES[2].get_bytes().clone(),
        },
        Message::Declined {
            ticket: Ticket(1),
            holders: vec![ValidatorIndex(2)],
        },
        Message::Fetched {
            ticket: Ticket(2),
            bytes: BATCHES[1].get_bytes().clone(),
        },
        Message::Fetched {
            ticket: Ticket(2),
            bytes: BATCHES[0].get_bytes().clone(),
        },
        Message::Fetch {
            ranges: vec![(Ticket(1), range)],
            is_urgent: true,
        },
        Message::Status(Status {
            assembled_height: Height(1),
            spare_bytes_per_second: 1_000,
            fetched_lanes: vec![ValidatorIndex(1)],
            stored_ids: vec![range.tip.into()],
            missed_heights: vec![1],
            refused_lanes: vec![ValidatorIndex(2)],
        }),
        Message::Tip(Some(Box::new(*BATCHES[0].get_signed_header()))),
    ];
    let mut seeds = messages.map(encode_message).to_vec();
    seeds.push(join_parts(seeds.clone()));
    seeds
}

fn start_lanes() -> Lanes<usize> {
    let config = Config {
        signer: Some(NETWORK.signers[0].clone()),
        sources: vec![false, true, true],
        link_bytes_per_second: 1e8,
    };
    let recovered = Recovered {
        assembled_height: Height(0),
        lane_heights: vec![0; VALIDATOR_COUNT],
        pending: Vec::new(),
    };
    let mut lanes = Lanes::new(config, NETWORK.committee.clone(), recovered);
    let block = Input::NextBlock(BLOCKS[0].header.clone());
    for input in [
        Input::Connected(PeerIndex(1)),
        Input::Connected(PeerIndex(2)),
        block,
    ] {
        lanes.handle_input(Duration::ZERO, input);
    }
    lanes
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    let (mut lanes, mut stored, mut now) = (start_lanes(), Vec::<Bytes>::new(), Duration::ZERO);
    for part in split_parts(input) {
        let Ok(message) = Message::decode(Bytes::copy_from_slice(part)) else { continue };
        assert_eq!(encode_message(message.clone()), part);
        now += Duration::from_millis(150);
        lanes.handle_input(now, Input::Message(PeerIndex(BYZANTINE_PEER), message));
        lanes.handle_timers(now);
        while let Some(action) = lanes.poll_action() {
            let result = match action {
                // Signatures are not checked: the peer could sign any batch of its own lane.
                Action::Verify { id, bytes, .. } => match Batch::decode(bytes.clone()) {
                    Ok(batch) => {
                        assert_eq!(batch.get_id(), id);
                        stored.push(bytes);
                        Input::Stored(id, stored.len() - 1)
                    }
                    Err(_) => Input::Invalid(id),
                },
                Action::Read(request) => {
                    let bytes = request.location.map(|location| stored[location].clone());
                    Input::Read(request, bytes)
                }
                Action::Assembled(_, batches) => {
                    assert_eq!(batches[0].0.header, *BATCHES[0].get_header());
                    continue;
                }
                _ => continue,
            };
            lanes.handle_input(now, result);
        }
    }
});
