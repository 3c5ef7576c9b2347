//! Restarts from the increments of a snapshot.

use std::{fs, path::PathBuf};

use vatrena_types::{
    Height, Operation,
    testing::{derive_key, get_euro, parse_account},
};

use super::{
    append_payments, assert_matches_model,
    cluster::{Cluster, list_files},
};

fn find_increment(cluster: &Cluster, index: usize, last_height: Height) -> Option<PathBuf> {
    let directory = cluster.get_directory(index).get_snapshot_directory();
    let paths = directory.exists().then(|| list_files(&directory))?;
    let suffix = format!("-{last_height}");
    (paths.into_iter()).find(|path| path.to_str().unwrap().ends_with(&suffix))
}

/// Runs all nodes to the end of the log, at which each writes an increment, and stops them.
fn write_increment(cluster: &mut Cluster) {
    cluster.start_nodes(0..3);
    cluster.run_until_complete();
    cluster.run_until(|cluster| {
        (0..3).all(|index| find_increment(cluster, index, cluster.get_height()).is_some())
    });
    cluster.stop_nodes().unwrap();
}

/// Appends 20 blocks, and has the nodes write one increment for them.
fn append_increment(cluster: &mut Cluster) {
    append_payments(cluster, 20);
    let blocks = cluster.blocks.iter().rev().take(20);
    let batches = blocks.flat_map(|(_, batches)| batches);
    cluster.increment_interval_transactions = batches
        .map(|batch| batch.get_transactions().len() as u64)
        .sum();
    write_increment(cluster);
}

/// Returns stopped nodes with a snapshot at height 20, and increments up to 40, 60 and 80.
fn create_cluster_with_increments() -> Cluster {
    let mut cluster = Cluster::new(3);
    cluster.snapshot_interval_blocks = 20;
    append_payments(&mut cluster, 20);
    cluster.start_nodes(0..3);
    cluster.run_until(|cluster| {
        (0..3).all(|index| cluster.get_node(index).snapshot_height.get() == 20)
    });
    cluster.stop_nodes().unwrap();
    cluster.snapshot_interval_blocks = 1_000;
    (0..3).for_each(|_| append_increment(&mut cluster));
    cluster.increment_interval_transactions = u64::MAX;
    cluster
}

fn list_resumed_heights(cluster: &Cluster) -> [u64; 3] {
    [0, 1, 2].map(|index| cluster.get_node(index).settlements.shared.resumed_height.0)
}

#[test]
fn restart_replays_no_block_of_an_increment_and_a_snapshot_replaces_them() {
    let mut cluster = create_cluster_with_increments();
    append_payments(&mut cluster, 20);
    cluster.snapshot_interval_blocks = 100;
    cluster.start_nodes(0..3);
    assert_eq!(list_resumed_heights(&cluster), [80; 3]);
    cluster.run_until_complete();
    assert_matches_model(&mut cluster, 0);
    cluster.run_until(|cluster| cluster.get_node(0).snapshot_height.get() == 100);
    let directory = cluster.get_directory(0).get_snapshot_directory();
    assert_eq!(
        list_files(&directory),
        ["current", "previous"].map(|name| directory.join(name))
    );
}

#[test]
fn restart_resumes_before_a_corrupt_or_missing_increment() {
    let mut cluster = create_cluster_with_increments();
    let find_path = |index, height| find_increment(&cluster, index, Height(height)).unwrap();
    fs::write(find_path(0, 80), [1]).unwrap();
    fs::remove_file(find_path(1, 60)).unwrap();
    cluster.start_nodes(0..2);
    assert_eq!(
        [0, 1].map(|index| cluster.get_node(index).settlements.shared.resumed_height.0),
        [60, 40]
    );
    cluster.run_until_complete();
    assert_matches_model(&mut cluster, 1);
}

#[test]
fn increments_continue_the_opening_accounts_if_they_yield_the_certified_root() {
    let mut cluster = Cluster::new(3);
    cluster.increment_interval_transactions = 1;
    let key = derive_key("erin").get_public_key();
    let account = parse_account("erin");
    let operations = [
        (
            "member-0",
            Operation::OpenAccount {
                account,
                currency: get_euro(),
                key,
            },
        ),
        ("issuer-eur", Operation::Issue { account, amount: 7 }),
        (
            "issuer-eur",
            Operation::Issue {
                account: parse_account("bob"),
                amount: 1,
            },
        ),
    ];
    for ((signer, operation), sequence) in operations.into_iter().zip(1..) {
        let transaction = cluster.network.sign_operation(signer, sequence, operation);
        cluster.append_block(vec![(0, vec![transaction])]);
        write_increment(&mut cluster);
    }
    // The third increment of node 0 claims to have the changes of the second too.
    fs::remove_file(find_increment(&cluster, 0, Height(2)).unwrap()).unwrap();
    let path = find_increment(&cluster, 0, Height(3)).unwrap();
    fs::rename(&path, path.with_file_name("increment-1-3")).unwrap();

    cluster.start_nodes(0..3);
    assert_eq!(list_resumed_heights(&cluster), [0, 3, 3]);
    cluster.run_until_complete();
    for index in 0..3 {
        let proof = super::prove_account(&cluster, index, "erin").unwrap();
        assert_eq!(proof.account.balance, 7);
    }
}
