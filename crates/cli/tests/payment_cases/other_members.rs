//! Payments under the credential of another member than the payer's.

use crate::Network;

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
