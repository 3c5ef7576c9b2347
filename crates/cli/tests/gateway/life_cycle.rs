//! The stop of a gateway, and the expiry and revocation of certificates.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationList,
    CertificateRevocationListParams, CertifiedIssuer, DnType, IsCa, KeyIdMethod, KeyPair,
    RevokedCertParams, date_time_ymd,
};
use vatrena_gateway::hub_client::HubClient;

use crate::harness::{Devnet, Process, Signal, wait_until};
use crate::hub::*;

const CONFIG_NAME: &str = "gateway-0/gateway.toml";

/// A gateway that the test runs by itself, with an authority whose key it has.
struct Setup {
    devnet: Devnet,
    authority: CertifiedIssuer<'static, KeyPair>,
}

impl Setup {
    fn new() -> Self {
        let mut devnet = Devnet::start_with_options(tempfile::tempdir().unwrap(), 2, "--gateways");
        devnet.restart_network();
        let mut parameters = CertificateParams::default();
        (parameters.distinguished_name).push(DnType::CommonName, "authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap());
        let setup = Self {
            devnet,
            authority: authority.unwrap(),
        };
        setup
            .devnet
            .write_file("gateway-0/ca.pem", setup.authority.pem());
        setup.issue_certificate("server", |_| {});
        setup.issue_certificate("hub", |_| {});
        setup
    }

    fn issue_certificate(&self, name: &str, edit_parameters: impl FnOnce(&mut CertificateParams)) {
        let key = KeyPair::generate().unwrap();
        let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        edit_parameters(&mut parameters);
        let certificate = parameters.signed_by(&key, &self.authority).unwrap();
        (self.devnet).write_file(&format!("gateway-0/{name}.pem"), certificate.pem());
        (self.devnet).write_file(&format!("gateway-0/{name}.key"), key.serialize_pem());
        if name == "hub" {
            let table = format_hub_table(&self.devnet, "hub", "gateway-0/hub.pem");
            self.devnet.write_file("gateway-0/hubs.toml", table);
        }
    }

    fn create_revocation_list(&self, serial_number: u64) -> CertificateRevocationList {
        let parameters = CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(2100, 1, 1),
            crl_number: serial_number.into(),
            issuing_distribution_point: None,
            revoked_certs: vec![RevokedCertParams {
                serial_number: serial_number.into(),
                revocation_time: date_time_ymd(2020, 1, 1),
                reason_code: None,
                invalidity_date: None,
            }],
            key_identifier_method: KeyIdMethod::Sha256,
        };
        parameters.signed_by(&self.authority).unwrap()
    }

    fn append_revocation_list(&self, serial_number: u64) {
        let list = self.create_revocation_list(serial_number).pem().unwrap();
        let text = self.devnet.read_file("gateway-0/ca.pem") + &list;
        self.devnet.write_file("gateway-0/ca.pem", text);
    }

    fn spawn_gateway(&self) -> Process {
        let arguments = format!("gateway --config {CONFIG_NAME}");
        Process::spawn_command(self.devnet.get_directory(), &arguments)
    }

    /// Returns the whole response of the operator port, which is empty if the port is closed.
    fn fetch_path(&self, path: &str) -> String {
        let config: toml::Table = self.devnet.read_file(CONFIG_NAME).parse().unwrap();
        let mut response = String::new();
        if let Ok(mut stream) = TcpStream::connect(config["operator_listen"].as_str().unwrap()) {
            _ = write!(stream, "GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n");
            _ = stream.read_to_string(&mut response);
        }
        response
    }

    fn wait_for_response(&self, path: &str, expected: &str) {
        let description = format!("{path} has {expected:?}");
        wait_until(&description, || self.fetch_path(path).contains(expected));
    }

