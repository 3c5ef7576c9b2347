//! Feeds of validators that have evicted different parts of their feed indexes.

use std::{fs, ops::Range, sync::Arc, time::Duration};

use vatrena_node::{
    config::NodeDirectory,
    store::{StoreConfig, initialize_store},
};
use vatrena_storage::{
    SealedLog,
    feed_index::{BlockPostings, FeedIndex},
};
use vatrena_testkit::MemoryStore;
use vatrena_types::{Digest, FeedCursor, Height};

use crate::{
    cluster::{Cluster, VALIDATOR_COUNT, wait_for_value},
    feeds::{create_single_node_client, describe_entries, open_feed, select_account},
    harness::get_node_directory,
};

const STORE_DIRECTORY: &str = "store";

/// Replaces the feed index of a stopped node with one evicted run without postings for each of `heights`.
fn write_evicted_runs(directory: &NodeDirectory, chain_id: Digest, heights: Range<u64>) {
    let (store_path, store) = (
        directory.0.join(STORE_DIRECTORY),
        Arc::<MemoryStore>::default(),
    );
    let identity = fs::read(store_path.join("identity")).unwrap();
    (store.objects.lock()).insert("identity".into(), identity.into());
    let sealed_log =
        SealedLog::open(directory.get_data_directory(), store.clone(), chain_id).unwrap();
    sealed_log.check_store().unwrap();
    let index_directory = directory.get_feed_index_directory();
    fs::remove_dir_all(&index_directory).unwrap();
    let index =
        FeedIndex::open_with_store(index_directory, Height::MAX, Some(&sealed_log)).unwrap();
    for height in heights {
        (index.fill_gap(Height(height), &[BlockPostings::default()])).unwrap();
        assert!(index.evict_run(0, || false).unwrap());
    }
    for (name, contents) in store.objects.lock().iter() {
        let path = store_path.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
}

#[tokio::test]
async fn a_node_with_a_local_feed_index_serves_what_its_witnesses_have_evicted() {
    const RUN_COUNT: u64 = 10;
    let mut cluster = Cluster::start().await;
    let get_directory = |index| get_node_directory(cluster.directory.path(), index);
    let witnesses = Vec::from_iter((0..VALIDATOR_COUNT - 1).map(get_directory));
    for (index, directory) in witnesses.iter().enumerate() {
        cluster.edit_config(index, |config| {
            config.store = Some(StoreConfig {
                location: STORE_DIRECTORY.into(),
                seal_interval_s: 1,
                ..StoreConfig::default()
            });
        });
        initialize_store(directory).unwrap();
    }
    cluster.restart_nodes();
    let first_height = cluster.client.get_high_water_mark() + 1;
    for sequence in 1..=RUN_COUNT + 1 {
        let payee = if sequence > RUN_COUNT { "bob" } else { "alice" };
        let payment = cluster.network.sign_payment("alice", sequence, payee, 1);
        cluster.settle_transaction(payment).await;
    }
    for directory in &witnesses {
        let path = directory.0.join(STORE_DIRECTORY).join("checkpoints");
        wait_for_value("the store is in use", async || path.exists().then_some(())).await;
    }
    cluster.stop_nodes();
    let chain_id = cluster.network.committee.get_chain_id();
    for directory in &witnesses {
        write_evicted_runs(directory, chain_id, first_height..first_height + RUN_COUNT);
    }
    cluster.restart_nodes();
    for index in 0..VALIDATOR_COUNT as u16 {
        cluster.wait_for_validator(index).await;
    }

    // A busy host can fail a read. A page that needs more than this timeout fails all of them.
    let client = create_single_node_client(&cluster, Duration::from_secs(3));
    let start = FeedCursor::from_height(Height(first_height));
    let mut reader = open_feed(&client, select_account("bob"), start);
    let mut entries = Vec::new();
    while entries.is_empty() {
        let description = "a page is certified over the evicted runs of the witnesses";
        let page = wait_for_value(description, async || reader.read_page().await.ok()).await;
        entries.extend_from_slice(&page.entries);
    }
    assert_eq!(
        describe_entries(&entries),
        [format!("alice {}", RUN_COUNT + 1)]
    );
}
