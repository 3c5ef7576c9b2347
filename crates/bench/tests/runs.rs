//! Whole runs of the `vatrena-bench` binary against real validator processes on loopback.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Mutex;
use std::time::SystemTime;

use vatrena_bench::report::Report;
use vatrena_node::setup::PortBlock;
use vatrena_runtime::ports::PortReservation;

/// One network at a time, so that two cores suffice.
static NETWORK_LOCK: Mutex<()> = Mutex::new(());

const EXIT_VIOLATION: i32 = 3;

/// Three validators, with a Δ that an unoptimized build meets on a busy machine.
const SMALL_WORKLOAD: &str = r#"
    name = "small"
    seed = 1
    validators = 3
    clients = 10
    accounts = 100
    delta_ms = 200

    [traffic]
    payment_bytes = [{ size = 256, weight = 1 }]
    duplicate_percent = 5
    log_readers = 1
    lookups_per_second = 10

    [[phase]]
    duration_s = 3
    rate = 100
"#;

struct Fixture {
    root: tempfile::TempDir,
    _lock: std::sync::MutexGuard<'static, ()>,
}

impl Fixture {
    fn new() -> Self {
        Self {
            _lock: NETWORK_LOCK
                .lock()
                .unwrap_or_else(|error| error.into_inner()),
            root: tempfile::tempdir().unwrap(),
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn write_file(&self, name: &str, content: &str) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    /// Returns the command with the whitespace-separated `arguments`, run in the fixture's directory.
    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_vatrena-bench"));
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.root);
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str, expected_code: i32) -> String {
        let Output {
            status,
            stdout,
            stderr,
        } = self.build_command(arguments).output().unwrap();
        let text = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert_eq!(status.code(), Some(expected_code), "{text}");
        text
    }

    fn read_report(&self) -> Report {
        Report::read_file(&self.get_path("report.json")).unwrap()
    }
}

#[track_caller]
fn assert_fully_checked(report: &Report) {
    assert!(report.submitted > 0);
    assert_eq!((report.committed, report.unresolved), (report.submitted, 0));
    assert_eq!(report.checked.outcome_count, report.submitted);
    assert_eq!(report.checked.log_count, report.workload.validators);
    assert!(report.checked.balance_count > 0);
}

#[test]
fn smoke_workload_resolves_every_payment_and_can_be_plotted() {
    let fixture = Fixture::new();
    let workload = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/smoke.toml");
    std::fs::copy(workload, fixture.get_path("smoke.toml")).unwrap();
    fixture.run_command(
        "run smoke.toml --dir run --report report.json --with delta_ms=200 --with audit=[0]",
        0,
    );
    let report = fixture.read_report();
    assert_fully_checked(&report);
    assert_eq!(report.timeline.len(), 5);
    assert!(report.checked.feed_entry_count > 0);
    assert_eq!(report.checked.audited_validators, [0]);
    for name in ["lookups_answered", "log_bytes_read"] {
        assert!(report.load.counters.get_count(name) > 0, "{name}");
    }
    assert!((report.hosts.values()).all(|host| host.tcp_segments_per_second > 0.0));

    fixture.run_command("plot timeline report.json --output timeline.svg", 0);
    assert!(
        std::fs::read_to_string(fixture.get_path("timeline.svg"))
            .unwrap()
            .contains("commit p99")
    );
}

#[test]
fn parameter_change_during_a_shaped_run_is_fully_checked() {
    let fixture = Fixture::new();
    let tables = "[network]\nbulk_delay_ms = [1, 2]\n\
                  [change]\nat_s = 1\nparameter = \"max_clock_skew_ms\"\nvalue = 1001";
    fixture.write_file("change.toml", &format!("{SMALL_WORKLOAD}{tables}"));
    fixture.run_command(
        "run change.toml --dir run --report report.json --with audit=[0]",
        0,
    );
    assert_fully_checked(&fixture.read_report());
}