    /// Returns whether a new connection of the hub gets an answer.
    async fn is_hub_accepted(&self) -> bool {
        let endpoint = read_endpoint(&self.devnet, 0);
        match HubClient::open_connection(&endpoint, self.devnet.get_directory()).await {
            Ok(client) => client.send_request("/ready", None).await.is_ok(),
            Err(_) => false,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stopping_gateway_is_not_ready_and_still_pays() {
    let setup = Setup::new();
    let config = setup.devnet.read_file(CONFIG_NAME);
    let config = config.replace("drain_delay_s = 0", "drain_delay_s = 600");
    setup.devnet.write_file(CONFIG_NAME, config);
    let mut gateway = setup.spawn_gateway();
    setup.wait_for_response("/ready", " 200 ");
    gateway.send_signal(Signal::TERM);
    wait_until("the gateway is not ready", || {
        !setup.fetch_path("/ready").contains(" 200 ")
    });
    assert!(setup.fetch_path("/ready").contains("stopping"));
    assert!(setup.fetch_path("/health").contains(" 200 "));

    let (endpoint, directory) = (
        read_endpoint(&setup.devnet, 0),
        setup.devnet.get_directory(),
    );
    let client = HubClient::open_connection(&endpoint, directory)
        .await
        .unwrap();
    let report = client
        .post_message(format_payment("T1", "1.00", false))
        .await;
    assert_eq!(parse_status(&report.unwrap()), "ACSC");
    // A second signal ends the delay.
    assert!(gateway.stop_with(Signal::TERM).success());
}

#[test]
fn the_expiry_of_the_server_certificate_ends_readiness() {
    let setup = Setup::new();
    let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    let expiry = since_epoch + Duration::from_secs(5);
    setup.issue_certificate("server", |parameters| {
        parameters.not_after = date_time_ymd(1970, 1, 1) + expiry;
    });
    let _gateway = setup.spawn_gateway();
    setup.wait_for_response("/ready", "certificate_file has expired");
    let metrics = setup.fetch_path("/metrics");
    let expected = format!("{{kind=\"server_certificate\"}} {}\n", expiry.as_secs());
    assert!(metrics.contains(&expected), "{metrics}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_certificate_is_refused_and_logged_once() {
    let setup = Setup::new();
    setup.append_revocation_list(7);
    let mut gateway = setup.spawn_gateway();
    setup.wait_for_response("/ready", " 200 ");
    assert!(setup.is_hub_accepted().await);
    setup.issue_certificate("hub", |parameters| {
        parameters.serial_number = Some(7.into())
    });
    for _ in 0..3 {
        assert!(!setup.is_hub_accepted().await);
    }
    setup.wait_for_response("/metrics", "{cause=\"revoked_certificate\"} 3");
    gateway.stop_with(Signal::TERM);
    assert_eq!(
        gateway.read_output().matches("revoked_certificate").count(),
        1
    );

    setup.append_revocation_list(8);
    let mut gateway = setup.spawn_gateway();
    assert!(!gateway.wait_for_exit().success());
    assert!(gateway.read_output().contains("two revocation lists"));
}

#[test]
fn a_revocation_list_that_cannot_be_parsed_is_refused() {
    let setup = Setup::new();
    let (authority, list) = (setup.authority.pem(), setup.create_revocation_list(7));
    let text = list.pem().unwrap();
    for content in [
        [authority.as_bytes(), list.der()].concat(),
        format!("{}{text}", authority.trim_end()).into(),
        format!("{authority}\u{feff}{text}").into(),
        format!("{authority}  {}", text.replace('\n', "\n  ")).into(),
    ] {
        let path = setup.devnet.get_directory().join("gateway-0/ca.pem");
        std::fs::write(path, content).unwrap();
        let mut gateway = setup.spawn_gateway();
        assert!(!gateway.wait_for_exit().success());
        let output = gateway.read_output();
        assert!(
            output.contains("client_ca_file") && output.contains("PEM"),
            "{output}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_authority_in_the_file_admits_no_hub() {
    let mut setup = Setup::new();
    let mut parameters = CertificateParams::default();
    (parameters.distinguished_name).push(DnType::CommonName, "issuing authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.serial_number = Some(7.into());
    let key = KeyPair::generate().unwrap();
    let issuer = CertifiedIssuer::signed_by(parameters, key, &setup.authority).unwrap();
    let root_lists = [8, 7].map(|number| setup.create_revocation_list(number).pem().unwrap());
    let root = std::mem::replace(&mut setup.authority, issuer);
    setup.issue_certificate("hub", |_| {});
    let issuer_list = setup.create_revocation_list(9).pem().unwrap();
    for (root_list, is_accepted) in root_lists.into_iter().zip([true, false]) {
        let text = root.pem() + &setup.authority.pem() + &root_list + &issuer_list;
        setup.devnet.write_file("gateway-0/ca.pem", text);
        let mut gateway = setup.spawn_gateway();
        setup.wait_for_response("/ready", " 200 ");
        assert_eq!(setup.is_hub_accepted().await, is_accepted);
        gateway.stop_with(Signal::TERM);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_revocation_list_ends_an_open_connection_and_an_invalid_file_changes_nothing() {
    let setup = Setup::new();
    setup.issue_certificate("hub", |parameters| {
        parameters.serial_number = Some(7.into())
    });
    let _gateway = setup.spawn_gateway();
    let hub = Hub::open_connection(&setup.devnet, 0).await;
    for (name, kind) in [
        ("ca.pem", "certificates"),
        ("server.key", "certificates"),
        ("hubs.toml", "hubs"),
        ("gateway.credential", "credential"),
    ] {
        let path = format!("gateway-0/{name}");
        let content = setup.devnet.read_file(&path);
        for (text, value) in [("invalid", 1), (&content, 0)] {
            setup.devnet.write_file(&path, text);
            setup.wait_for_response(
                "/metrics",
                &format!("reload_failed{{kind=\"{kind}\"}} {value}"),
            );
            let payment = format_payment(&format!("{name}-{value}"), "1.00", false);
            assert_eq!(hub.post_message(&payment).await, "ACSC");
        }
    }
    setup.append_revocation_list(7);
    let (_, text) = hub.wait_for_status("/v1/messages?cursor=latest", 403).await;
    assert!(text.contains("connect again"), "{text}");
    assert!(!setup.is_hub_accepted().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_exits_while_its_audit_log_is_blocked() {
    // Their lines exceed the 64 KiB of a pipe.
    const REQUEST_COUNT: usize = 500;
    let setup = Setup::new();
    let directory = setup.devnet.get_directory();
    let script = format!("mkfifo audit && exec \"$0\" gateway --config {CONFIG_NAME} 1<>audit");
    let mut command = std::process::Command::new("sh");
    (command.current_dir(directory)).args(["-c", &script, env!("CARGO_BIN_EXE_vatrena")]);
    let mut gateway = Process::spawn_prepared(directory, command);
    let client = Hub::open_connection(&setup.devnet, 0).await.client;
    for _ in 0..REQUEST_COUNT {
        let response = client.send_request("/v1/messages", Some("<".into())).await;
        assert_eq!(response.unwrap().0, 400);
    }
    assert!(gateway.stop_with(Signal::TERM).success());
}
