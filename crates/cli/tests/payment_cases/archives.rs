//! Files that are sent while the archive is not mounted.

use std::fs;

use crate::harness::Signal;
use crate::harness::cluster::Cluster;
use crate::resending::create_message;

const VALIDATOR: &str = "validator-0";

#[test]
fn a_new_transaction_settles_although_the_marker_of_its_payer_is_archived() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    let send_transaction = |cluster: &Cluster, number: u64| {
        let ids = Vec::from_iter((0..30).map(|row| {
            format!("<InstrId>I-{number}-{row}</InstrId><TxId>T-{number}-{row}</TxId>")
        }));
        let message = create_message(&Vec::from_iter(ids.iter().map(|ids| (ids.as_str(), 1))))
            .replace(">acme<", ">alice<")
            .replace(">emma<", ">member-0.EUR<")
            .replace("BANKBBBB", "BANKAAAA");
        fs::write(cluster.get_path("message.xml"), message).unwrap();
        cluster.run_command("pay-file message.xml").assert_exit(0);
    };
    send_transaction(&cluster, 1);
    cluster.send_payments(300);
    cluster.cover_payments(VALIDATOR);
    cluster.archive_segments(VALIDATOR, "archive");
    cluster.stop_node(VALIDATOR, Signal::TERM);
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    cluster.start_node(VALIDATOR);
    send_transaction(&cluster, 2);
}
