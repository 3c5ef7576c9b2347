//! The thread `chain-server`, on a log whose old headers are only in the object store.

use std::sync::atomic::Ordering::Relaxed;

use vatrena_replica::{Role, header_sync::message::Query};
use vatrena_storage::{
    BatchStore, DiskSpace, HeightStore, SealedLog, StoreOwner, TierConfig, TierWorker,
    initialize_store, inspect_store, restore_node,
};
use vatrena_testkit::{MemoryDisk, MemoryStore, wait_until};
use vatrena_types::{
    BlockHeader, CommitVote, Digest,
    testing::{TestNetwork, derive_key, extend_block},
};

use super::*;

fn open_sealed_log(disk: &MemoryDisk, store: &Arc<MemoryStore>) -> Arc<SealedLog> {
    let sealed_log = SealedLog::open(disk.get_path("/data"), store.clone(), Digest::ZERO).unwrap();
    initialize_store(&sealed_log).unwrap();
    sealed_log
}

/// Opens the log on `disk`, and appends `block`, which has no batch.
fn open_log(disk: &MemoryDisk, store: &Arc<MemoryStore>, block: &FinalizedBlock) -> FinalizedLog {
    let blocks = BlockStore::open(disk.get_path("/data/blocks")).unwrap();
    blocks.put_block(block).unwrap();
    let (_, batches, _) = BatchStore::open(disk.get_path("/data/batches"), 1).unwrap();
    let log = FinalizedLog::new(blocks, batches, block.header.height, 0);
    log.attach_sealed_log(Some(&open_sealed_log(disk, store)));
    log
}

/// Returns a log whose block 1 is only in `store`, and whose block 2 is on the disk.
fn create_restored_log(network: &TestNetwork, store: &Arc<MemoryStore>) -> FinalizedLog {
    let mut header = BlockHeader::create_genesis(&network.committee);
    let [old_block, new_block] = [(); 2].map(|()| {
        header = extend_block(&header, &[]);
        let certificate = network.certify_statement(CommitVote(header.get_ref()));
        FinalizedBlock {
            header: header.clone(),
            certificate: Some(certificate.into()),
        }
    });
    let (disk, interval) = (MemoryDisk::new(0), Duration::from_secs(1));
    let results = HeightStore::open(disk.get_path("/data/results")).unwrap();
    results.put_record(Height(1), b"results").unwrap();
    let config = TierConfig {
        owner: StoreOwner {
            member: None,
            key: derive_key("node").get_public_key(),
        },
        segment_bytes: 1 << 20,
        seal_interval: interval,
        backup_interval: interval,
        verify_interval: interval,
    };
    let mut worker = TierWorker::new(open_log(&disk, store, &old_block).into(), config).unwrap();
    for round in 0..10 {
        worker.run_round(round * interval, Some(&results), DiskSpace::default());
    }

    let disk = MemoryDisk::new(1);
    let (directory, sealed_log) = (disk.get_path("/data"), open_sealed_log(&disk, store));
    let inspection = inspect_store(&directory, &sealed_log).unwrap();
    let summary = restore_node(&directory, &sealed_log, inspection).unwrap();
    assert_eq!(summary.sealed_height, Height(1));
    open_log(&disk, store, &new_block)
}

#[test]
#[should_panic(expected = "the subscriber has waited for another peer's read of the store")]
fn a_range_that_waits_for_the_store_delays_no_subscriber() {
    let (network, store) = (TestNetwork::new(1), Arc::<MemoryStore>::default());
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
            peers: Default::default(),
            role: Role::Follower,
        }),
        log: create_restored_log(&network, &store).into(),
    };
    let supervisor = context.supervisor.clone();
    let (server, requests) = supervisor.create_queue("header_requests", SMALL_QUEUE_BYTES);
    let (bulk, responses) = supervisor.create_queue("bulk", SMALL_QUEUE_BYTES);
    let run_thread = move |_: &Supervisor| {
        run_server(&context, &requests, &bulk);
        Ok(())
    };
    supervisor.spawn_thread("chain-server", run_thread).unwrap();
    let send_request = |peer, query| server.push_or_drop((peer, Request { id: 1, query }), 0);
    let (new_follower, subscriber, old_height) = (PeerIndex(1), PeerIndex(2), Height(1));

    // Each read of the store blocks while this guard exists.
    let objects = store.objects.lock();
    store.call_count.store(0, Relaxed);
    let query = Query::Range {
        first_height: old_height,
        last_height: old_height,
    };
    send_request(new_follower, query);
    wait_until("the store is read", || store.call_count.load(Relaxed) > 0);
    let query = Query::Subscription {
        after_height: old_height,
    };
    send_request(subscriber, query);
    let (deadline, mut response) = (Instant::now() + Duration::from_secs(3), None);
    while response.is_none() && Instant::now() < deadline {
        response = responses.pop_with_timeout(STOP_CHECK_INTERVAL);
    }
    drop(objects);
    supervisor.request_stop();
    supervisor.join_threads().unwrap();
    assert!(
        matches!(response, Some(BulkInput::Send { peer, .. }) if peer == subscriber),
        "the subscriber has waited for another peer's read of the store"
    );
}
