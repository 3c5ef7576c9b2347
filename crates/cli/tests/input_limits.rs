//! Every command refuses an endless input file.

mod harness;

use harness::{Devnet, Signal};

#[test]
fn endless_files_are_refused() {
    let mut devnet = Devnet::start(1);
    devnet.process.stop_with(Signal::TERM);
    for arguments in [
        "genesis show /dev/zero",
        "genesis assemble --name test --delta-ms 50 --out new.toml /dev/zero",
        "verify --genesis /dev/zero /dev/null",
        "verify --genesis genesis.toml /dev/zero",
        "evidence --genesis genesis.toml /dev/zero",
        "audit --genesis /dev/zero validator-0",
        "balance alice --config /dev/zero",
        "pay-file /dev/zero",
        "member approve /dev/zero",
    ] {
        let output = devnet.run_command(arguments);
        output.assert_exit(1).assert_contains("it has more than");
    }
}

#[test]
fn oversized_accounts_files_are_refused_in_bounded_memory() {
    let mut devnet = Devnet::start(1);
    devnet.process.stop_with(Signal::TERM);
    let path = devnet.get_directory().join("validator-0/accounts.csv");
    // Sparse files: one long line, and more than the limit.
    for size_bytes in [3 << 30, 1 << 40] {
        std::fs::remove_file(&path).unwrap();
        std::fs::File::create(&path)
            .unwrap()
            .set_len(size_bytes)
            .unwrap();
        let script = "ulimit -d 2097152; exec \"$0\" node --dir validator-0";
        let mut command = std::process::Command::new("sh");
        command.args(["-c", script, env!("CARGO_BIN_EXE_vatrena")]);
        let output = harness::Output::capture_command(command.current_dir(devnet.get_directory()));
        output.assert_exit(1).assert_contains("it has more than");
    }
}
