//! Key files after repeated, concurrent, rejected and interrupted commands.

mod harness;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use harness::{Devnet, Output, run_command, wait_until};

const PAYMENT: &str = "pay --from alice --to bob --amount 1";

fn list_key_files(devnet: &Devnet, account: &str) -> Vec<String> {
    let entries = devnet.get_directory().join("keys").read_dir().unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut names = Vec::from_iter(
        names.filter(|name| name.starts_with(account) && !name.ends_with(".keyring")),
    );
    names.sort();
    names
}

fn show_key(devnet: &Devnet, name: &str) -> String {
    let output = devnet.run_command(&format!("key show keys/{name}"));
    output.assert_exit(0).stdout.trim().to_owned()
}

fn read_registered_key(devnet: &Devnet) -> String {
    let output = devnet.run_command("balance alice --json").assert_exit(0);
    output.parse_json()["key"].as_str().unwrap().to_owned()
}

#[test]
fn repeated_rotation_reports_the_first_outcome() {
    let devnet = Devnet::start(1);
    let (rotation, old_key) = (
        "account rotate-key alice --sequence 7",
        devnet.read_file("keys/alice.key"),
    );
    devnet.run_command(rotation).assert_exit(0);
    let new_key = devnet.read_file("keys/alice.key");
    let assert_repeated = || {
        (devnet.run_command(rotation).assert_exit(0)).assert_contains("nothing was done twice");
        assert_eq!(list_key_files(&devnet, "alice"), ["alice.key"]);
        assert_eq!(devnet.read_file("keys/alice.key"), new_key);
    };
    assert_repeated();

    // The state after a lost reply.
    let keys = devnet.get_directory().join("keys");
    fs::copy(keys.join("alice.key"), keys.join("alice.key.next")).unwrap();
    devnet.write_file("keys/alice.key", old_key);
    assert_repeated();

    let other_key = show_key(&devnet, "bob.key");
    (devnet.run_command(&format!("{rotation} --public-key {other_key}")))
        .assert_exit(3)
        .assert_contains("sequence_used");
}

#[test]
fn rotation_never_installs_the_key_of_an_earlier_attempt() {
    let devnet = Devnet::start(1);
    (devnet.run_command(&format!("{PAYMENT} --sequence 7"))).assert_exit(0);
    (devnet.run_command("account rotate-key alice --sequence 7")).assert_exit(3);
    assert_eq!(list_key_files(&devnet, "alice"), ["alice.key"]);

    (devnet.run_command("key generate keys/alice.key.next")).assert_exit(0);
    let stale_key = show_key(&devnet, "alice.key.next");
    (devnet.run_command("account rotate-key alice")).assert_exit(0);
    let registered_key = read_registered_key(&devnet);
    assert_ne!(registered_key, stale_key);
    assert_eq!(registered_key, show_key(&devnet, "alice.key"));
}

#[test]
fn concurrent_rotations_all_settle_and_keep_the_registered_key() {
    let devnet = Devnet::start(1);
    let directory = devnet.get_directory();
    std::thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| {
                let rotation = "account rotate-key alice --as-member --timeout 100";
                run_command(directory, rotation).assert_exit(0)
            });
        }
    });
    assert_eq!(read_registered_key(&devnet), show_key(&devnet, "alice.key"));
    assert_eq!(list_key_files(&devnet, "alice"), ["alice.key"]);
    let feed = devnet.run_command("feed --account alice").assert_exit(0);
    let keys = feed.stdout.split("sets the key of alice to ").skip(1);
    let keys = std::collections::BTreeSet::from_iter(keys.map(|text| &text[..64]));
    assert_eq!(keys.len(), 6, "{feed:?}");
}

