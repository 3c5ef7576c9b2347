//! A bank replaces each of its keys and certificates as the manual says, and no request of its hub fails.
//!
//! `VATRENA_ROTATION_RATE` sets the instant payments per second.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio::task::JoinSet;
use vatrena_gateway::hub_client::{ExamplePayment, HubClient, find_element_text, format_answer};

use crate::harness::changes::{prepare_change, submit_change};
use crate::harness::{Devnet, Process, wait_until};
use crate::hub::*;

const DEFAULT_RATE: u32 = 40;
/// Longer than a command takes, so that each step finds payments in progress.
const ANSWER_DELAY: Duration = Duration::from_secs(1);
const BICS: [&str; 2] = [BIC_A, BIC_B];

/// Two gateways, each with its own key directory. The second bank replaces its keys.
struct Setup {
    devnet: Devnet,
    gateways: Vec<Process>,
}

impl Setup {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut devnet = Devnet::start_with_options(directory, 3, "--gateways --delta-ms 100");
        devnet.require_credentials();
        let gateways = Vec::new();
        let mut setup = Self { devnet, gateways };
        setup.make_change("--set instant_timeout_ms=60000");
        for bank in 0..BICS.len() {
            let (devnet, name) = (&setup.devnet, format!("gateway-{bank}"));
            let root = devnet.get_directory();
            (fs::DirBuilder::new()
                .mode(0o700)
                .create(root.join(&name).join("keys")))
            .unwrap();
            let key_path = format!("keys/member-{bank}.EUR.key");
            fs::copy(root.join(&key_path), root.join(&name).join(key_path)).unwrap();
            let config = devnet.read_file(&format!("{name}/client.toml"));
            devnet.write_file(
                &format!("{name}/client.toml"),
                config.replace("../keys", "keys"),
            );
            setup.issue_credential(bank, &format!("first-{bank}"), "");
            let arguments = format!("gateway --config {name}/gateway.toml");
            setup
                .gateways
                .push(Process::spawn_command(root, &arguments));
        }
        setup
    }

    fn run_command(&self, arguments: &str) -> String {
        let output = self.devnet.run_command(arguments).assert_exit(0);
        output.stdout.trim().to_owned()
    }

    fn make_change(&self, options: &str) {
        let members = ["member-0", "member-2"].map(|member| (member, "client.toml".to_owned()));
        let directory = self.devnet.get_directory();
        submit_change(directory, &prepare_change(directory, options, &members));
    }

    fn issue_credential(&self, bank: usize, name: &str, options: &str) {
        self.run_command(&format!(
            "credential issue {name} --member member-{bank} --scope submit,read-own {options}"
        ));
        let root = self.devnet.get_directory();
        let path = root.join(format!("gateway-{bank}/gateway.credential"));
        fs::rename(root.join(format!("{name}.pem")), path).unwrap();
    }

    /// Waits until the second gateway has applied what `edit_files` does to the files of this `kind`.
    fn reload_files(&self, kind: &str, edit_files: impl FnOnce()) {
        let text = format!("reloaded the {kind}");
        let count_reloads = || self.gateways[1].read_output().matches(&text).count();
        let previous_count = count_reloads();
        edit_files();
        let started_at = Instant::now();
        wait_until(&text, || count_reloads() > previous_count);
        println!("{text} in {:.1?}", started_at.elapsed());
    }

    fn replace_credential(&self, name: &str, options: &str) {
        self.reload_files("credential", || self.issue_credential(1, name, options));
    }

    fn rotate_account_key(&self) {
        let (root, path) = (self.devnet.get_directory(), "keys/member-1.EUR.key.next");
        let public_key = self.run_command(&format!("key generate {path}"));
        fs::copy(root.join(path), root.join("gateway-1").join(path)).unwrap();
        self.run_command(&format!(
            "account rotate-key member-1.EUR --public-key {public_key}"
        ));
    }

    fn rotate_administrative_key(&self) {
        let public_key = self.run_command("key generate keys/member-1.key.next");
        self.replace_credential("second", "--also-sign-with keys/member-1.key.next");
        self.run_command(&format!(
            "account rotate-key member-1 --public-key {public_key}"
        ));
    }

    /// Writes the certificates of a new authority, which the gateway and the hub then trust beside the first one.
    fn replace_certificates(&self) {
        let mut parameters = CertificateParams::default();
        (parameters.distinguished_name).push(DnType::CommonName, "second authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let authority =
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let write_file =
            |name: &str, text: String| self.devnet.write_file(&format!("gateway-1/{name}"), text);
        self.reload_files("certificates", || {
            write_file(
                "ca.pem",
                self.devnet.read_file("gateway-1/ca.pem") + &authority.pem(),
            );
            for name in ["server", "hub"] {
                let key = KeyPair::generate().unwrap();
                let parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
                write_file(
                    &format!("{name}.pem"),
                    parameters.signed_by(&key, &authority).unwrap().pem(),
                );
                write_file(&format!("{name}.key"), key.serialize_pem());
            }
        });
        let table = format_hub_table(&self.devnet, "hub", "gateway-1/hub.pem");
        self.reload_files("hubs", || {
            write_file(
                "hubs.toml",
                self.devnet.read_file("gateway-1/hubs.toml") + &table,
            )
        });
        // Only the new server certificate passes the hub's next handshake.
        write_file("second-ca.pem", authority.pem());
    }
}

