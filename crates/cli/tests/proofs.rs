//! Only a proof or a quorum makes a command report a final answer.

mod harness;

use harness::changes::{prepare_change, submit_change};
use harness::cluster::Cluster;
use harness::{Process, wait_until};

#[test]
fn scoped_log_is_merged_from_a_quorum_of_the_current_committee() {
    let mut cluster = Cluster::create_stopped(4);
    cluster.start_validators();
    let directory = cluster.get_path(".");
    let apply_change = |options: &str, members: &[&str]| {
        let members = Vec::from_iter(members.iter().map(|&name| (name, "client.toml".to_owned())));
        submit_change(&directory, &prepare_change(&directory, options, &members));
    };
    let count_sources = || {
        let reports = cluster
            .list_validators()
            .into_iter()
            .filter_map(|name| cluster.read_status(&name));
        reports
            .filter(|report| report.api.log_stream_count > 0)
            .count()
    };
    apply_change("--suspend member-3", &["member-0", "member-1", "member-2"]);
    (cluster.run_command("credential issue reader --scope read-own --member member-0"))
        .assert_exit(0);
    cluster
        .run_command("change export --output current.toml")
        .assert_exit(0);
    let config = "genesis = 'current.toml'\ncredential = 'reader.pem'";
    std::fs::write(directory.join("reader.toml"), config).unwrap();
    let reader = Process::spawn_command(
        &directory,
        "log --follow --transactions --json --config reader.toml",
    );
    wait_until("the reader prints a block", || {
        reader.read_output().contains("hash")
    });

    apply_change("--resume member-3", &["member-0", "member-1"]);
    wait_until("the reader has three sources", || count_sources() >= 3);
    cluster
        .run_command("pay --from alice --to bob --amount 17.25")
        .assert_exit(0);
    wait_until("the reader prints the payment", || {
        reader.read_output().contains("17.25")
    });
    for (index, line) in reader.read_output().lines().enumerate() {
        let block: serde_json::Value = serde_json::from_str(line).unwrap();
        assert_eq!(block["height"], index + 1);
    }
}