#[test]
fn failed_write_of_a_key_blocks_no_command() {
    let devnet = Devnet::start(1);
    let mut command = Command::new("sh");
    command.current_dir(devnet.get_directory()).args([
        "-c",
        "ulimit -c 0; ulimit -f 0; exec \"$0\" account rotate-key alice",
        env!("CARGO_BIN_EXE_vatrena"),
    ]);
    assert_ne!(Output::capture_command(&mut command).exit_code, Some(0));
    assert!(!list_key_files(&devnet, "alice").contains(&"alice.key.next".to_owned()));

    // What version 0.4.0 left.
    for name in ["alice.key.next", "member-0.key.next", "dora.key"] {
        let path = devnet.get_directory().join("keys").join(name);
        fs::write(&path, "").unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
    }
    for arguments in [
        PAYMENT,
        "account rotate-key alice",
        "account open dora",
        PAYMENT,
    ] {
        devnet.run_command(arguments).assert_exit(0);
    }
}

#[test]
fn payment_with_only_the_scope_submit_finds_the_registered_key() {
    let mut devnet = Devnet::start(1);
    (devnet.run_command("credential issue gateway --scope submit")).assert_exit(0);
    devnet.write_file("gateway.toml", "credential = 'gateway.pem'");
    let payment = format!("{PAYMENT} --config gateway.toml");
    (devnet.run_command("key generate keys/alice.key.next")).assert_exit(0);
    devnet.run_command(&payment).assert_exit(0);

    // Another key directory makes the rotation, so that this one keeps both files.
    let key = show_key(&devnet, "alice.key.next");
    let directory = devnet.get_directory();
    fs::create_dir(directory.join("copy")).unwrap();
    fs::copy(
        directory.join("keys/alice.key"),
        directory.join("copy/alice.key"),
    )
    .unwrap();
    devnet.write_file("copy.toml", "key_directory = 'copy'");
    let rotation = format!("account rotate-key alice --public-key {key} --config copy.toml");
    devnet.run_command(&rotation).assert_exit(0);
    wait_until("the key is registered", || {
        read_registered_key(&devnet) == key
    });
    devnet.run_command(&payment).assert_exit(0);
    devnet.require_credentials();
    devnet.run_command(&payment).assert_exit(0);
}

#[test]
fn rejected_opening_leaves_no_key_file() {
    let devnet = Devnet::start(2);
    let directory = devnet.get_directory();
    for name in ["member-0.key", "alice.key"] {
        fs::remove_file(directory.join("keys").join(name)).unwrap();
    }
    for name in ["member-0", "alice"] {
        (devnet.run_command(&format!("account open {name}"))).assert_exit(3);
        assert!(!directory.join(format!("keys/{name}.key")).exists());
    }
    devnet.run_command("account open dora").assert_exit(0);
}

#[test]
fn key_file_in_place_of_a_toml_file_is_not_printed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, "key generate secret.key").assert_exit(0);
    let text = fs::read_to_string(path.join("secret.key")).unwrap();
    let (_, digits) = text.trim().split_once(':').unwrap();
    fs::write(path.join("node.toml"), &text).unwrap();
    fs::write(
        path.join("value.toml"),
        format!("timeout_s = '{}'", text.trim()),
    )
    .unwrap();
    for arguments in [
        "balance alice --config secret.key",
        "balance alice --config value.toml",
        "genesis show secret.key",
        "genesis assemble --name test --delta-ms 50 secret.key",
        "node --dir .",
    ] {
        let output = run_command(path, arguments).assert_exit(1);
        assert!(!output.stderr.contains(digits), "{output:?}");
        output.assert_contains("line 1");
    }
}

#[test]
fn rotation_without_the_signing_key_leaves_no_key_file() {
    let devnet = Devnet::start(2);
    fs::remove_file(devnet.get_directory().join("keys/member-0.key")).unwrap();
    (devnet.run_command("account rotate-key member-0")).assert_exit(1);
    assert_eq!(list_key_files(&devnet, "member-0.key"), [""; 0]);
    devnet.run_command("account open dora").assert_exit(0);
}