/// Both banks pay each other, and accept each payment.
struct Load {
    clients: [Mutex<HubClient>; 2],
    is_stopped: AtomicBool,
    settled_count: AtomicUsize,
    failures: Mutex<Vec<String>>,
}

impl Load {
    fn get_client(&self, bank: usize) -> HubClient {
        self.clients[bank].lock().unwrap().clone()
    }

    async fn post_message(self: Arc<Self>, bank: usize, xml: String) {
        match self.get_client(bank).post_message(xml).await {
            Ok(report) if report.contains("<TxSts>ACSC<") => {
                _ = self.settled_count.fetch_add(1, Relaxed)
            }
            result => self.failures.lock().unwrap().push(format!("{result:?}")),
        }
    }

    async fn send_payments(self: Arc<Self>, rate: u32) {
        let (mut ticks, mut tasks) = (
            tokio::time::interval(Duration::from_secs(1) / rate),
            JoinSet::new(),
        );
        for serial in (0..).take_while(|_| !self.is_stopped.load(Relaxed)) {
            ticks.tick().await;
            let payment = ExamplePayment {
                transaction_id: &format!("T{serial}"),
                debtor_bic: BICS[serial % 2],
                creditor_bic: BICS[1 - serial % 2],
                amount: "0.01",
                is_instant: true,
            };
            tasks.spawn(
                self.clone()
                    .post_message(serial % 2, payment.format_message()),
            );
        }
        tasks.join_all().await;
    }

