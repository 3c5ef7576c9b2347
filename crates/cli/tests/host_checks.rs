//! The programs check the properties of their host instead of assuming them.

mod harness;

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use harness::{Devnet, Output, Process, Signal, create_command, wait_until};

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

const NODE_ARGUMENTS: &str = "node --dir validator-0";

/// Returns a network of one validator that has settled a payment, and has stopped.
fn create_stopped_network() -> Devnet {
    let mut devnet = Devnet::start(1);
    (devnet.run_command("pay --from alice --to bob --amount 1")).assert_exit(0);
    devnet.process.stop_with(Signal::TERM);
    devnet
}

fn append_to_config(devnet: &Devnet, text: &str) {
    let config = devnet.read_file("validator-0/node.toml");
    devnet.write_file("validator-0/node.toml", config + text);
}

/// Starts `command`, and waits until the node has started or exited.
fn start_node(devnet: &Devnet, command: Command) -> Process {
    let mut process = Process::spawn_prepared(devnet.get_directory(), command);
    wait_until("the node starts or exits", || {
        process.read_output().contains("the node has started") || !process.is_running()
    });
    process
}

fn get_mode(path: &Path) -> u32 {
    path.metadata().unwrap().mode() & 0o777
}

#[test]
#[ignore = "needs a user namespace"]
fn volatile_data_is_refused_unless_the_network_is_local() {
    let devnet = create_stopped_network();
    let start_on_tmpfs = |options: &str| {
        let script = "mount -t tmpfs tmpfs validator-0/data";
        let arguments = format!("{NODE_ARGUMENTS} {options}");
        let command = create_isolated_command(devnet.get_directory(), script, &arguments);
        let mut process = start_node(&devnet, command);
        let output = process.read_output();
        assert!(output.contains("volatile tmpfs"), "{output}");
        process.is_running()
    };
    assert!(start_on_tmpfs(""));
    // A sole validator connects to no address, and only a literal one counts as loopback.
    let genesis = devnet.read_file("validator-0/genesis.toml");
    devnet.write_file(
        "validator-0/genesis.toml",
        genesis.replace("127.0.0.1", "localhost"),
    );
    assert!(!start_on_tmpfs(""));
    assert!(start_on_tmpfs("--allow-volatile-data"));
}

#[test]
#[ignore = "needs a user namespace"]
fn memory_settings_follow_the_limit_of_the_control_group() {
    let devnet = create_stopped_network();
    let script = "mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory \
        && echo 4294967296 | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes";
    let command = create_isolated_command(devnet.get_directory(), script, NODE_ARGUMENTS);
    let output = start_node(&devnet, command).read_output();
    assert!(
        output.contains("limit_mib=4096 id_filter_mib=334"),
        "{output}"
    );
}

#[test]
fn payment_data_is_private_under_any_umask() {
    let devnet = create_stopped_network();
    let get_path = |name: &str| devnet.get_directory().join(name);
    let create_command_without_umask = |arguments: &str| {
        let mut command = Command::new("sh");
        command
            .args([
                "-c",
                "umask 0 && exec \"$@\"",
                "sh",
                env!("CARGO_BIN_EXE_vatrena"),
            ])
            .args(arguments.split_whitespace())
            .current_dir(devnet.get_directory());
        command
    };
    fs::create_dir(get_path("store")).unwrap();
    append_to_config(
        &devnet,
        "[store]\nlocation = '../store'\nseal_interval_s = 1\n",
    );
    (devnet.run_command("store init --dir validator-0")).assert_exit(0);
    fs::set_permissions(get_path("validator-0/data"), Permissions::from_mode(0o755)).unwrap();
    let _node = start_node(&devnet, create_command_without_umask(NODE_ARGUMENTS));
    assert_eq!(get_mode(&get_path("validator-0/data")), 0o700);

    devnet.write_file("rows.csv", "payer,payee,amount,payment_id\nalice,bob,1,P-1");
    for (name, arguments) in [
        ("receipt", "pay --from alice --to bob --amount 1 --receipt"),
        ("report", "pay-file rows.csv --report"),
        ("statement", "statement alice --out"),
    ] {
        let mut command = create_command_without_umask(&format!("{arguments} {name}"));
        Output::capture_command(&mut command).assert_exit(0);
        assert_eq!(get_mode(&get_path(name)), 0o600, "{name}");
    }
    let list_segments = |options: &[&str]| {
        let mut command = Command::new("find");
        command.arg(get_path("store")).args(["-name", "*.segment"]);
        Output::capture_command(command.args(options)).stdout
    };
    wait_until("a segment is sealed", || !list_segments(&[]).is_empty());
    assert_eq!(list_segments(&["-perm", "/077"]), "");
}