#[test]
fn changes_of_keys_and_members_with_a_liar_are_fully_checked() {
    let fixture = Fixture::new();
    let tables = "[[fault]]\nkind = \"byzantine\"\nbehavior = \"false_ack\"\nat_s = 0\nvalidators = [2]\n\
                  [[change]]\nat_s = 0.5\nvoting_keys = [0]\n\
                  [[change]]\nat_s = 1\nremove = [1]\n\
                  [[change]]\nat_s = 1.5\nadd_count = 1";
    fixture.write_file("change.toml", &format!("{SMALL_WORKLOAD}{tables}"));
    fixture.run_command(
        "run change.toml --dir run --report report.json --validators 7 --duration-s 6 --with audit=[7] --with traffic.feed_readers=0",
        0,
    );
    let report = fixture.read_report();
    assert_fully_checked(&report);
    assert!(!report.lies.is_empty());
    assert_eq!(report.validators.len(), 8);
}

#[test]
fn archived_and_discarded_log_is_fully_checked() {
    let fixture = Fixture::new();
    let workload = SMALL_WORKLOAD
        .replace("size = 256", "size = 30000")
        .replace("log_readers = 1", "");
    let fault = "[[fault]]\nkind = \"kill\"\nat_s = 2.9\nduration_s = 0.1\nvalidators = [0]";
    fixture.write_file("archive.toml", &(workload + fault));
    fixture.run_command(
        "run archive.toml --dir run --report report.json --with archive=true --linger-s 8 \
         --set segment_mib=1 --set snapshot_interval_blocks=1",
        0,
    );
    let report = fixture.read_report();
    assert_fully_checked(&report);
    // The directory exists once a segment is uploaded. That of block 1 has been checked and deleted.
    let objects = fixture
        .get_path("run/validator-0/store/log/000000")
        .read_dir();
    let mut names = objects.unwrap().map(|entry| entry.unwrap().file_name());
    assert!(!names.any(|name| name.as_encoded_bytes().starts_with(b"000000000001-")));
    let [minute] = &report.minutes[..] else {
        panic!("expected 1 entry in {:?}", report.minutes);
    };
    assert_eq!(minute.submitted, report.submitted);
    assert!(
        minute
            .validator_rss_bytes
            .min(minute.validator_disk_bytes)
            .min(minute.load_rss_bytes)
            > 0
    );
}

#[test]
fn payments_with_ids_settle_once_and_are_found_by_id() {
    let fixture = Fixture::new();
    let workload = SMALL_WORKLOAD.replace("[traffic]", "[traffic]\npayment_ids = 2");
    fixture.write_file("ids.toml", &workload);
    fixture.run_command(
        "run ids.toml --dir run --report report.json --with old_id_count=100000",
        0,
    );
    let index_directory = fixture.get_path("run/validator-0/data/sequence-index");
    let old_run = index_directory.join(format!("{0:020}-{0:020}.run", 0));
    assert!(old_run.metadata().unwrap().len() > 100_000 * 16);
    assert_fully_checked(&fixture.read_report());
}

#[test]
fn validator_with_a_slow_cpu_is_late_but_completes_the_quorum() {
    let fixture = Fixture::new();
    let faults = "[network]\npace_api = true\n\
        [[fault]]\nat_s = 0\nkind = 'slow_cpu'\nvalidators = [0]\nwithheld_percent = 60\ncore_count = 2\n\
        [[fault]]\nat_s = 1\nkind = 'kill'\nvalidators = [1]\n";
    fixture.write_file("slow.toml", &format!("{SMALL_WORKLOAD}{faults}"));
    fixture.run_command("run slow.toml --dir run --report report.json", 0);
    let report = fixture.read_report();
    assert_fully_checked(&report);
    // Each stop lasts 12 ms.
    let delay_ms = report.validators[0].control_delay_max_ms;
    assert!(delay_ms >= 10.0, "control_delay_max_ms is {delay_ms}");
}

