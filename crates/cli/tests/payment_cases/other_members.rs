//! Payments under the credential of another member than the payer's.

use crate::harness::changes::{prepare_change, submit_change};
use crate::{Network, read_euros};

#[test]
fn a_payment_with_an_id_settles_once_under_the_credential_of_another_active_member() {
    let mut network = Network::start();
    network.devnet.require_credentials();
    let issue = "credential issue gateway --member member-2 --scope submit";
    network.devnet.run_command(issue).assert_exit(0);
    (network.devnet).write_file("gateway.toml", "credential = 'gateway.pem'");
    let payment = "pay --from acme --to emma --amount 1 --reference R-1 --json";
    for (config, is_repeated) in [("gateway", false), ("gateway", true), ("client", true)] {
        let output = (network.devnet).run_command(&format!("{payment} --config {config}.toml"));
        assert_eq!(output.assert_exit(0).parse_json()["repeated"], is_repeated);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_file_with_sequences_of_a_suspended_member_is_paid_once_without_read_all() {
    let mut network = Network::start();
    network.devnet.require_credentials();
    let issue = "credential issue gateway --member member-2 --scope submit,read-own";
    network.devnet.run_command(issue).assert_exit(0);
    (network.devnet).write_file("gateway.toml", "credential = 'gateway.pem'");
    let directory = network.devnet.get_directory();
    let members = ["member-0", "member-2"].map(|member| (member, "client.toml".to_owned()));
    submit_change(
        directory,
        &prepare_change(directory, "--suspend member-1", &members),
    );
    (network.devnet)
        .run_command("issue emma --amount 100")
        .assert_exit(0);
    network.assert_credits(&[("emma", 100)]);
    let pay_rows = |network: &Network, rows: &str| {
        let text = format!("payer,payee,amount,sequence\nemma,finn,1,1\n{rows}");
        network.pay_text(&text, "--config gateway.toml")
    };
    pay_rows(&network, "emma,finn,2,2\n").assert_exit(0);
    pay_rows(&network, "emma,finn,2,2\n")
        .assert_exit(0)
        .assert_contains("this run moved nothing");
    // The third row is valid, and must not be paid either.
    pay_rows(&network, "emma,finn,4,2\nemma,finn,8,3\n")
        .assert_exit(1)
        .assert_contains("already used by another payment");
    assert_eq!(read_euros(&network.devnet, "finn"), 3);
}
