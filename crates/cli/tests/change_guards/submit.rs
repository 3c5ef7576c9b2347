//! What `change approve` and `change submit` report about approvals and credentials.

use std::{fs, time::Instant};

use vatrena_client::get_revocation_delay;

use super::*;

#[test]
fn replaced_approval_is_named_and_can_be_renewed() {
    let cluster = start_cluster(3);
    let approve = |member: &str| {
        let command =
            format!("change approve change.toml --member {member} --output {member}.approval");
        cluster.run_command(&command).assert_exit(0);
    };
    let submit = prepare_approved_change(&cluster, "--quota member-1=32", 2);
    // Only the approval of member-0 settles, and its approval of a directory then replaces it.
    (cluster.run_command("account rotate-key member-1 --timeout 100")).assert_exit(0);
    let short_submit = submit.replace("--timeout 100", "--timeout 10");
    harness::wait_until("one approval is sent", || {
        (cluster.run_command(&short_submit).stderr).contains("the approval of member-1")
    });
    let directory = cluster
        .run_command("member directory")
        .assert_exit(0)
        .stdout;
    fs::write(cluster.get_path("directory.toml"), directory).unwrap();
    (cluster.run_command("member approve directory.toml --member member-0")).assert_exit(0);
    approve("member-1");
    (cluster.run_command(&submit).assert_exit(3))
        .assert_contains("member-0 has approved something else");
    approve("member-0");
    submit_change(&cluster.get_path(""), &submit);
}

#[test]
fn change_that_ends_the_credential_of_the_submitter_is_refused() {
    let cluster = start_cluster(3);
    let key = generate_key(&cluster, "new.key");
    for options in [
        "--remove member-0",
        &format!("--account-key member-0={key}"),
    ] {
        let submit = prepare_approved_change(&cluster, options, 2);
        (cluster.run_command(&submit).assert_exit(1))
            .assert_contains("credential of another member; nothing was sent");
    }
}

#[test]
fn node_without_its_voting_key_does_not_count_toward_the_next_quorum() {
    let cluster = start_cluster(3);
    let key = generate_key(&cluster, "node-2.key");
    apply_change(&cluster, &format!("--validator-key member-2={key}"), 2);
    cluster.wait_for_report("validator-2", "that it follows epoch 1", |report| {
        report.epoch == 1 && report.has_finalized
    });
    cluster.run_command(PAY).assert_exit(0);
    let submit = prepare_approved_change(&cluster, "--suspend member-1", 2);
    (cluster.run_command(&submit).assert_exit(1))
        .assert_contains("member-2 does not have its voting key");
}

#[test]
fn submit_waits_until_a_node_of_the_ended_epoch_refuses_the_credentials() {
    let cluster = start_cluster(3);
    apply_change(
        &cluster,
        "--set delta_ms=240 --set max_clock_skew_ms=1100",
        2,
    );
    cluster
        .run_command("change export --output current.toml")
        .assert_exit(0);
    let parameters = read_genesis(&cluster.get_path("current.toml"))
        .unwrap()
        .parameters;
    let key = generate_key(&cluster, "new.key");
    // The next epoch's own delay is 2.2 s shorter.
    let options = format!("--account-key member-2={key} --set max_clock_skew_ms=550");
    let submit = prepare_approved_change(&cluster, &options, 2);
    let started_at = Instant::now();
    submit_change(&cluster.get_path(""), &submit);
    assert!(started_at.elapsed() >= get_revocation_delay(&parameters));
}

#[test]
fn approve_does_not_guess_the_key_of_an_unfinished_rotation() {
    let cluster = start_cluster(1);
    prepare_approved_change(&cluster, "--quota member-0=32", 1);
    generate_key(&cluster, "keys/member-0.key.next");
    let approve = "change approve change.toml --member member-0 --output second.approval";
    (cluster.run_command(approve).assert_exit(1)).assert_contains("select one with --key");
    (cluster.run_command(&format!("{approve} --key keys/member-0.key"))).assert_exit(0);
}