/// A partition that the leader bridges breaks the assumption on Δ, so its equivocation forks the
/// log. This shows that the lies can do harm and that the checker sees it.
#[test]
fn fork_outside_the_fault_model_is_reported() {
    let fixture = Fixture::new();
    // The leader is Byzantine from the start, but equivocates only once every partition is in force.
    let mut workload = SMALL_WORKLOAD.to_owned();
    for (at_s, role, behavior) in [(0, "leader", "stale_read"), (1, "byzantine", "equivocate")] {
        workload += &format!(
            "[[fault]]\nat_s = {at_s}\nkind = 'byzantine'\nvalidators = '{role}'\nbehavior = '{behavior}'\n"
        );
    }
    for validator in 0..3 {
        workload += &format!(
            "[[fault]]\nat_s = 0\nkind = 'partition'\nvalidators = [{validator}]\nexcept_byzantine = true\n"
        );
    }
    fixture.write_file("fork.toml", &workload);
    // On an overloaded host, the victim may never vote for the rival chain. Such a run has no fork to report.
    let mut text = String::new();
    for index in 0..3 {
        let arguments = format!(
            "run fork.toml --dir run-{index} --report report.json --catch-up-timeout-s 0 --duration-s 4"
        );
        let output = fixture.build_command(&arguments).output().unwrap();
        text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() && !text.contains("rival_commit_certificates") {
            continue;
        }
        assert_eq!(output.status.code(), Some(EXIT_VIOLATION), "{text}");
        break;
    }
    assert!(text.contains("finalized different blocks"), "{text}");
}

#[test]
fn each_attack_is_carried_out_and_breaks_no_promise() {
    for (behavior, validators, expected_lie) in [
        ("stall_control", "'leader'", "pending_handshakes"),
        ("delay_finality", "'leader'", "late_commit_votes"),
        ("junk_headers", "[0]", "batches_without_parents"),
        ("complaint_flood", "[0, 1]", "hoarded_complaints"),
        ("reflect_batches", "[0, 1]", "reflected_batches"),
        ("false_starvation", "[0, 1]", "requests_for_old_batches"),
        ("use_deadlines", "'leader'", "delayed_complaints"),
        ("starve_lane", "'leader'", "single_complaints"),
    ] {
        let fixture = Fixture::new();
        let fault = format!(
            "[[fault]]\nat_s = 0\nkind = 'byzantine'\nvalidators = {validators}\nbehavior = '{behavior}'"
        );
        fixture.write_file("attack.toml", &format!("{SMALL_WORKLOAD}\n{fault}"));
        fixture.run_command("run attack.toml --dir run --report report.json --validators 5 --duration-s 4.5 --with clients=50", 0);
        let report = fixture.read_report();
        assert_eq!(report.unresolved, 0, "{report}");
        assert!(report.lies.to_string().contains(expected_lie), "{report}");
    }
}

#[test]
fn leader_failure_is_explained_and_its_wait_is_checked() {
    let fixture = Fixture::new();
    let fault = "[[fault]]\nat_s = 1\nkind = 'kill'\nvalidators = 'leader'";
    fixture.write_file("crash.toml", &format!("{SMALL_WORKLOAD}\n{fault}"));
    let arguments = "run crash.toml --dir run --report report.json --leave-down --embedded-nodes --with max_wait_ms=1";
    fixture.run_command(arguments, EXIT_VIOLATION);
    let report = fixture.read_report();
    assert!(
        matches!(&report.violations[..], [only] if only.starts_with("P9: a payment waited")),
        "{report}"
    );
    let change = &report.ended_views[0];
    assert!(
        change.is_leader_faulty && !change.blames.is_empty(),
        "{change}"
    );
    assert!(report.timeline[2].faulty_count > 0);
}

#[test]
fn hosts_run_their_shares_and_their_results_merge() {
    let fixture = Fixture::new();
    let names = ["127.0.0.1", "127.0.0.2"];
    fixture.write_file(
        "hosts",
        &format!("{} both\n{} validators", names[0], names[1]),
    );
    let fault = "[[fault]]\nat_s = 1\nduration_s = 0.5\nkind = 'wipe_disk'\nvalidators = [2]";
    fixture.write_file("small.toml", &format!("{SMALL_WORKLOAD}\n{fault}"));
    let reservation = PortReservation::reserve_ports(3 * PortBlock::PORT_COUNT).unwrap();
    let base_port = reservation.base_port;
    for name in names {
        fixture.run_command(&format!("generate small.toml --hosts hosts --name {name} --dir {name} --base-port {base_port}"), 0);
    }
    let start_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 4;
    let hosts = names.map(|name| {
        let arguments =
            format!("host --dir {name} --name {name} --start-at {start_unix_s} --result {name}.gz --embedded-nodes");
        fixture.build_command(&arguments).spawn().unwrap()
    });
    assert!(hosts.map(|mut host| host.wait().unwrap().success()) == [true; 2]);

    let output = fixture.run_command("merge 127.0.0.2.gz --report report.json", 1);
    assert!(
        output.contains("host 127.0.0.1 has 0 result files"),
        "{output}"
    );
    fixture.run_command("merge 127.0.0.2.gz 127.0.0.1.gz --report report.json", 0);
    let report = fixture.read_report();
    assert_fully_checked(&report);
    assert!(report.validators[2].catch_up_s.is_some());
}

