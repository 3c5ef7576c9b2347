//! The lease of a follower that obtains the body of one block through real bulk planes. Headers and
//! certificates take only the one-way delay, which is the minimum of any design.

use vatrena_lanes::{Config, Recovered};
use vatrena_types::{Batch, BlockHeader, FinalizedBlock, testing::extend_block};

use super::*;
use crate::{
    bulk_plane::{Action, BulkPlane, Input},
    header_sync::tests::MemoryStore,
    routing::{BulkInput, PeerEvent},
};

const LEASE_DURATION: Duration = Duration::from_secs(24);
/// The upstream and the follower.
const PEERS: [PeerIndex; 2] = [PeerIndex(0), PeerIndex(3)];

/// Returns the time from the finality of a block at the upstream to its assembly at the follower.
fn measure_assembly_delay(link_delay: Duration) -> Duration {
    let network = TestNetwork::new(3);
    let payments = vec![network.sign_payment("alice", 1, "bob", 1)];
    let batch = Batch::seal_transactions(&network.signers[0], 1, Digest::ZERO, payments);
    let genesis = BlockHeader::create_genesis(&network.committee);
    let header = extend_block(&genesis, &[batch.get_id()]);
    let mut nodes = [true, false].map(|is_upstream| {
        let config = Config {
            signer: is_upstream.then(|| network.signers[0].clone()),
            sources: vec![!is_upstream, is_upstream, is_upstream, false],
            link_bytes_per_second: 1e9,
        };
        let recovered = Recovered {
            assembled_height: Height(0),
            lane_heights: vec![0; 3],
            pending: Vec::new(),
        };
        let (committee, store) = (network.committee.clone(), MemoryStore::default());
        let plane = BulkPlane::<usize>::new(config, committee, recovered);
        (plane, store)
    });
    let mut inputs = Vec::new();
    // The follower has been connected for a round trip, as one that holds a lease has.
    let finalized_at = 2 * link_delay;
    for (index, header_delay) in [(0, STEP), (1, link_delay)] {
        let peer = PEERS[1 - index];
        let finality = BulkInput::Finalized(header.clone());
        inputs.extend([
            (
                Duration::ZERO,
                index,
                Input::Peer(PeerEvent::Connected(peer)),
            ),
            (
                Duration::ZERO,
                index,
                Input::RoundTrip(peer, 2 * link_delay),
            ),
            (finalized_at + header_delay, index, Input::Local(finality)),
        ]);
    }
    inputs.push((finalized_at, 0, Input::OwnBatch(batch.clone().into())));
    for now in (0..10_000).map(|step_count| STEP * step_count) {
        for (_, index, input) in inputs.extract_if(.., |input| input.0 <= now) {
            let (plane, store) = &mut nodes[index];
            if let Input::Local(BulkInput::Finalized(header)) = &input {
                *store = MemoryStore::new(&[FinalizedBlock {
                    header: header.clone(),
                    certificate: None,
                }]);
            }
            plane.handle_input(now, input);
        }
        for (index, (plane, store)) in nodes.iter_mut().enumerate() {
            plane.handle_timers(now, &*store, |_| 0);
            while let Some(action) = plane.poll_action() {
                match action {
                    Action::Send {
                        peer, head, body, ..
                    } if peer == PEERS[1 - index] => {
                        let event = PeerEvent::Message(PEERS[index], [head, body].concat().into());
                        inputs.push((now + link_delay, 1 - index, Input::Peer(event)));
                    }
                    Action::Store(token, _) => inputs.push((now, index, Input::Synced(token, 0))),
                    Action::Verify(job) => inputs.push((now, index, Input::Synced(job.token, 0))),
                    Action::Read(request) => {
                        let bytes = Some(batch.get_bytes().clone());
                        inputs.push((now, index, Input::Read(request, bytes)));
                    }
                    Action::Assembled(..) if index == 1 => return now - finalized_at,
                    _ => {}
                }
            }
        }
    }
    panic!("the follower did not assemble the block with a link_delay of {link_delay:?}");
}

/// Asserts that the lease covers the follower's state while one block takes `assembly_delay`.
fn assert_follower_stays_current(link_delay: Duration, assembly_delay: Duration) {
    let mut network = Network::new(3, &[vec![0]], LEASE_DURATION);
    network.bulk_delay = link_delay;
    network.advance_time(2 * LEASE_DURATION);
    let finalized_at = network.now;
    while network.now < finalized_at + assembly_delay {
        let height = get_height((network.now - link_delay).min(finalized_at - BLOCK_INTERVAL));
        assert!(
            network.nodes[3].lease.covers_height(network.now, height),
            "the follower refuses reads with a link_delay of {link_delay:?} and an assembly_delay of {assembly_delay:?}"
        );
        network.advance_time(STEP);
    }
}

#[test]
fn follower_stays_current_at_a_round_trip_of_two_thirds_of_the_lease() {
    let link_delay = LEASE_DURATION / 3;
    assert_follower_stays_current(link_delay, measure_assembly_delay(link_delay));
}
