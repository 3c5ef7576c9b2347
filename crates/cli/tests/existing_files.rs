//! Commands that create a directory keep the files that are already in it.

mod harness;

use std::fs;

use harness::Devnet;

const FOLLOWER_INIT: &str = "follower init --upstream member-0 --bulk-mbit-s 100";

#[test]
fn follower_init_keeps_an_accounts_file_that_is_already_in_its_directory() {
    let devnet = Devnet::start(1);
    let (root, accounts) = (devnet.get_directory(), devnet.read_file("accounts.csv"));
    fs::create_dir(root.join("copied")).unwrap();
    for name in ["genesis.toml", "accounts.csv"] {
        fs::copy(root.join(name), root.join("copied").join(name)).unwrap();
    }
    let init_follower = |arguments| devnet.run_command(&format!("{FOLLOWER_INIT} {arguments}"));
    init_follower("--dir copied --genesis copied/genesis.toml").assert_exit(0);
    assert_eq!(devnet.read_file("copied/accounts.csv"), accounts);

    // The first run links the file, so the second one finds the source's inode.
    init_follower("--dir repeated --genesis genesis.toml").assert_exit(0);
    fs::remove_file(root.join("repeated/node.key")).unwrap();
    init_follower("--dir repeated --genesis genesis.toml").assert_exit(0);
    assert_eq!(devnet.read_file("accounts.csv"), accounts);

    fs::create_dir(root.join("other")).unwrap();
    devnet.write_file("other/accounts.csv", "of another network");
    (init_follower("--dir other --genesis genesis.toml").assert_exit(1)).assert_contains("differs");
    assert_eq!(devnet.read_file("other/accounts.csv"), "of another network");
    assert!(!root.join("other/node.key").exists());
}

#[test]
fn devnet_refuses_a_directory_with_an_accounts_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("accounts.csv");
    fs::write(&path, "of another network").unwrap();
    let base_port = harness::reserve_ports(harness::PORTS_PER_NODE);
    let arguments = format!("devnet --dir . --validators 1 --base-port {base_port}");
    let mut process = harness::Process::spawn_command(directory.path(), &arguments);
    harness::wait_until("the devnet has started or exited", || {
        process.read_output().contains("ready") || !process.is_running()
    });
    assert_eq!(fs::read_to_string(&path).unwrap(), "of another network");
    assert_eq!(process.wait_for_exit().code(), Some(1));
}

#[test]
fn report_to_standard_output_keeps_the_content_of_a_redirected_file() {
    let devnet = harness::Devnet::start(1);
    let rows = "payer,payee,amount,payment_id\nalice,bob,1,INV-1";
    devnet.write_file("rows.csv", rows);
    let log_path = devnet.get_directory().join("payments.log");
    let mut log = std::fs::File::create(log_path).unwrap();
    std::io::Write::write_all(&mut log, b"an earlier report\n").unwrap();
    let arguments = "pay-file rows.csv --report /dev/stdout";
    let mut command = harness::create_command(devnet.get_directory(), arguments);
    assert!(command.stdout(log).status().unwrap().success());
    let content = devnet.read_file("payments.log");
    for expected in ["an earlier report", "1 settled", "line,status", "INV-1"] {
        assert!(content.contains(expected), "{content}");
    }
}

#[test]
fn report_to_an_inherited_descriptor_shares_its_file_and_offset() {
    let devnet = harness::Devnet::start(1);
    devnet.write_file(
        "rows.csv",
        "payer,payee,amount,payment_id\nalice,bob,1,INV-1",
    );
    let directory = devnet.get_directory();
    std::os::unix::fs::symlink("/dev/fd/3", directory.join("link")).unwrap();
    let mut wrong_results = Vec::new();
    for path in ["/dev/fd/3", "/proc/$$/fd/3", "link"] {
        let script = format!(
            "exec 3>log; echo before >&3; \"$0\" pay-file rows.csv --report {path}; echo after >&3"
        );
        let mut command = std::process::Command::new("sh");
        command.args(["-ec", &script, env!("CARGO_BIN_EXE_vatrena")]);
        let output = command.current_dir(directory).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let content = devnet.read_file("log");
        if !(content.starts_with("before\nline,status") && content.ends_with("\nafter\n")) {
            wrong_results.push((path, content));
        }
    }
    assert_eq!(wrong_results, []);
}
