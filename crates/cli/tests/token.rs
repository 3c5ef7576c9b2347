//! Keys in a PKCS#11 token, following `docs/keys.md`.

mod harness;

use std::fs;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, Stdio};

use harness::{Output, PORTS_PER_NODE, Process, Signal, create_command, reserve_ports, wait_until};
use tempfile::TempDir;
use vatrena_keys::file::write_private_file;

const MODULE_PATH: &str = "/usr/lib/softhsm/libsofthsm2.so";
const PIN: &str = "739154";

/// A directory with a SoftHSM token, and with `token.toml` and `pin` for it.
struct TokenDirectory(TempDir);

impl TokenDirectory {
    fn create_token() -> Self {
        let directory = Self(tempfile::tempdir().unwrap());
        let path = directory.get_path();
        fs::create_dir(path.join("tokens")).unwrap();
        let config = format!("directories.tokendir = {}/tokens\n", path.display());
        directory.write_file("softhsm2.conf", &config);
        directory.write_file("pin", &format!("{PIN}\n"));
        let token = format!("module = {MODULE_PATH:?}\nlabel = \"bank\"\npin_file = \"pin\"\n");
        directory.write_file("token.toml", &token);
        // The PIN of this temporary token is no secret.
        let arguments = format!("--init-token --free --label bank --so-pin 000000 --pin {PIN}");
        (directory.capture_output(Command::new("softhsm2-util").args(arguments.split(' '))))
            .assert_exit(0);
        directory
    }

    fn get_path(&self) -> &Path {
        self.0.path()
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path().join(name)).unwrap()
    }

    fn write_file(&self, name: &str, text: &str) {
        let _ = fs::remove_file(self.get_path().join(name));
        write_private_file(&self.get_path().join(name), text).unwrap();
    }

    fn capture_output(&self, command: &mut Command) -> Output {
        Output::capture_command(command.env("SOFTHSM2_CONF", self.get_path().join("softhsm2.conf")))
    }

    fn run_command(&self, arguments: &str) -> Output {
        let mut command = create_command(self.get_path(), arguments);
        self.capture_output(command.env("VATRENA_CONFIG", "bank/client.toml"))
    }
}

#[test]
#[ignore = "needs Debian's softhsm2"]
fn member_issuer_and_account_keys_sign_in_a_token() {
    let directory = TokenDirectory::create_token();
    let run_command = |arguments: &str| directory.run_command(arguments).assert_exit(0);
    run_command(&format!(
        "member init --dir bank --name bank --host 127.0.0.1 --base-port {} --issue EUR:2 --token token.toml",
        reserve_ports(PORTS_PER_NODE)
    ));
    let output = run_command("genesis assemble --name test --delta-ms 50 bank/descriptor.toml");
    let chain_id = output.stdout.split_whitespace().last().unwrap();
    run_command(&format!(
        "member join --dir bank --genesis genesis.toml --chain-id {chain_id}"
    ));
    // The node has no SOFTHSM2_CONF, so it cannot use the token.
    let _node = Process::spawn_command(directory.get_path(), "node --dir bank");

    let rows: String = (1..=50)
        .map(|index| format!("alice,bob,0.{index:02}\n"))
        .collect();
    directory.write_file("rows.csv", &format!("payer,payee,amount\n{rows}"));
    let today = jiff::Timestamp::now().strftime("%F");
    for arguments in [
        "account open alice",
        "account open bob",
        "issue alice --amount 100",
        "pay --from alice --to bob --amount 10",
        "account rotate-key alice",
        &format!("pay-file rows.csv --batch-id rows --business-date {today}"),
        "credential issue payroll --scope read-own",
    ] {
        run_command(arguments);
    }
    directory.write_file("payroll.toml", "credential = \"payroll.pem\"");
    wait_until("the certified state has all payments", || {
        let output = run_command("balance bob --config payroll.toml");
        output.stdout.contains("bob: 22.75 EUR")
    });
    for name in ["bank", "issuer-eur", "alice", "bob"] {
        let text = directory.read_file(&format!("bank/keys/{name}.key"));
        assert!(text.starts_with("# vatrena-token-key-1\n"), "{text}");
        assert!(!text.contains(&format!("\"{PIN}")), "{text}");
    }

    directory.write_file("pin", "111111");
    (directory.run_command("pay --from alice --to bob --amount 1"))
        .assert_exit(1)
        .assert_contains("the PIN is incorrect");
}

#[test]
#[ignore = "needs Debian's softhsm2"]
fn key_files_refer_to_exactly_one_key_pair() {
    let directory = TokenDirectory::create_token();
    let read_output = |arguments| directory.run_command(arguments).assert_exit(0).stdout;
    let public_key = read_output("key generate first.key --token token.toml");
    assert_eq!(read_output("key show first.key"), public_key);
    assert_eq!(
        read_output("key link linked.key --token token.toml --label first.key"),
        public_key
    );

    let assert_error = |arguments, expected| {
        let output = directory
            .run_command(arguments)
            .assert_exit(1)
            .assert_contains(expected);
        assert!(!output.stderr.contains(PIN), "{output:?}");
    };
    assert_error("key generate first.key --token token.toml", "exists");
    assert_error(
        "key link a.key --token token.toml --label other",
        "0 Ed25519 keys match",
    );
    fs::remove_file(directory.get_path().join("first.key")).unwrap();
    read_output("key generate first.key --token token.toml");
    assert_error(
        "key link a.key --token token.toml --label first.key",
        "2 Ed25519 keys match",
    );

    let token = directory.read_file("token.toml");
    for (original, replacement, expected) in [
        ("\"bank\"", "\"other\"", "0 tokens have that label"),
        ("libsofthsm2", "missing", "cannot load module"),
        ("\"pin\"", "\"missing\"", "cannot use pin_file"),
        (
            "pin_file = \"pin\"",
            &format!("pin = \"{PIN}\""),
            "unknown field `pin`",
        ),
    ] {
        directory.write_file("changed.toml", &token.replace(original, replacement));
        assert_error("key generate a.key --token changed.toml", expected);
    }
    assert!(!directory.get_path().join("a.key").exists());
}

/// The handler closes the sessions, which no test can observe in SoftHSM.
#[test]
fn hangup_ends_a_command_through_its_handler_unless_the_parent_ignores_it() {
    for (disposition, expected_signal) in [
        (libc::SIG_DFL, libc::SIGHUP),
        (libc::SIG_IGN, libc::SIGTERM),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = create_command(directory.path(), "genesis show /dev/stdin");
        command.stdin(Stdio::piped());
        // SAFETY: `signal` is async-signal-safe.
        unsafe {
            command.pre_exec(move || {
                libc::signal(libc::SIGHUP, disposition);
                Ok(())
            })
        };
        let mut process = Process::spawn_prepared(directory.path(), command);
        wait_until("the command has installed its handler", || {
            let status = fs::read_to_string(format!("/proc/{}/status", process.get_pid())).unwrap();
            let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:"));
            u64::from_str_radix(mask.unwrap().trim(), 16).unwrap() >> (expected_signal - 1) & 1 == 1
        });
        process.send_signal(Signal::HUP);
        if expected_signal == libc::SIGTERM {
            process.send_signal(Signal::TERM);
        }
        assert_eq!(process.wait_for_exit().signal(), Some(expected_signal));
    }
}
