//! What a command with a restricted credential prints.

mod harness;

use std::time::{Duration, Instant};

use harness::{Devnet, clock::DAY_S, cluster::Cluster, wait_until};
use vatrena_client::proto::{SubmitRequest, submit_response::Event};
use vatrena_client::transport::Endpoint;
use vatrena_client::{
    Client, ClientGroup, ClientOptions, Credential, ReadError, get_revocation_delay,
};
use vatrena_node::config::read_genesis;
use vatrena_types::{Claim, Outcome, PaymentId, Receipt, Transaction, ValidatorIndex};

#[test]
fn a_submitter_learns_only_that_another_payer_has_used_its_reference() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.edit_config("validator-0", |config| config.anonymous_access = false);
    cluster.start_validators();
    for command in [
        "pay --from alice --to bob --amount 777 --reference INV-17",
        "credential issue submitter --scope submit",
    ] {
        cluster.run_command(command).assert_exit(0);
    }
    std::fs::write(
        cluster.get_path("submitter.toml"),
        "credential = \"submitter.pem\"",
    )
    .unwrap();
    let output = cluster
        .run_command(
            "pay --from bob --to alice --amount 1 --reference INV-17 --config submitter.toml",
        )
        .assert_exit(4)
        .assert_contains("that this client cannot read");
    for secret in ["777", "alice"] {
        assert!(!output.stdout.contains(secret), "{}", output.stdout);
    }
}

#[test]
fn a_submitter_is_not_told_that_a_settled_payment_is_rejected() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.edit_config("validator-0", |config| config.anonymous_access = false);
    cluster.start_validators();
    cluster
        .run_command("credential issue submitter --scope submit")
        .assert_exit(0);
    let config = "credential = \"submitter.pem\"";
    std::fs::write(cluster.get_path("submitter.toml"), config).unwrap();
    let send_payment = |arguments: &str| {
        cluster.run_command(&format!(
            "pay --to bob --config submitter.toml --from {arguments}"
        ))
    };
    let balance = cluster.run_command("balance bob --json").parse_json()["balance"].clone();
    assert_eq!(balance, "1000000.00");
    send_payment("alice --amount 1 --reference A").assert_exit(0);

    // The UETR belongs to another amount, to another payer, or to a rejected payment.
    for (index, other_transfer, exit_code) in [
        (1, "alice --amount 2", 0),
        (2, "member-0.EUR --amount 1", 0),
        (3, "alice --amount 99999999", 3),
    ] {
        let uetr = format!("--uetr 00000000-0000-4000-8000-00000000000{index}");
        send_payment(&format!("{other_transfer} {uetr}")).assert_exit(exit_code);
        let equal_transfer = format!("--amount 1 --reference B{index}");
        // The credential cannot read the payment of another payer, and so cannot exclude that it is this one.
        let expected = if index == 2 {
            "withheld"
        } else {
            "rejected (id_used)"
        };
        send_payment(&format!("alice {equal_transfer} {uetr}")).assert_contains(expected);
        send_payment(&format!("alice --amount 1 --reference A {uetr}"))
            .assert_exit(4)
            .assert_contains("a payment that may be this one");
        send_payment(&format!("alice --amount 3 --reference A {uetr}")).assert_contains(expected);
    }

    let late = "--uetr 00000000-0000-4000-8000-000000000004 --deadline 2020-01-01T00:00:00Z";
    (send_payment(&format!("alice --amount 1 --reference C {late}")).assert_exit(3))
        .assert_contains("expired");
    let balance = cluster.run_command("balance bob --json").parse_json()["balance"].clone();
    assert_eq!(balance, "1000004.00");
}

#[test]
fn a_new_administrative_key_is_reported_once_no_node_accepts_the_old_credentials() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.edit_config("validator-0", |config| config.anonymous_access = false);
    cluster.start_validators();
    cluster
        .run_command("credential issue reader --scope read-all")
        .assert_exit(0);
    let config = "credential = \"reader.pem\"";
    std::fs::write(cluster.get_path("reader.toml"), config).unwrap();
    let read_balance = || cluster.run_command("balance alice --config reader.toml");
    read_balance().assert_exit(0);

    let started_at = Instant::now();
    cluster
        .run_command("account rotate-key member-0")
        .assert_exit(0);
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    assert!(started_at.elapsed() >= get_revocation_delay(&genesis.parameters));
    read_balance()
        .assert_exit(1)
        .assert_contains("access denied");
    cluster.run_command("balance alice").assert_exit(0);
}