#[test]
fn a_crashed_node_dumps_no_core() {
    let devnet = create_stopped_network();
    let mut command = Command::new("sh");
    command
        .args([
            "-c",
            "ulimit -c $(ulimit -H -c) && exec \"$@\"",
            "sh",
            env!("CARGO_BIN_EXE_vatrena"),
        ])
        .args(NODE_ARGUMENTS.split_whitespace())
        .current_dir(devnet.get_directory());
    let status = start_node(&devnet, command).stop_with(Signal::ABORT);
    assert_eq!(status.signal(), Some(Signal::ABORT.as_raw()));
    assert!(!status.core_dumped());
}

#[test]
#[ignore = "needs a user namespace"]
fn a_key_that_root_owns_may_be_readable_by_its_group() {
    let devnet = Devnet::start(1);
    let path = devnet.get_directory().join("keys/alice.key");
    for (mode, exit_code) in [(0o440, 0), (0o660, 1), (0o444, 1)] {
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        let arguments = "pay --from alice --to bob --amount 1";
        let mut command = create_isolated_command(devnet.get_directory(), "true", arguments);
        Output::capture_command(&mut command).assert_exit(exit_code);
    }
}

/// Returns the address of a server that answers every request with 403, and the count of those requests.
fn start_refusing_server() -> (SocketAddr, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, request_count) = (
        listener.local_addr().unwrap(),
        Arc::<AtomicUsize>::default(),
    );
    let counter = request_count.clone();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            counter.fetch_add(1, Ordering::SeqCst);
            _ = stream.read(&mut [0; 8_192]);
            _ = stream.write_all(
                b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
            );
        }
    });
    (address, request_count)
}

