//! Only the two members of a payment read its payload.

use std::path::Path;

use crate::harness::changes::{prepare_change, submit_change};
use crate::harness::{Output, Signal};
use crate::{Network, create_uetr, read_message};

/// Every text that the tests give a payment has it.
const SECRET: &str = "Confidential";
const BATCH: &str = "payer,payee,amount,remittance,payee_name\n\
    acme,emma,1,Confidential salary,Confidential Emma\nacme,finn,2,Confidential bonus,Confidential Finn\n";
const PAY: &str = "pay --from acme --to zoe --amount 1";

/// Returns a network that requires credentials. `bank-N.toml` reads everything with the keys of member N, and
/// `payroll.toml` only submits. Their key directory has no keyring.
fn start_network() -> Network {
    let mut network = Network::start();
    let directory = network.devnet.get_directory();
    std::fs::create_dir(directory.join("account-keys")).unwrap();
    std::fs::copy(
        directory.join("keys/acme.key"),
        directory.join("account-keys/acme.key"),
    )
    .unwrap();
    for index in 0..3 {
        network.issue_credential(&format!("bank-{index}"), index, "submit,read-all");
    }
    network.issue_credential("payroll", 0, "submit");
    network.issue_credential("own", 0, "submit,read-own");
    network.devnet.require_credentials();
    network
}

impl Network {
    fn issue_credential(&self, name: &str, member: usize, scope: &str) {
        let arguments = format!("credential issue {name} --member member-{member} --scope {scope}");
        self.devnet.run_command(&arguments).assert_exit(0);
        let config = format!("credential = \"{name}.pem\"\nkey_directory = \"account-keys\"");
        self.devnet.write_file(&format!("{name}.toml"), config);
    }

    fn run_as(&self, client: &str, arguments: &str) -> Output {
        self.devnet
            .run_command(&format!("{arguments} --config {client}.toml"))
    }
}

/// Returns whether a file below `path` has `text`.
fn has_text(path: &Path, text: &str) -> bool {
    match path.read_dir() {
        Ok(mut entries) => entries.any(|entry| has_text(&entry.unwrap().path(), text)),
        // The node may have deleted the file.
        Err(_) => String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).contains(text),
    }
}

#[test]
fn a_third_member_neither_stores_nor_reads_a_customers_data() {
    let mut network = start_network();
    let message = read_message("structured-remittance.xml", 1).replace("Test ", "Confidential ");
    network
        .pay_text(&message, "--config own.toml")
        .assert_exit(0);
    let invalid = read_message("structured-remittance.xml", 2).replace(">emma<", ">Confidential?<");
    network
        .pay_text(&invalid, "--config own.toml")
        .assert_exit(3);
    // Without its own validator, a client learns the payees' members from a quorum.
    network.devnet.signal_validator(0, Signal::STOP);
    network
        .pay_text(BATCH, "--batch-id salaries --config own.toml")
        .assert_exit(0);
    network.devnet.signal_validator(0, Signal::CONT);
    for options in [
        "--remittance Confidential-1",
        "--debtor-name Confidential-2 --reference LAST-PAYMENT",
    ] {
        network
            .run_as("payroll", &format!("{PAY} {options}"))
            .assert_exit(0)
            .assert_contains("settled");
    }
    network.assert_credits(&[("emma", 101), ("finn", 2), ("zoe", 2)]);

    let lookup = format!("lookup --uetr {} --member member-0", create_uetr(1));
    for (arguments, expected) in [
        (lookup.as_str(), "Confidential Creditor"),
        ("statement finn", "Confidential bonus"),
        ("feed --account zoe", "Confidential-1"),
        ("log --transactions", "Confidential-2"),
    ] {
        for client in ["bank-0", "bank-1"] {
            network
                .run_as(client, arguments)
                .assert_exit(0)
                .assert_contains(expected);
        }
        let output = network.run_as("bank-2", arguments).assert_exit(0);
        assert!(!output.stdout.contains(SECRET), "{}", output.stdout);
    }
    let data_directory = network.devnet.get_directory().join("validator-2");
    crate::harness::wait_until("the third member has stored the payments", || {
        has_text(&data_directory, "LAST-PAYMENT")
    });
    assert!(!has_text(&data_directory, SECRET) && !has_text(&data_directory, "INV-4562"));
}

