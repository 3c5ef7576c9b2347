//! No node runs on a link rate that its operator has not stated.

mod harness;

use std::fs;

use harness::run_command;

#[test]
fn link_rate_is_required_by_member_init_and_in_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let init = "member init --dir bank --name bank --host bank.example";
    run_command(directory.path(), init)
        .assert_exit(2)
        .assert_contains("--bulk-mbit-s is required");
    assert!(!directory.path().join("bank").exists());

    run_command(directory.path(), &format!("{init} --bulk-mbit-s 300")).assert_exit(0);
    let path = directory.path().join("bank/node.toml");
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains("bulk_mbit_s = 300\n"));

    fs::write(&path, text.replace("bulk_mbit_s = 300\n", "")).unwrap();
    let error = vatrena_node::config::NodeConfig::read_file(&path).unwrap_err();
    assert!(format!("{error:#}").contains("bulk_mbit_s is missing"));
}
