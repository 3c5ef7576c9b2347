//! `member confirm-log` on the files that a killed node leaves.

use std::fs;

use vatrena_node::config::{NodeDirectory, read_genesis};
use vatrena_storage::BlockStore;
use vatrena_types::{BlockHeader, Height};

use super::*;

const KILLED: &str = "validator-0";

#[test]
fn log_of_a_node_killed_after_storing_a_change_ends_with_the_first_block_of_the_epoch() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--quota member-0=32");
    wait_for_voter(&cluster, KILLED, 1);
    stop_nodes(&mut cluster);
    let directory = NodeDirectory(cluster.get_path(KILLED));
    let mut genesis = read_genesis(&directory.get_genesis_path()).unwrap();
    vatrena_node::epochs::apply_stored_changes(&directory, &mut genesis).unwrap();
    let first = BlockHeader::create_genesis(&genesis.build_committee());
    let original_path = cluster.get_path("original-blocks");
    fs::rename(directory.get_blocks_directory(), &original_path).unwrap();
    let original = BlockStore::open(&original_path).unwrap();
    // These two files name later blocks.
    fs::remove_dir_all(directory.get_results_directory()).unwrap();
    fs::remove_file(directory.get_batches_directory().join("checkpoint")).unwrap();

    // The boundary block may be executed before it is stored.
    for last_height in [first.height - 1, first.height - 2] {
        let store = BlockStore::open(&directory.get_blocks_directory()).unwrap();
        for height in Height::iter_range(Height(1)..=last_height) {
            let block = original.get_block(height).unwrap().unwrap();
            store.put_block(&block).unwrap();
        }
        drop(store);
        let (hash, time_ms) = (first.get_hash(), vatrena_node::get_unix_time_ms());
        let command = format!("member confirm-log --dir {KILLED} --block-hash {hash}@{time_ms}");
        cluster.run_command(&command).assert_exit(0);
        fs::remove_dir_all(directory.get_blocks_directory()).unwrap();
    }
}

#[test]
fn transactions_after_the_last_checkpoint_count_as_stored() {
    let mut cluster = start_cluster(1);
    stop_nodes(&mut cluster);
    let [data, backup] = ["validator-0/data", "backup"].map(|path| cluster.get_path(path));
    copy_directory(&data, &backup);
    cluster.start_node(KILLED);
    for _ in 0..3 {
        cluster.run_command(PAY).assert_exit(0);
    }
    stop_nodes(&mut cluster);
    let command = format!("member confirm-log --dir {KILLED}");
    // Each line ends with the current time, after an `@`.
    let read_output = || {
        let output = cluster.run_command(&command).assert_exit(0).stdout;
        Vec::from_iter(output.lines().filter_map(|line| line.split('@').next())).join("\n")
    };
    let expected = read_output();

    // The checkpoint and the results lag behind the stored batches.
    copy_directory(&backup.join("results"), &data.join("results"));
    let checkpoint = "batches/checkpoint";
    fs::remove_file(data.join(checkpoint)).unwrap();
    if backup.join(checkpoint).exists() {
        fs::copy(backup.join(checkpoint), data.join(checkpoint)).unwrap();
    }
    assert_eq!(read_output(), expected);

    let segments = "batches/segments";
    copy_directory(&backup.join(segments), &data.join(segments));
    assert!(read_output().contains("the transactions are stored up to block"));
}
