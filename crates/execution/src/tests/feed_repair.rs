//! Which reads of a batch request its repair, and which of those requests are required.

use std::fs;

use vatrena_storage::{BatchStore, RepairPriority};
use vatrena_types::Height;

use super::append_payments;
use super::cluster::{Cluster, corrupt_segment, list_files};

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(1);
    append_payments(&mut cluster, 20);
    cluster.start_nodes(0..1);
    cluster.run_until_complete();
    cluster
}

#[test]
fn feed_indexer_requires_a_corrupt_batch_and_a_client_does_not() {
    let mut cluster = start_cluster();
    let batch = &cluster.blocks[0].1[0];
    let position = (batch.get_id().lane, batch.get_id().height);
    let batches_directory = cluster.get_directory(0).get_batches_directory();
    corrupt_segment(&batches_directory, batch.get_bytes());
    let settlements = &cluster.get_node(0).settlements;
    let take_repairs = || settlements.log.take_corrupt_batches();

    assert!(settlements.read_batch(position).is_err());
    assert_eq!(
        take_repairs(),
        [(position, RepairPriority::Optional)].into()
    );
    assert!(settlements.read_postings(Height(1)).is_none());
    assert_eq!(take_repairs(), [(position, RepairPriority::Index)].into());
    cluster.stop_nodes().unwrap();
}

#[test]
fn feed_indexer_requests_no_batch_of_an_unmounted_archive() {
    let mut cluster = start_cluster();
    let batches_directory = cluster.get_directory(0).get_batches_directory();
    cluster.stop_nodes().unwrap();
    // Each batch closes a segment, so the first segment can be archived.
    let (mut writer, ..) = BatchStore::open_with_segment_bytes(&batches_directory, 1, 1).unwrap();
    writer.append_batch(&cluster.blocks[0].1[0]).unwrap();
    let lane_height = cluster.blocks.last().unwrap().0.header.lanes[0].height;
    (writer.write_checkpoint(cluster.get_height(), &[lane_height])).unwrap();
    drop(writer);
    let path = batches_directory.join("archive");
    vatrena_testkit::archive_segment(&list_files(&batches_directory.join("segments"))[0], &path);
    cluster.start_nodes(0..1);
    cluster.run_until_complete();
    fs::remove_dir_all(path).unwrap();
    // The cached descriptor stays readable until it expires.
    cluster.run_until(|cluster| {
        let settlements = &cluster.get_node(0).settlements;
        settlements.read_postings(Height(1)).is_none()
    });
    let repairs = cluster.get_node(0).settlements.log.take_corrupt_batches();
    assert_eq!(repairs, [].into());
    cluster.stop_nodes().unwrap();
}
