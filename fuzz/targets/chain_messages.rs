//! The messages of header catch-up. A response must never prove a block that is not in the chain.
#![no_main]

use libfuzzer_sys::fuzz_target;
use vatrena_fuzz::{BLOCKS, NETWORK, write_seeds};
use vatrena_replica::header_sync::{message::Message, verify::verify_response};
use vatrena_types::{Height, encode};

fn list_seeds() -> [Vec<u8>; 2] {
    [&BLOCKS[..], &BLOCKS[2..]].map(|blocks| {
        let blocks = encode(blocks).into();
        Message::Response {
            request_id: 1,
            blocks,
        }
        .encode()
        .to_vec()
    })
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    let Ok(message) = Message::decode(input) else { return };
    assert_eq!(message.encode(), input);
    match message {
        Message::Request(request) => _ = request.query.get_heights(),
        Message::Response { blocks, .. } => {
            let proven = verify_response(&NETWORK.committee, Height(1)..=Height::MAX, &blocks, |_| None);
            for block in proven.unwrap_or_default() {
                assert!(BLOCKS.iter().any(|expected| expected.header == block.header));
            }
        }
    }
});