fn send_rent_payment(devnet: &Devnet, payee: &str) {
    let options = format!("--reference RENT --business-date {}", devnet.get_today());
    let payment =
        format!("pay --from alice --to {payee} --amount 1 {options} --receipt rent.receipt");
    devnet.run_command(&payment).assert_exit(0);
}

fn create_payee_client(devnet: &Devnet) -> Client {
    let genesis = read_genesis(&devnet.get_directory().join("genesis.toml")).unwrap();
    let credential = Credential::parse_pem(&devnet.read_file("payee.pem")).unwrap();
    (ClientGroup::new(&genesis).with_credential(credential)).create_client(ClientOptions {
        max_answer_age: Some(Duration::from_secs(6 * DAY_S.unsigned_abs())),
        ..ClientOptions::default()
    })
}

/// Returns a network on which the reference of a credit to member-1 has lapsed, its claim, and that credit.
fn start_with_lapsed_credit() -> (Devnet, Claim, Transaction) {
    // After `advance_days`, the nodes have the clock of this process.
    let mut devnet = Devnet::start_with_offset(3, 1, -5 * DAY_S);
    devnet.require_credentials();
    (devnet.run_command("credential issue payee --member member-1 --scope submit,read-own"))
        .assert_exit(0);
    let claim = Claim::Payment {
        member: ValidatorIndex(0),
        id: PaymentId::Reference("RENT".parse().unwrap()),
    };
    send_rent_payment(&devnet, "bob");
    let bytes = std::fs::read(devnet.get_directory().join("rent.receipt")).unwrap();
    let Ok(Receipt::Settlement(receipt)) = Receipt::decode_file(&bytes) else {
        panic!("rent.receipt is no settlement receipt");
    };
    let credit = receipt.transaction;
    devnet.advance_days(5);
    (devnet, claim, credit)
}

#[test]
fn old_credit_does_not_disclose_that_its_reference_is_reused() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let (devnet, claim, credit) = start_with_lapsed_credit();
    let is_lookup_denied = || {
        let client = create_payee_client(&devnet);
        match runtime.block_on(client.get_settlement_as_payer(claim.clone(), None, &credit)) {
            Ok(_) => false,
            Err(error) if error.is_access_denied() => true,
            Err(error) => panic!("the lookup has failed: {error:?}"),
        }
    };
    // This waits for a settlement after the restart.
    (devnet.run_command("pay --from alice --to bob --amount 1")).assert_exit(0);
    let was_denied = is_lookup_denied();
    send_rent_payment(&devnet, "member-2.EUR");
    assert_eq!(
        is_lookup_denied(),
        was_denied,
        "the denial shows the reuse of the reference"
    );
}

#[test]
fn old_credit_does_not_disclose_a_later_payment_with_its_reference() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let (devnet, claim, credit) = start_with_lapsed_credit();
    send_rent_payment(&devnet, "member-2.EUR");

    let client = create_payee_client(&devnet);
    let lookup = runtime.block_on(client.get_settlement_as_payer(claim, None, &credit));
    assert!(
        lookup.as_ref().is_err_and(ReadError::is_access_denied),
        "expected a denial, got {lookup:?}"
    );
    // A submission gets no receipt either, and the settled credit is not rejected as `id_used`.
    let node = &client.get_group().get_genesis().validators[0];
    let mut endpoint = Endpoint::new(node.get_transport_key(), &node.api_address);
    endpoint.set_credential(Credential::parse_pem(&devnet.read_file("payee.pem")).unwrap());
    let request = SubmitRequest {
        tag: 1,
        transaction: credit.get_bytes().clone(),
    };
    let mut event = None;
    wait_until("the validator accepts the submission", || {
        event = runtime.block_on(async {
            let requests = futures_util::stream::iter([request.clone()]);
            let mut rpc_client = endpoint.connect().await.ok()?;
            let mut responses = rpc_client.submit(requests).await.ok()?.into_inner();
            loop {
                let response = responses.message().await.ok()??;
                if response.tag == request.tag && !matches!(response.event, Some(Event::Commit(_)))
                {
                    return response.event;
                }
            }
        });
        !matches!(event, None | Some(Event::Refusal(_)))
    });
    assert_eq!(
        event,
        Some(Event::NonFinalOutcome(u32::from(
            Outcome::Expired.to_code()
        )))
    );
}
