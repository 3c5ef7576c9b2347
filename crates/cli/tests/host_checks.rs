//! The programs check the properties of their host instead of assuming them.

mod harness;

use std::path::Path;
use std::process::Command;

use harness::{Devnet, Output};

/// Prepares `vatrena` with `arguments`, to run in `directory` after `script` has changed its mounts.
fn create_isolated_command(directory: &Path, script: &str, arguments: &str) -> Command {
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--mount", "sh", "-c"])
        .args([&format!("{script} && exec \"$@\""), "sh"])
        .arg(env!("CARGO_BIN_EXE_vatrena"))
        .args(arguments.split_whitespace())
        .current_dir(directory);
    command
}

#[test]
#[ignore = "needs a user namespace"]
fn time_zones_need_no_database_on_the_host() {
    let devnet = Devnet::start(1);
    devnet.write_file("berlin.toml", "time_zone = 'Europe/Berlin'");
    for config in ["client.toml", "berlin.toml"] {
        let mut command = create_isolated_command(
            devnet.get_directory(),
            "mount -t tmpfs tmpfs /usr/share",
            &format!("balance alice --config {config}"),
        );
        Output::capture_command(command.env("TZ", "Etc/UTC")).assert_exit(0);
    }
}