#[test]
fn a_resending_is_the_same_payment_after_a_rotation_and_another_payload_is_not() {
    let mut network = start_network();
    let payments = ["--sequence 7", "--reference R-1"].map(|id| format!("{PAY} {id}"));
    let send_all = |network: &Network| {
        network
            .pay_text(BATCH, "--batch-id salaries --config own.toml")
            .assert_exit(0);
        for (payment, client) in payments
            .iter()
            .flat_map(|payment| [(payment, "payroll"), (payment, "own")])
        {
            network
                .run_as(client, &format!("{payment} --remittance Confidential-1"))
                .assert_exit(0);
            let output = network.run_as(client, &format!("{payment} --remittance Confidential-2"));
            assert!(matches!(output.exit_code, Some(3 | 4)), "{}", output.stdout);
            // Only a client that reads the first payment knows that this one merely omits its remittance.
            let is_repetition = client == "own" && payment.contains("--reference");
            (network.run_as(client, payment)).assert_exit(if is_repetition { 0 } else { 4 });
        }
    };
    send_all(&network);
    network.assert_credits(&[("emma", 1), ("finn", 2), ("zoe", 2)]);

    let names = ["member-0", "member-1"];
    let options = names.map(|name| {
        let output = network
            .devnet
            .run_command(&format!("member new-encryption-key --member {name}"));
        format!("--encryption-key {}", output.assert_exit(0).stdout.trim())
    });
    let (directory, members) = (
        network.devnet.get_directory(),
        names.map(|name| (name, "client.toml".to_owned())),
    );
    submit_change(
        directory,
        &prepare_change(directory, &options.join(" "), &members),
    );
    send_all(&network);
    network
        .run_as("payroll", &format!("{PAY} --remittance Confidential-3"))
        .assert_exit(0);
    network.assert_credits(&[("zoe", 1)]);

    network.issue_credential("renewed", 1, "read-own");
    let feed = "feed --account zoe";
    network
        .run_as("renewed", feed)
        .assert_contains("Confidential-1")
        .assert_contains("Confidential-3");
    let output = network
        .run_as("bank-1", feed)
        .assert_contains("with encrypted details");
    assert!(!output.stdout.contains("Confidential-3"));

    // A credential from a new keyring has another digest key, and one from none has no key.
    let keyring_path = network.devnet.get_directory().join("keys/member-0.keyring");
    std::fs::remove_file(keyring_path).unwrap();
    network.issue_credential("keyless", 0, "submit,read-own");
    network
        .devnet
        .run_command("member new-encryption-key")
        .assert_exit(0);
    network.issue_credential("replaced", 0, "submit,read-own");
    for (client, expected) in [
        ("keyless", "no digest key"),
        ("replaced", "which this client lacks"),
    ] {
        let output = network.pay_text(
            BATCH,
            &format!("--batch-id salaries --config {client}.toml"),
        );
        output.assert_exit(1).assert_contains(expected);
    }
    network
        .run_as("keyless", &format!("{PAY} --remittance Confidential-4"))
        .assert_exit(1);
    network.assert_credits(&[]);
}

#[tokio::test]
async fn a_client_with_an_outdated_genesis_file_encrypts_to_the_current_key() {
    let devnet = crate::harness::Devnet::start(1);
    let genesis = vatrena_types::Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let mut keyring = vatrena_client::Keyring::default();
    keyring
        .add_pem(&devnet.read_file("keys/member-0.keyring"))
        .unwrap();
    let new_key = devnet
        .run_command("member new-encryption-key")
        .assert_exit(0)
        .stdout;
    let (directory, options) = (
        devnet.get_directory(),
        format!("--encryption-key {}", new_key.trim()),
    );
    submit_change(
        directory,
        &prepare_change(
            directory,
            &options,
            &[("member-0", "client.toml".to_owned())],
        ),
    );

    let client = vatrena_client::ClientGroup::new(&genesis)
        .with_keyring(keyring)
        .create_client(Default::default());
    let payload = vatrena_client::Payload {
        details: &Default::default(),
        remittance: b"Rent",
        document: "",
    };
    // A settlement account needs no lookup, by which the client would learn of the change.
    let payee = ("member-0.EUR".parse().unwrap(), None);
    let details = client
        .encrypt_payload("alice".parse().unwrap(), payee, payload)
        .await
        .unwrap()
        .unwrap();
    let key: vatrena_types::EncryptionKey =
        new_key.trim().split_once('=').unwrap().1.parse().unwrap();
    assert_eq!(details.sealed_payload[1..5], key.0[..4]);
}