/// The wiped validator has no index of ids, so it executes the repeated payments from its peers' results.
#[test]
fn wiped_validator_gets_the_state_and_the_log_beside_lying_peers() {
    let fixture = Fixture::new();
    let workload = SMALL_WORKLOAD.replace("[traffic]", "[traffic]\npayment_ids = 2");
    let faults = "[[fault]]\nat_s = 0\nkind = 'byzantine'\nvalidators = [1]\nbehavior = 'bad_sync'\n\
                  [[fault]]\nat_s = 3\nduration_s = 0.1\nkind = 'wipe_disk'\nvalidators = [0]";
    fixture.write_file("wipe.toml", &format!("{workload}\n{faults}"));
    fixture.run_command(
        "run wipe.toml --dir run --report report.json --validators 5 --duration-s 6 --with audit=[0] \
         --with accounts=50000 --set snapshot_interval_blocks=16",
        0,
    );
    let report = fixture.read_report();
    assert_eq!(report.unresolved, 0, "{report}");
    assert!(report.checked.snapshot_count > 0, "{report}");
    let log = std::fs::read_to_string(fixture.get_path("run/validator-0.log")).unwrap();
    assert!(log.contains("stored the transferred snapshot"), "{log}");
}

#[test]
fn instant_payments_are_answered_or_time_out_while_a_validator_restarts() {
    let fixture = Fixture::new();
    let suffix = r#"
        [traffic.instant]
        reject_percent = 10
        ignore_percent = 10

        [parameters]
        instant_timeout_ms = 4000

        [[fault]]
        at_s = 1
        duration_s = 1
        kind = "kill"
        validators = [2]
    "#;
    fixture.write_file("instant.toml", &format!("{SMALL_WORKLOAD}{suffix}"));
    fixture.run_command(
        "run instant.toml --dir run --report report.json --with traffic.payment_ids=2 \
         --with traffic.overdraft_percent=5 --with traffic.feed_partitions=[2] --with audit=[0]",
        0,
    );
    let report = fixture.read_report();
    assert_fully_checked(&report);
    assert_eq!(report.load.instant.unwrap().unresolved, 0);
    assert!(report.checked.feed_entry_count > 0);
    let counts = [
        "instant_settled",
        "instant_declined",
        "instant_timed_out",
        "rejected",
    ]
    .map(|name| report.load.counters.get_count(name));
    assert!(counts.iter().all(|&count| count > 0), "{counts:?}");
    assert_eq!(counts.iter().sum::<u64>(), report.submitted);
}

#[test]
fn capacity_run_settles_every_instant_payment_and_refuses_other_networks() {
    let fixture = Fixture::new();
    let workload = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/capacity.toml");
    std::fs::copy(workload, fixture.get_path("capacity.toml")).unwrap();
    let command = "capacity capacity.toml --dir run --report report.json --rate 1000 --duration-s 1 \
        --with accounts=100 --with delta_ms=200 --with parameters.instant_timeout_ms=600000 \
        --with traffic.payment_ids=2 --with traffic.instant={}";
    let text = fixture.run_command(&format!("{command} --validators 3"), 1);
    assert!(text.contains("needs validators = 2"), "{text}");

    fixture.run_command(command, 0);
    let report = std::fs::read(fixture.get_path("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let payment_count = report["payment_count"].as_u64().unwrap();
    assert!(payment_count > 800, "{report}");
    for outcome in ["reserved", "settled"] {
        assert_eq!(report["outcome_counts"][outcome], payment_count, "{report}");
    }
}
