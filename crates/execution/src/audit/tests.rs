//! Each planted defect must be named by the audit.

use std::{fs, path::PathBuf, sync::Arc};

use vatrena_ledger::{BatchResults, BlockResults, ResultRecord};
use vatrena_storage::{BatchStore, BlockStore, LogGap, ResultStore};
use vatrena_types::{
    BlockFields, BlockHeader, CertifiedChange, Change, CommitVote, FinalizedBlock, Outcome,
    ResultHeader, VoteSetting,
    testing::{TestNetwork, derive_key, extend_block},
};

use super::*;
use crate::tests::{
    append_payments,
    cluster::{Cluster, corrupt_segment},
    forgeries::forge_signature,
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
        None,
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
fn forged_transaction_is_counted_and_is_a_defect_only_if_it_was_executed() {
    let mut cluster = Cluster::new(3);
    let forgery = forge_signature(&cluster.network.sign_payment("alice", 1, "bob", 1));
    cluster.append_block(vec![(2, vec![forgery])]);
    cluster.time_ms += 1_000;
    cluster.append_block(Vec::new());
    cluster.start_nodes([0, 1]);
    cluster.run_until_complete();
    cluster.stop_nodes().unwrap();
    let summary = audit_node(&cluster).unwrap();
    assert_eq!((summary.forged_count, summary.settled_count), (1, 0));

    let store = ResultStore::open(&cluster.get_directory(0).get_results_directory()).unwrap();
    let mut certificates = store.read_record(Height(1)).unwrap().unwrap().certificates;
    let batch_results = BatchResults::new(&cluster.blocks[0].1[0], vec![Outcome::Settled], false);
    let results = BlockResults::new(vec![batch_results]);
    let header = ResultHeader {
        results_root: results.get_root(),
        ..certificates.results.statement
    };
    certificates.results = Arc::new(cluster.network.certify_statement(header));
    store
        .write_record(&certificates, results.get_batches())
        .unwrap();
    drop(store);
    assert_defect(&cluster, "block 1 does not give the certified results");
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

/// Returns the path of the only segment of `store`, its contents, and the offset at which each record ends.
fn read_segment(cluster: &Cluster, store: &str) -> (PathBuf, Vec<u8>, Vec<usize>) {
    let directory = cluster.get_directory(0).get_data_directory().join(store);
    let path = directory.join("segments/0000000000.segment");
    let (contents, mut offsets) = (fs::read(&path).unwrap(), Vec::new());
    let mut offset = 20;
    while let Some(size) = contents.get(offset + 8..offset + 12) {
        offset += u32::from_le_bytes(size.try_into().unwrap()) as usize;
        offsets.push(offset);
    }
    (path, contents, offsets)
}

#[track_caller]
fn assert_audit_fails(cluster: &Cluster, expected: &str) {
    let message = format!("{:#}", audit_node(cluster).unwrap_err());
    assert!(message.contains(expected), "{message}");
}

#[test]
fn detects_a_flipped_bit_in_any_record_that_no_checkpoint_covers() {
    let cluster = create_executed_cluster();
    fs::remove_file(
        cluster
            .get_directory(0)
            .get_batches_directory()
            .join("checkpoint"),
    )
    .unwrap();
    for store in ["results", "blocks", "batches"] {
        let (path, contents, end_offsets) = read_segment(&cluster, store);
        for end_offset in end_offsets {
            let mut damaged = contents.clone();
            damaged[end_offset - 1] ^= 1;
            fs::write(&path, damaged).unwrap();
            assert_audit_fails(&cluster, &format!("to {end_offset} hold no intact record"));
        }
        fs::write(&path, contents).unwrap();
        // The results must not be the only evidence of the other stores' damage.
        _ = fs::remove_dir_all(cluster.get_directory(0).get_results_directory());
        assert_eq!(audit_node(&cluster).unwrap().height, Height(20));
    }
}

#[test]
fn detects_a_truncated_store_by_the_results() {
    let cluster = create_executed_cluster();
    fs::remove_file(
        cluster
            .get_directory(0)
            .get_batches_directory()
            .join("checkpoint"),
    )
    .unwrap();
    for (store, expected) in [
        ("blocks", "headers end at block 1"),
        ("batches", "is missing"),
    ] {
        let (path, contents, end_offsets) = read_segment(&cluster, store);
        fs::write(&path, &contents[..end_offsets[0]]).unwrap();
        assert_audit_fails(&cluster, expected);
        fs::write(&path, contents).unwrap();
    }
}

#[test]
fn passes_damage_that_the_node_has_repaired() {
    let cluster = create_executed_cluster();
    let (path, mut contents, end_offsets) = read_segment(&cluster, "blocks");
    contents[end_offsets[2] - 1] ^= 1;
    fs::write(path, contents).unwrap();
    drop(cluster.write_log(0));
    assert_eq!(audit_node(&cluster).unwrap().height, Height(20));
}

#[test]
fn refuses_a_node_that_has_not_chosen_a_snapshot() {
    let cluster = create_cluster();
    cluster.write_log(0).store_gap(LogGap::Undecided).unwrap();
    assert_audit_fails(&cluster, "has not fetched the log yet");
}

#[test]
fn a_boundary_is_checked_only_if_the_bodies_before_it_are_stored() {
    for lacks_body in [true, false] {
        let mut cluster = create_cluster();
        drop(cluster.write_log(0));
        if lacks_body {
            let payment = cluster.network.sign_payment("alice", 1_000, "bob", 1);
            cluster.append_block(vec![(0, vec![payment])]);
        }
        let parent = &cluster.blocks.last().unwrap().0.header;
        let (height, change) = (parent.height + 1, Digest::ZERO);
        let boundary = BlockHeader::new(BlockFields {
            child_setting: VoteSetting::EndOfEpoch { height, change },
            ..BlockFields::clone(&extend_block(parent, &[]))
        });
        let next = BlockHeader::new(BlockFields {
            view: 0,
            round: 0,
            timestamp_ms: boundary.timestamp_ms + 1,
            child_setting: VoteSetting::Wide,
            ..BlockFields::clone(&extend_block(&boundary, &[]))
        });
        let store = BlockStore::open(&cluster.get_directory(0).get_blocks_directory()).unwrap();
        for header in [parent.clone(), boundary, next] {
            let certificate = Some(Arc::new(
                cluster
                    .network
                    .certify_statement(CommitVote(header.get_ref())),
            ));
            store
                .put_block(&FinalizedBlock {
                    header,
                    certificate,
                })
                .unwrap();
        }
        drop(store);
        if lacks_body {
            let summary = audit_node(&cluster).unwrap();
            assert_eq!(
                (summary.height, summary.finalized_height),
                (Height(20), Height(23))
            );
        } else {
            assert_audit_fails(&cluster, "no quorum of members has approved");
        }
    }
}

/// A node that was removed while it was down learns of the change, and is served no other block.
#[test]
fn boundary_blocks_above_the_log_are_no_evidence_of_lost_headers() {
    let mut cluster = create_executed_cluster();
    append_payments(&mut cluster, 20);
    let get_block = |height: usize| &cluster.blocks[height - 1].0;
    let directory = cluster.get_directory(0);
    let store_block = |height| {
        let store = BlockStore::open(&directory.get_blocks_directory()).unwrap();
        store.put_block(get_block(height)).unwrap();
    };
    let (committee, boundary) = (&cluster.network.committee, get_block(24).header.clone());
    let change = CertifiedChange {
        change: Change {
            chain_id: committee.get_chain_id(),
            epoch: 1,
            expires_at_ms: u64::MAX,
            actions: Vec::new(),
        },
        certificate: Arc::new(cluster.network.certify_statement(ResultHeader {
            height: boundary.height,
            block_hash: boundary.get_hash(),
            timestamp_ms: boundary.timestamp_ms,
            results_root: Digest::ZERO,
        })),
        boundary,
    };
    let keys = ["a", "b", "c"].map(|label| Some(derive_key(label).get_public_key()));
    let successor = committee.create_successor(change.into(), keys.into());
    let open_log = |committee: &Committee| {
        (StoredLog::open(&directory, None, committee).map(|log| log.get_finalized_height()))
            .map_err(|error| format!("{error:#}"))
    };
    [24, 25].into_iter().for_each(store_block);
    assert_eq!(open_log(&successor), Ok(Height(20)));
    assert!((open_log(committee).unwrap_err()).contains("lacks the heights 21 to 23"));
    store_block(23);
    assert!((open_log(&successor).unwrap_err()).contains("lacks the heights 21 to 22"));
    [21, 22].into_iter().for_each(store_block);
    assert_eq!(open_log(&successor), Ok(Height(25)));
}
