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