#[test]
fn command_that_fails_before_submission_deletes_its_key() {
    let devnet = Devnet::start(1);
    for command in ["rotate-key member-0", "open dora"] {
        (devnet.run_command(&format!("account {command} --receipt missing/receipt")))
            .assert_exit(1);
    }
    assert_eq!(list_key_files(&devnet, "member-0.key"), ["member-0.key"]);
    assert_eq!(list_key_files(&devnet, "dora"), [""; 0]);
}

#[test]
fn credential_is_signed_by_no_pending_key() {
    let mut devnet = Devnet::start(1);
    devnet.require_credentials();
    let issue_credential = |name: &str| {
        (devnet.run_command(&format!("credential issue {name} --scope read-all"))).assert_exit(0);
        devnet.write_file(
            &format!("{name}.toml"),
            format!("credential = '{name}.pem'"),
        );
    };
    let read_balance = |name| devnet.run_command(&format!("balance alice --config {name}.toml"));
    (devnet.run_command("key generate keys/member-0.key.next")).assert_exit(0);
    let key_paths = ["keys/member-0.key", "keys/member-0.key.next"];
    let (key, key_texts) = (
        show_key(&devnet, "member-0.key.next"),
        key_paths.map(|path| devnet.read_file(path)),
    );
    issue_credential("before");
    read_balance("before").assert_exit(0);
    (devnet.run_command(&format!("account rotate-key member-0 --public-key {key}"))).assert_exit(0);
    read_balance("before").assert_exit(1);

    // A rotation whose outcome was unknown leaves these files.
    for (path, text) in key_paths.into_iter().zip(key_texts) {
        fs::write(devnet.get_directory().join(path), text).unwrap();
        let permissions = fs::Permissions::from_mode(0o600);
        fs::set_permissions(devnet.get_directory().join(path), permissions).unwrap();
    }
    issue_credential("after");
    read_balance("after").assert_exit(0);
}

#[test]
fn settled_rotation_of_a_member_supersedes_its_pending_keys() {
    let devnet = Devnet::start(1);
    (devnet.run_command("key generate keys/member-0.key.next")).assert_exit(0);
    let stale_key = show_key(&devnet, "member-0.key.next");
    (devnet.run_command("account rotate-key member-0")).assert_exit(0);
    harness::changes::prepare_change(
        devnet.get_directory(),
        "--quota member-0=7",
        &[("member-0", "client.toml".to_owned())],
    );
    let name = format!("member-0.key.superseded-{stale_key}");
    assert_eq!(show_key(&devnet, &name), stale_key);
}

#[test]
fn pending_keys_of_a_member_stay_within_the_size_of_a_credential() {
    let mut devnet = Devnet::start(1);
    devnet.require_credentials();
    for number in 2..=33 {
        (devnet.run_command(&format!("key generate keys/member-0.key.next-{number}")))
            .assert_exit(0);
    }
    (devnet.run_command("account rotate-key member-0"))
        .assert_exit(1)
        .assert_contains("32 pending keys");
    devnet.run_command("account open dora").assert_exit(0);
}

#[test]
fn numbered_pending_key_is_found_without_other_key_files() {
    let mut devnet = Devnet::start(1);
    devnet.require_credentials();
    let keys = devnet.get_directory().join("keys");
    for name in ["alice.key", "member-0.key"] {
        fs::rename(keys.join(name), keys.join(format!("{name}.next-2"))).unwrap();
    }
    devnet.run_command(PAYMENT).assert_exit(0);
}

#[test]
fn opening_with_an_existing_key_creates_no_lock_file() {
    let devnet = Devnet::start(1);
    (devnet.run_command("key generate keys/dora.key")).assert_exit(0);
    // Unlike a file mode, this also prevents the superuser from creating the file.
    let lock_path = devnet.get_directory().join("keys/dora.key.lock");
    std::os::unix::fs::symlink("missing/lock", lock_path).unwrap();
    devnet.run_command("account open dora").assert_exit(0);
}