fn create_store_command(devnet: &Devnet) -> Command {
    let mut command = create_command(devnet.get_directory(), "store init --dir validator-0");
    command.env_clear();
    command.envs([
        ("AWS_ACCESS_KEY_ID", "node"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
    ]);
    command
}

#[test]
fn no_environment_variable_redirects_the_store() {
    let devnet = create_stopped_network();
    let [(configured, configured_count), (other, other_count)] =
        [(); 2].map(|()| start_refusing_server());
    append_to_config(
        &devnet,
        &format!(
            "[store]\nlocation = 's3://ledger/a'\nendpoint = 'http://{configured}'\nenvironment_credentials = true\n"
        ),
    );
    let mut command = create_store_command(&devnet);
    Output::capture_command(command.env("AWS_ENDPOINT_URL_S3", format!("http://{other}")))
        .assert_exit(1);
    assert_eq!(other_count.load(Ordering::SeqCst), 0);
    assert_ne!(configured_count.load(Ordering::SeqCst), 0);
}

#[test]
fn a_store_needs_root_certificates_and_private_credentials() {
    let devnet = create_stopped_network();
    let (address, _) = start_refusing_server();
    append_to_config(
        &devnet,
        &format!(
            "[store]\nlocation = 's3://ledger/a'\nendpoint = 'https://{address}'\ncredentials_file = '../s3.toml'\n"
        ),
    );
    devnet.write_file(
        "s3.toml",
        "access_key_id = 'node'\nsecret_access_key = 'secret'",
    );
    devnet.write_file("empty.pem", "");
    for (mode, expected) in [(0o644, "its mode is 644"), (0o600, "no root certificates")] {
        fs::set_permissions(
            devnet.get_directory().join("s3.toml"),
            Permissions::from_mode(mode),
        )
        .unwrap();
        let mut command = create_store_command(&devnet);
        (Output::capture_command(command.env("SSL_CERT_FILE", "empty.pem")).assert_exit(1))
            .assert_contains(expected);
    }
}

#[test]
#[ignore = "needs strace"]
fn a_store_without_hard_links_names_that_requirement() {
    let devnet = create_stopped_network();
    fs::create_dir(devnet.get_directory().join("store")).unwrap();
    append_to_config(&devnet, "[store]\nlocation = '../store'\n");
    let mut command = Command::new("strace");
    command
        .args("-f -o /dev/null -e trace=linkat -e inject=linkat:error=EOPNOTSUPP".split(' '))
        .args([
            env!("CARGO_BIN_EXE_vatrena"),
            "store",
            "init",
            "--dir",
            "validator-0",
        ])
        .current_dir(devnet.get_directory());
    (Output::capture_command(&mut command).assert_exit(1)).assert_contains("hard links");
}

#[test]
fn a_node_is_alive_and_not_ready_during_a_long_start() {
    let devnet = create_stopped_network();
    // Opening a pipe without a writer blocks the start.
    let path = devnet.get_directory().join("validator-0/node.key");
    fs::remove_file(&path).unwrap();
    assert!(
        Command::new("mkfifo")
            .args(["-m", "600"])
            .arg(path)
            .status()
            .unwrap()
            .success()
    );
    let node = Process::spawn_command(devnet.get_directory(), NODE_ARGUMENTS);
    let fetch_path = |path: &str| {
        let mut stream = TcpStream::connect(("127.0.0.1", devnet.base_port + 3)).ok()?;
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
        std::io::read_to_string(stream).ok()
    };
    wait_until("the node is alive", || {
        fetch_path("/health").is_some_and(|text| text.contains(" 200 "))
    });
    assert!(fetch_path("/ready").unwrap().contains(" 503 "));
    (devnet
        .run_command("status --dir validator-0")
        .assert_exit(1))
    .assert_contains("the node is starting");
    assert!(!node.read_output().contains("the node has started"));
}

#[test]
fn a_node_of_a_real_network_warns_about_its_keys_and_a_missing_store() {
    let devnet = create_stopped_network();
    let directory = devnet.get_directory();
    fs::rename(directory.join("keys"), directory.join("validator-0/keys")).unwrap();
    let genesis = devnet.read_file("validator-0/genesis.toml");
    for (host, is_warned) in [("127.0.0.1", false), ("localhost", true)] {
        devnet.write_file(
            "validator-0/genesis.toml",
            genesis.replace("127.0.0.1", host),
        );
        let command = create_command(
            directory,
            &format!("{NODE_ARGUMENTS} --allow-volatile-data"),
        );
        let output = start_node(&devnet, command).read_output();
        for warning in [
            "member-0.key can move",
            "issuer-eur.key can move",
            "no [store]",
        ] {
            assert_eq!(output.contains(warning), is_warned, "{output}");
        }
    }
}

#[test]
fn a_node_logs_a_refused_handshake() {
    let devnet = Devnet::start(1);
    let mut stream = TcpStream::connect(("127.0.0.1", devnet.base_port + 2)).unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    wait_until("the handshake is logged", || {
        (devnet.read_file("validator-0/node.log")).contains("the TLS handshake of a client")
    });
}

#[test]
#[ignore = "needs a user namespace"]
fn every_volatile_file_system_is_found_whatever_the_names_of_the_mounts() {
    let devnet = create_stopped_network();
    let overlay = "mkdir -p lower upper work && mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work,volatile";
    for (mount, expected) in [
        ("mount -t tmpfs tmpfs", "volatile tmpfs"),
        ("mount -t ramfs ramfs", "volatile ramfs"),
        (overlay, "volatile overlay"),
    ] {
        let script = format!(
            "name=$(printf '\\377') && mkdir -p $name 'a b' && mount -t tmpfs tmpfs $name && {mount} 'a b' \
             && rm -r validator-0/data && ln -s '../a b' validator-0/data"
        );
        let command = create_isolated_command(devnet.get_directory(), &script, NODE_ARGUMENTS);
        let output = start_node(&devnet, command).read_output();
        assert!(output.contains(expected), "{output}");
    }
}
