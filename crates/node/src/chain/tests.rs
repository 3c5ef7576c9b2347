//! The chain threads, on a log whose old headers are only in the object store.

use std::sync::atomic::Ordering::Relaxed;

use vatrena_replica::{
    Peer, Role,
    header_sync::message::{Message, Query},
    routing::PeerEvent,
};
use vatrena_runtime::watch::create_watch;
use vatrena_testkit::{MemoryStore, create_restored_log, wait_until};
use vatrena_types::testing::{TestNetwork, derive_key};

use super::*;

const EVICTED_HEIGHT: Height = Height(1);

fn create_context(store: &Arc<MemoryStore>) -> (ChainContext, [FinalizedBlock; 3]) {
    let network = TestNetwork::new(1);
    let (log, blocks) = create_restored_log(&network, store);
    let upstream = Peer {
        key: derive_key("upstream").get_public_key(),
        bulk_address: None,
        is_source: true,
    };
    let context = ChainContext {
        supervisor: Supervisor::default(),
        directory: NodeDirectory("unused".into()),
        membership: SharedWatch::new(Membership {
            genesis: network.genesis.clone().into(),
            committee: network.committee.clone(),
            timing: network.genesis.parameters,
            member: None,
            lacks_key: false,
            transport_key: derive_key("node"),
            peers: [upstream].into(),
            role: Role::Follower,
        }),
        log: log.into(),
    };
    (context, blocks)
}

fn pop_response(responses: &QueueReceiver<BulkInput>) -> (PeerIndex, Vec<FinalizedBlock>) {
    let mut response = None;
    wait_until("a peer is answered", || {
        response = responses.try_pop();
        response.is_some()
    });
    let Some(BulkInput::Send { peer, payload, .. }) = response else {
        panic!("the server only sends");
    };
    let Ok(Message::Response { blocks, .. }) = Message::decode(&payload) else {
        panic!("the server only responds");
    };
    (peer, vatrena_types::decode(&blocks).unwrap())
}

#[test]
fn a_range_that_waits_for_the_store_delays_no_subscriber() {
    let store = Arc::<MemoryStore>::default();
    let (context, [new_block, ..]) = create_context(&store);
    context.log.get_block_store().put_block(&new_block).unwrap();
    let context = Arc::new(context);
    let (bulk, responses) = context.supervisor.create_queue("bulk", SMALL_QUEUE_BYTES);
    let server = start_server(&context, bulk).unwrap();
    let send_request = |peer, query| server.push_or_drop((peer, Request { id: 1, query }), 0);
    let (new_follower, subscriber) = (PeerIndex(1), PeerIndex(2));

    // Each read of the store blocks while this guard exists.
    let objects = store.objects.lock();
    store.call_count.store(0, Relaxed);
    let query = Query::Range {
        first_height: EVICTED_HEIGHT,
        last_height: EVICTED_HEIGHT,
    };
    send_request(new_follower, query);
    wait_until("the store is read", || store.call_count.load(Relaxed) > 0);
    let query = Query::Subscription {
        after_height: EVICTED_HEIGHT,
    };
    send_request(subscriber, query);
    assert_eq!(pop_response(&responses).0, subscriber);
    drop(objects);
    let (peer, blocks) = pop_response(&responses);
    assert_eq!(
        (peer, blocks[0].header.height),
        (new_follower, EVICTED_HEIGHT)
    );
    context.supervisor.request_stop();
    context.supervisor.join_threads().unwrap();
}

#[test]
fn a_response_that_needs_an_evicted_block_delays_no_finalized_block() {
    let store = Arc::<MemoryStore>::default();
    let (context, [missing_block, stored_block, new_block]) = create_context(&store);
    let (supervisor, blocks) = (
        context.supervisor.clone(),
        context.log.get_block_store().clone(),
    );
    blocks.put_block(&stored_block).unwrap();
    let (chain, input) = supervisor.create_queue("chain", SMALL_QUEUE_BYTES);
    let (bulk, outputs) = supervisor.create_queue("bulk", SMALL_QUEUE_BYTES);
    let control = supervisor.create_queue("control", SMALL_QUEUE_BYTES).0;
    let queues = ChainQueues {
        input,
        control,
        bulk,
    };
    let finality = Arc::new(FinalityPublisher {
        receipts: supervisor.create_queue("receipts", SMALL_QUEUE_BYTES).0,
        bulk: queues.bulk.clone(),
        chain: chain.clone(),
        freshness: supervisor.create_queue("freshness", SMALL_QUEUE_BYTES).0,
        finalized_height: create_watch().0,
        is_finality_restored: create_watch().0,
        status: Arc::default(),
    });
    start_threads(context, queues, finality).unwrap();
    let upstream = PeerIndex(0);
    let answer_ranges = || {
        for output in outputs.drain_items() {
            if let BulkInput::Send { payload, .. } = output
                && let Ok(Message::Request(Request {
                    id,
                    query: Query::Range { .. },
                })) = Message::decode(&payload)
            {
                let response = Message::Response {
                    request_id: id,
                    blocks: vatrena_types::encode(&vec![&missing_block]).into(),
                };
                let BulkInput::Send { payload, .. } = response.address_to(upstream) else {
                    unreachable!("`address_to` returns `Send`");
                };
                chain.push_or_drop(ChainInput::Peer(PeerEvent::Message(upstream, payload)), 0);
            }
        }
    };
    let is_stored =
        |block: &FinalizedBlock| blocks.get_heights().contains_height(block.header.height);

    // Each read of the store blocks while this guard exists.
    let objects = store.objects.lock();
    store.call_count.store(0, Relaxed);
    chain.push_or_drop(ChainInput::Peer(PeerEvent::Connected(upstream)), 0);
    wait_until("the parent of the missing block is read", || {
        answer_ranges();
        store.call_count.load(Relaxed) > 0
    });
    chain.push_or_drop(ChainInput::Finalized(new_block.clone()), 0);
    wait_until("the new block is stored", || is_stored(&new_block));
    drop(objects);
    wait_until("the missing block is stored", || {
        answer_ranges();
        is_stored(&missing_block)
    });
    supervisor.request_stop();
    supervisor.join_threads().unwrap();
}
