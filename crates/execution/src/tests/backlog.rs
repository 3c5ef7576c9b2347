//! A backlog that is read from the disk.

use vatrena_types::{Transaction, testing::derive_key};

use super::{append_payments, assert_matches_model, cluster::Cluster};

#[test]
fn large_batches_after_small_ones_execute_in_order() {
    let mut cluster = Cluster::new(3);
    append_payments(&mut cluster, 40);
    // A job that is sized for the small batches ends early at these.
    let mut sequences = 1_000_000..;
    for _ in 0..20 {
        let mut sign_payment = |_| {
            let payment =
                (cluster.network).sign_payment("alice", sequences.next().unwrap(), "bob", 1);
            Transaction::sign_body(*payment.get_body(), &[0; 60_000], &derive_key("alice")).unwrap()
        };
        let batches = (0..3).map(|lane| (lane, (0..2).map(&mut sign_payment).collect()));
        let batches = batches.collect();
        cluster.append_block(batches);
    }
    append_payments(&mut cluster, 20);
    cluster.start_nodes(0..3);
    cluster.run_until_complete();
    assert_matches_model(&mut cluster, 0);
}
