use std::time::Duration;

use vatrena_types::{FinalizedBlock, Height, PeerIndex, decode, testing::TestNetwork};

use super::{create_chain, find_block};
use crate::header_sync::{
    message::{Message, Query, Request},
    server::Server,
};

#[test]
fn tail_waits_for_a_certified_block_with_a_body() {
    let chain = create_chain(&TestNetwork::new(3), 40, |height| height % 2 == 0);
    let start = Duration::ZERO;
    let poll_heights = |server: &mut Server, elapsed_ms, assembled_height| {
        let now = start + Duration::from_millis(elapsed_ms);
        let (_, response) = server
            .poll_responses(now, assembled_height, |height| find_block(&chain, height))
            .pop()?;
        let Message::Response { blocks, .. } = response else {
            panic!("expected a response")
        };
        Some(
            decode::<Vec<FinalizedBlock>>(&blocks)
                .unwrap()
                .iter()
                .map(|block| block.header.height)
                .collect::<Vec<_>>(),
        )
    };
    let mut server = Server::new(4);
    let request = Request {
        id: 1,
        query: Query::Tail {
            after_height: Height(2),
        },
    };
    server.handle_request(start, PeerIndex(0), request);
    assert_eq!(poll_heights(&mut server, 0, Height(3)), None);
    assert_eq!(
        poll_heights(&mut server, 10, Height(5)),
        Some([3, 4].map(Height).to_vec())
    );
    server.handle_request(start, PeerIndex(0), request);
    assert_eq!(
        poll_heights(&mut server, 20, Height(40)),
        Some([37, 38, 39, 40].map(Height).to_vec())
    );
    server.handle_request(
        start,
        PeerIndex(0),
        Request {
            id: 2,
            query: Query::Tail {
                after_height: Height::MAX,
            },
        },
    );
    assert_eq!(poll_heights(&mut server, 30, Height(40)), None);
    assert_eq!(poll_heights(&mut server, 2000, Height(40)), Some(vec![]));
    assert!(!server.has_requests());
}
