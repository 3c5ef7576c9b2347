//! Each planted defect must be named by the audit.

use std::{fs, sync::Arc};

use bytes::Bytes;
use vatrena_ledger::ResultRecord;
use vatrena_storage::{BatchStore, ResultStore};
use vatrena_types::{
    BlockFields, BlockHeader, CommitVote, Outcome, Transaction, testing::TestNetwork,
};

use super::*;
use crate::tests::{
    append_payments,
    cluster::{Cluster, corrupt_segment},
};

fn create_cluster() -> Cluster {
    let mut cluster = Cluster::new(3);
    append_payments(&mut cluster, 20);
    cluster
}

fn create_executed_cluster() -> Cluster {
    let mut cluster = create_cluster();
    cluster.start_nodes([0, 1]);
    cluster.run_until_complete();
    cluster.stop_nodes().unwrap();
    cluster
}

fn audit_node(cluster: &Cluster) -> Result<AuditSummary> {
    audit_log(
        &cluster.network.genesis,
        &cluster.get_directory(0),
        NonZeroUsize::new(2).unwrap(),
        |_| {},
    )
}

#[track_caller]
fn assert_defect(cluster: &Cluster, expected: &str) {
    drop(cluster.write_log(0));
    let message = format!("{:#}", audit_node(cluster).unwrap_err());
    assert!(message.contains(expected), "{message}");
}

#[test]
fn intact_log_passes_with_or_without_its_results() {
    let cluster = create_executed_cluster();
    let summary = audit_node(&cluster).unwrap();
    assert_eq!(
        (
            summary.height,
            summary.finalized_height,
            summary.transaction_count
        ),
        (Height(20), Height(20), 17 * 6)
    );
    assert_eq!(
        (
            summary.commit_certificate_count,
            summary.result_certificate_count,
            summary.state_certificate_count
        ),
        (20, 20, 1)
    );
    assert_eq!(summary.block_hash, cluster.blocks[19].0.header.get_hash());

    fs::remove_dir_all(cluster.get_directory(0).get_results_directory()).unwrap();
    assert_eq!(
        audit_node(&cluster).unwrap(),
        AuditSummary {
            result_certificate_count: 0,
            state_certificate_count: 0,
            ..summary
        }
    );
}

#[test]
fn tail_after_a_crash_is_audited_as_far_as_it_is_stored_and_certified() {
    let mut cluster = create_cluster();
    let block_store = cluster.write_log(0).get_block_store().clone();
    append_payments(&mut cluster, 20);
    cluster.blocks[39].0.certificate = None;
    let (mut writer, _, _) =
        BatchStore::open(&cluster.get_directory(0).get_batches_directory(), 3).unwrap();
    for (block, batches) in &cluster.blocks[20..] {
        block_store.put_block(block).unwrap();
        let skipped_count = usize::from(block.header.height == 30);
        batches
            .iter()
            .skip(skipped_count)
            .for_each(|batch| _ = writer.append_batch(batch).unwrap());
    }
    writer.sync_batches().unwrap();
    drop((writer, block_store));
    let summary = audit_node(&cluster).unwrap();
    assert_eq!(
        (summary.height, summary.finalized_height),
        (Height(29), Height(39))
    );
}

#[test]
fn detects_defects_of_the_chain() {
    let mut cluster = create_cluster();
    Arc::make_mut(cluster.blocks[4].0.certificate.as_mut().unwrap()).signatures[1]
        .1
        .0[40] ^= 1;
    assert_defect(&cluster, "invalid commit certificate at height 5");

    let mut cluster = create_cluster();
    cluster.blocks[4].0.certificate = cluster.blocks[5].0.certificate.clone();
    assert_defect(
        &cluster,
        "the commit certificate at height 5 is for another block",
    );

    let mut cluster = create_cluster();
    let header = BlockHeader::new(BlockFields {
        round: 99,
        ..BlockFields::clone(&cluster.blocks[4].0.header)
    });
    cluster.blocks[4].0.certificate = Some(Arc::new(
        cluster
            .network
            .certify_statement(CommitVote(header.get_ref())),
    ));
    cluster.blocks[4].0.header = header;
    assert_defect(&cluster, "block 6 does not extend block 5");
}

#[test]
fn detects_defects_of_the_bodies() {
    let mut cluster = create_cluster();
    let original = *cluster.blocks[0].1[0].get_header();
    cluster.blocks[0].1[0] = Batch::seal_transactions(
        &cluster.network.signers[1],
        original.height,
        original.parent,
        Vec::new(),
    );
    assert_defect(
        &cluster,
        "the stored batch at height 1 of lane 1 is not the one that block 1 orders",
    );

    let mut cluster = create_cluster();
    let mut forged = cluster
        .network
        .sign_payment("alice", 1, "bob", 1)
        .get_bytes()
        .to_vec();
    *forged.iter_mut().nth_back(20).unwrap() ^= 1;
    cluster.append_block(vec![(
        2,
        vec![Transaction::decode(Bytes::from(forged)).unwrap()],
    )]);
    assert_defect(&cluster, "has an invalid signature");

    let mut cluster = create_cluster();
    cluster.append_block(vec![(
        2,
        vec![TestNetwork::new(1).sign_payment("alice", 1, "bob", 1)],
    )]);
    assert_defect(&cluster, "transaction is for network");

    let cluster = create_cluster();
    drop(cluster.write_log(0));
    corrupt_segment(&cluster.get_directory(0).get_batches_directory(), b"carol");
    assert_defect(&cluster, "cannot read the batch at height");
}

#[test]
fn detects_defects_of_the_results() {
    type PlantDefect = fn(&TestNetwork, &mut ResultRecord);
    let defects: [(PlantDefect, &str); 4] = [
        (
            |_, record| record.batches[0].outcomes[0] = Outcome::PayerFrozen,
            "the stored outcomes of block 20",
        ),
        (
            |_, record| {
                Arc::make_mut(&mut record.certificates.results)
                    .statement
                    .timestamp_ms += 1
            },
            "invalid result or state certificate at height 20",
        ),
        (
            |network, record| {
                let mut header = record.certificates.results.statement;
                header.results_root = Digest::ZERO;
                record.certificates.results = Arc::new(network.certify_statement(header));
            },
            "block 20 does not give the certified results",
        ),
        (
            |network, record| {
                let mut header = record.certificates.state.take().unwrap().statement;
                header.accounts_root = Digest::ZERO;
                record.certificates.state = Some(Arc::new(network.certify_statement(header)));
            },
            "block 20 does not give the certified state",
        ),
    ];
    for (plant_defect, expected) in defects {
        let cluster = create_executed_cluster();
        let store = ResultStore::open(&cluster.get_directory(0).get_results_directory()).unwrap();
        let mut record = store.read_record(Height(20)).unwrap().unwrap();
        plant_defect(&cluster.network, &mut record);
        store
            .write_record(&record.certificates, &record.batches)
            .unwrap();
        drop(store);
        assert_defect(&cluster, expected);
    }
}