    async fn answer_payments(self: Arc<Self>, bank: usize) {
        let mut cursor = "0".to_owned();
        loop {
            let query = format!("cursor={cursor}&stream=instant&wait_s=10");
            match self.get_client(bank).get_messages(&query).await {
                Ok(page) => {
                    for message in page
                        .messages
                        .iter()
                        .filter(|own| own.message_type == "pacs.008")
                    {
                        let id = find_element_text(&message.xml, "TxId").unwrap();
                        let answer = format_answer(id, BICS[1 - bank], None);
                        let request = self.clone().post_message(bank, answer);
                        tokio::spawn(async {
                            tokio::time::sleep(ANSWER_DELAY).await;
                            request.await
                        });
                    }
                    cursor = page.next_cursor;
                }
                Err(error) => {
                    self.failures.lock().unwrap().push(format!("{error:#}"));
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    /// Waits for more statuses than a second of load has, and requires that no request has failed.
    fn check_progress(&self, step: &str, rate: u32) {
        let target_count = self.settled_count.load(Relaxed) + 2 * rate as usize;
        wait_until(step, || {
            let failures = self.failures.lock().unwrap().clone();
            assert!(
                failures.is_empty(),
                "{} failures by {step}: {}",
                failures.len(),
                failures[0]
            );
            self.settled_count.load(Relaxed) >= target_count
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn no_request_fails_while_each_key_and_certificate_is_replaced() {
    let rate =
        std::env::var("VATRENA_ROTATION_RATE").map_or(DEFAULT_RATE, |text| text.parse().unwrap());
    let setup = Setup::new();
    let devnet = &setup.devnet;
    let hubs = [
        Hub::open_connection(devnet, 0).await,
        Hub::open_connection(devnet, 1).await,
    ];
    let load = Arc::new(Load {
        clients: hubs.each_ref().map(|hub| hub.client.clone().into()),
        is_stopped: AtomicBool::default(),
        settled_count: AtomicUsize::default(),
        failures: Mutex::default(),
    });
    let _readers = JoinSet::from_iter([0, 1].map(|bank| load.clone().answer_payments(bank)));
    let payments = tokio::spawn(load.clone().send_payments(rate));
    load.check_progress("the start", rate);

    setup.rotate_account_key();
    load.check_progress("the account key", rate);
    setup.rotate_administrative_key();
    load.check_progress("the administrative key", rate);
    let encryption_key = setup.run_command("member new-encryption-key --member member-1");
    setup.replace_credential("third", "");
    setup.make_change(&format!("--encryption-key {encryption_key}"));
    load.check_progress("the encryption key", rate);
    setup.run_command("credential revoke second");
    load.check_progress("the revocation", rate);

    setup.replace_certificates();
    let mut endpoint = read_endpoint(devnet, 1);
    endpoint.ca_file = "gateway-1/second-ca.pem".into();
    let client = HubClient::open_connection(&endpoint, devnet.get_directory()).await;
    *load.clients[1].lock().unwrap() = client.unwrap();
    load.check_progress("the certificates", rate);
    let table = format_hub_table(devnet, "hub", "gateway-1/hub.pem");
    setup.reload_files("hubs", || devnet.write_file("gateway-1/hubs.toml", table));
    hubs[1]
        .wait_for_status("/v1/messages?cursor=latest", 403)
        .await;
    load.check_progress("the removal of the first certificate", rate);

    load.is_stopped.store(true, Relaxed);
    payments.await.unwrap();
    assert_eq!(*load.failures.lock().unwrap(), [""; 0]);
    println!("{} requests have settled", load.settled_count.load(Relaxed));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_without_the_decryption_key_neither_delivers_nor_rejects() {
    let setup = Setup::new();
    let mut debtor = Hub::open_connection(&setup.devnet, 0).await;
    let mut creditor = Hub::open_connection(&setup.devnet, 1).await;
    let encryption_key = setup.run_command("member new-encryption-key --member member-1");
    setup.make_change(&format!("--encryption-key {encryption_key}"));
    let (_, text) = creditor.wait_for_status("/ready", 503).await;
    assert!(text.contains("decryption key"), "{text}");
    // This read makes the debtor's gateway follow the change.
    debtor.read_all("").await;
    let client = debtor.client.clone();
    let report = tokio::spawn(async move {
        client
            .post_message(format_payment("T1", "1.00", true))
            .await
    });
    while debtor.post_message(&format_status_request("T1")).await != "PDNG" {
        assert!(!report.is_finished(), "the payment has ended");
    }
    let answer = format_answer("T1", BIC_A, None);
    for body in [None, Some(answer.clone())] {
        let (status, text) = (creditor.client.send_request("/v1/messages", body).await).unwrap();
        assert!(status == 503 && text.contains("decryption key"), "{text}");
    }

    setup.replace_credential("second", "");
    let xml = creditor.wait_for_message("pacs.008", "<TxId>T1<").await;
    assert!(xml.contains("Bob Example"), "{xml}");
    assert_eq!(creditor.post_message(&answer).await, "ACSC");
    assert_eq!(parse_status(&report.await.unwrap().unwrap()), "ACSC");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_credential_under_a_new_file_name_is_watched() {
    let setup = Setup::new();
    Hub::open_connection(&setup.devnet, 1).await;
    let (root, config_path) = (setup.devnet.get_directory(), "gateway-1/client.toml");
    let issue_credential = |name: &str| {
        setup.run_command(&format!(
            "credential issue {name} --member member-1 --scope submit,read-own"
        ));
        fs::rename(
            root.join(format!("{name}.pem")),
            root.join("gateway-1/next.pem"),
        )
        .unwrap();
    };
    issue_credential("second");
    let config = (setup.devnet.read_file(config_path)).replace("gateway.credential", "next.pem");
    setup.reload_files("credential", || {
        setup.devnet.write_file(config_path, config)
    });
    setup.reload_files("credential", || issue_credential("third"));
}
