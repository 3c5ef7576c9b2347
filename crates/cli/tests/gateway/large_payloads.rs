//! Payloads that expand a thousandfold are read in bounded memory.

use std::process::Stdio;
use std::time::{SystemTime, UNIX_EPOCH};

use vatrena_client::{ClientGroup, ClientOptions, Payload};
use vatrena_keys::{KeyDirectory, SigningKey};
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{
    Genesis, Operation, Outcome, PaymentDetails, Transaction, TransactionBody, ValidatorIndex,
};

use crate::harness::{Devnet, create_command, read_peak_resident_mib, wait_until};
use crate::hub::*;

const MAX_RESIDENT_MIB: usize = 256;
/// Each takes 1 MB once it is decoded.
const PAYMENT_COUNT: usize = 400;

/// Pays from the third member to the second, with payloads that have no padding.
async fn send_payments(devnet: &Devnet) {
    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
    let keys = KeyDirectory(devnet.get_directory().join("keys"));
    let payer = parse_account("member-2.EUR");
    let key = SigningKey::read_file(&keys.get_key_path(payer)).unwrap();
    let payload = Payload {
        details: &PaymentDetails {
            member: ValidatorIndex(2),
            attributes: vec![Default::default(); 16_384],
            ..PaymentDetails::default()
        },
        remittance: b"",
        document: &"x".repeat(220 << 10),
    };
    let keyring = keys.read_keyring(&[parse_account("member-2")]).unwrap();
    let encryptor = keyring.create_encryptor(&genesis, [2, 1].map(ValidatorIndex));
    let sealed = (encryptor.unwrap()).seal_stream(payer, payload, payload.compress_fields());
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    let body = TransactionBody {
        chain_id: genesis.compute_chain_id(),
        key: key.get_public_key(),
        payer,
        sequence: 0,
        expires_at_ms: now.as_millis() as u64 + 300_000,
        operation: Operation::Pay {
            payee: parse_account("member-1.EUR"),
            currency: get_euro(),
            amount: 1,
        },
    };
    let submissions = (0..PAYMENT_COUNT).map(|index| {
        let details = PaymentDetails {
            reference: format!("X-{index}").parse().ok(),
            ..sealed.clone()
        };
        let transaction = Transaction::sign_with_ids(body, &details, [1; 16], b"", &key);
        client.submit(transaction.unwrap())
    });
    for mut submission in Vec::from_iter(submissions) {
        let settled = submission.wait_for_settlement().await.unwrap();
        assert_eq!(settled.receipt.proof.outcome, Outcome::Settled);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn payloads_that_expand_are_read_in_bounded_memory() {
    let devnet = Devnet::start_with_options(tempfile::tempdir().unwrap(), 3, "--gateways");
    let mut creditor = Hub::open_connection(&devnet, 1).await;
    send_payments(&devnet).await;
    let messages = creditor.read_all("").await;
    assert_eq!(messages.len(), PAYMENT_COUNT);
    assert!(messages.iter().all(|message| message.is_reduced));
    let read_log = || devnet.read_file("gateway-1/gateway.log");
    wait_until("the gateway logs a payload", || {
        read_log().contains("is not forwarded")
    });
    assert!(
        read_log().contains("cannot be decrypted"),
        "the gateway has decoded a payload that it does not forward"
    );
    let gateway_pid = devnet.read_file("gateway-1/gateway.pid");
    let gateway_mib = read_peak_resident_mib(gateway_pid.trim().parse().unwrap());
    let mut peaks = vec![("gateway", gateway_mib)];
    for arguments in [
        "feed --account member-1.EUR",
        "statement member-1.EUR",
        "log --transactions",
    ] {
        let mut command = create_command(devnet.get_directory(), arguments);
        let (mut child, mut peak_mib) = (command.stdout(Stdio::null()).spawn().unwrap(), 0);
        wait_until("the command exits", || {
            peak_mib = read_peak_resident_mib(child.id()).max(peak_mib);
            child.try_wait().unwrap().is_some()
        });
        assert!(child.wait().unwrap().success(), "{arguments}");
        peaks.push((arguments, peak_mib));
    }
    assert!(
        (peaks.iter()).all(|(_, peak_mib)| (1..MAX_RESIDENT_MIB).contains(peak_mib)),
        "peak resident MiB: {peaks:?}"
    );
}
