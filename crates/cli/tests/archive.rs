//! `vatrena archive` under another user than the node's.

mod harness;

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::os::unix::process::CommandExt;
use std::process::Command;

use harness::cluster::Cluster;
use harness::{Output, Process, Signal};

const NODE: &str = "validator-0";
const NOBODY_ID: u32 = 65_534;

/// A test that does not run as root has only its own user, and checks the same for that one.
#[test]
fn the_node_can_read_what_root_archives_and_reports_what_it_cannot_read() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.send_payments(300);
    cluster.cover_payments(NODE);
    cluster.stop_node(NODE, Signal::TERM);
    let directory = cluster.get_path("");
    let set_mode = |path, mode| fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    let run_script = |script: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", script, env!("CARGO_BIN_EXE_vatrena")]);
        Output::capture_command(command.current_dir(&directory))
    };
    // The node's user may be unable to reach the binary by its path.
    let mut node_command = Command::new("/proc/self/fd/0");
    node_command.stdin(File::open(env!("CARGO_BIN_EXE_vatrena")).unwrap());
    node_command
        .args(["node", "--dir", NODE])
        .current_dir(&directory);
    if rustix::process::geteuid().is_root() {
        set_mode(directory.clone(), 0o755);
        run_script(&format!("chown -R {NOBODY_ID}:{NOBODY_ID} {NODE}")).assert_exit(0);
        node_command.uid(NOBODY_ID).gid(NOBODY_ID);
    }
    let archive_segments = |target: &str| {
        run_script(&format!(
            "umask 077; exec \"$0\" archive --dir {NODE} --keep 0 --init --to {target}"
        ))
    };
    let first_segment = cluster
        .list_files("validator-0/data/batches/segments")
        .remove(0);

    run_script("mkdir -m 500 closed").assert_exit(0);
    archive_segments("closed")
        .assert_exit(1)
        .assert_contains("who owns the node's data");
    assert!(first_segment.exists());

    // The node's user places links to directories that it cannot write.
    let create_link = |target: &str, name: &str| {
        let path = directory.join(NODE).join(name);
        symlink(directory.join(target), &path).unwrap();
        let owner = directory.join(NODE).metadata().unwrap();
        lchown(path, Some(owner.uid()), Some(owner.gid())).unwrap();
    };
    create_link("closed", "link");
    archive_segments("validator-0/link/archive").assert_exit(1);
    assert!(!directory.join("closed/archive").exists());
    if rustix::process::geteuid().is_root() {
        run_script("mv validator-0/data/batches batches && cp -r batches foreign").assert_exit(0);
        create_link("foreign", "data/batches");
        archive_segments("mount/archive")
            .assert_exit(1)
            .assert_contains("leads to batches of user 0");
        run_script("rm validator-0/data/batches").assert_exit(0);
        create_link("batches", "data/batches");
    }

    archive_segments("mount/archive").assert_exit(0);
    assert!(!first_segment.exists());
    let first_copy = cluster.list_archived_segments("mount/archive").remove(0);
    let node_user_id = directory.join(NODE).metadata().unwrap().uid();
    assert_eq!(first_copy.metadata().unwrap().uid(), node_user_id);
    let process = Process::spawn_prepared(&directory, node_command);
    cluster.processes.insert(NODE.to_owned(), process);
    cluster.assert_serves_payments(NODE);

    set_mode(first_copy, 0);
    cluster.wait_for_report(NODE, "an unreadable archive", |report| {
        let mut archives = report.unavailable_archives.iter();
        archives.any(|archive| archive.detail.contains("Permission denied"))
    });
}
