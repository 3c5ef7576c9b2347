//! Validators in one process, observed through their operator endpoints.

mod harness;

use std::{
    net::SocketAddr,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use harness::{get_node_directory, write_node_directories};
use tempfile::TempDir;
use vatrena_consensus::{Message, SignedProposal};
use vatrena_network::{FilterOutput, Frame, FrameFilter, Priority};
use vatrena_node::{
    Hooks, Node,
    config::{NodeConfig, NodeDirectory},
    control::{Phase, evidence},
    operator::StatusReport,
};
use vatrena_replica::control_plane::{ControlChannel, ControlFrame};
use vatrena_types::{
    BlockRef, Digest, Proposal, Signer,
    testing::{TestNetwork, derive_key},
};

const VALIDATOR_COUNT: usize = 3;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const NETWORK_NAME: &str = "<b id=injected>Euro</b> & co";

struct Cluster {
    network: TestNetwork,
    directory: TempDir,
    operator_addresses: Vec<SocketAddr>,
    nodes: Vec<Option<Node>>,
}

impl Cluster {
    /// Creates the node directories. Each test uses its own loopback address, so that no other
    /// socket takes a port between its selection and its use.
    fn create(host: [u8; 4]) -> Self {
        let mut network = TestNetwork::new(VALIDATOR_COUNT);
        network.genesis.name = NETWORK_NAME.to_owned();
        network.committee = Arc::new(network.genesis.build_committee());
        for (index, signer) in network.signers.iter_mut().enumerate() {
            let key = derive_key(&format!("validator-{index}"));
            *signer = Signer::new(network.committee.clone(), key).unwrap();
        }
        let (directory, config) = (TempDir::new().unwrap(), NodeConfig::default());
        let reserved_ports =
            write_node_directories(directory.path(), &mut network.genesis, host.into(), &config);
        Self {
            network,
            directory,
            operator_addresses: (reserved_ports.iter())
                .map(|[.., operator]| operator.local_addr().unwrap())
                .collect(),
            nodes: reserved_ports.iter().map(|_| None).collect(),
        }
    }

    fn get_directory(&self, index: usize) -> NodeDirectory {
        get_node_directory(self.directory.path(), index)
    }

    fn start_node(&mut self, index: usize, filter: Option<Box<dyn FrameFilter>>) {
        let mut hooks = Hooks::default();
        hooks.control.frame_filter = filter;
        self.nodes[index] = Some(Node::start_threads(&self.get_directory(index).0, hooks).unwrap());
    }

    fn stop_node(&mut self, index: usize) {
        self.nodes[index].take().unwrap().stop_threads().unwrap();
    }

    fn fetch_path(&self, index: usize, path: &str) -> (u16, String) {
        let agent = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .build()
            .new_agent();
        let mut response = agent
            .get(format!("http://{}{path}", self.operator_addresses[index]))
            .call()
            .unwrap();
        (
            response.status().as_u16(),
            response.body_mut().read_to_string().unwrap(),
        )
    }

    #[track_caller]
    fn wait_for_status(
        &self,
        index: usize,
        condition: impl Fn(&StatusReport) -> bool,
    ) -> StatusReport {
        let deadline = Instant::now() + TEST_TIMEOUT;
        loop {
            let report = serde_json::from_str(&self.fetch_path(index, "/status").1).unwrap();
            if condition(&report) {
                return report;
            }
            assert!(
                Instant::now() < deadline,
                "the condition does not hold for {report:#?}"
            );
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    #[track_caller]
    fn wait_for_finding(&self, index: usize, code: &str, validator: usize) -> StatusReport {
        let name = format!("member-{validator}");
        self.wait_for_status(index, |report| {
            report
                .findings
                .iter()
                .any(|finding| finding.code.ends_with(code) && finding.validators.contains(&name))
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes
            .drain(..)
            .flatten()
            .for_each(|node| _ = node.stop_threads());
    }
}

#[test]
fn stall_is_explained_and_ends_when_a_quorum_returns() {
    let mut cluster = Cluster::create([127, 0, 1, 1]);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start_node(index, None));
    let report = cluster.wait_for_status(0, |report| {
        report.finalized.height > 0
            && report
                .iter_control_links()
                .all(|(_, link)| link.delay.count > 0)
    });
    assert!(
        cluster
            .fetch_path(0, "/metrics")
            .1
            .contains("vatrena_control_connected{validator=\"member-2\"} 1")
    );
    assert_eq!(report.network_name, NETWORK_NAME);

    (1..VALIDATOR_COUNT).for_each(|index| cluster.stop_node(index));
    cluster.wait_for_finding(0, "no_quorum", 2);
    assert_eq!(cluster.fetch_path(0, "/health").0, 200);
    let (status_code, reason) = cluster.fetch_path(0, "/ready");
    assert_eq!(
        (status_code, reason.ends_with("member-1, member-2.\n")),
        (503, true),
        "{reason}"
    );

    let stalled_height = cluster.wait_for_status(0, |_| true).finalized.height;
    (1..VALIDATOR_COUNT).for_each(|index| cluster.start_node(index, None));
    cluster.wait_for_status(1, |report| {
        report.finalized.height > stalled_height
            && report.control.as_ref().unwrap().phase == Phase::Voting
    });
}

/// Once enabled, dates every message 80 ms earlier, and sends one conflicting proposal signature.
struct FaultyLeader {
    signer: Signer,
    is_enabled: Arc<AtomicBool>,
}

impl FrameFilter for FaultyLeader {
    fn filter_outbound(
        &mut self,
        _: Instant,
        peer: usize,
        priority: Priority,
        frame: Frame,
        output: &mut FilterOutput,
    ) {
        let mut frame = ControlFrame::decode(frame.to_bytes()).unwrap();
        if self.is_enabled.load(Ordering::Relaxed) && frame.channel == ControlChannel::Consensus {
            frame.timestamp_us = frame.timestamp_us.saturating_sub(80_000);
            if let Ok(Message::Proposal { header, .. }) =
                Message::decode_bounded(&frame.payload, VALIDATOR_COUNT)
            {
                let block = BlockRef {
                    hash: Digest([1; 32]),
                    ..header.get_ref()
                };
                let proposal = SignedProposal {
                    block,
                    signature: self.signer.sign_statement(&Proposal(block)),
                };
                let payload = Message::Echo {
                    fast_vote: None,
                    proposal,
                    finalized_height: 0,
                }
                .encode_bounded(VALIDATOR_COUNT)
                .unwrap()
                .into();
                output.send_frame(
                    peer,
                    priority,
                    ControlFrame {
                        payload,
                        ..frame.clone()
                    }
                    .encode()
                    .into(),
                );
            }
        }
        output.send_frame(peer, priority, frame.encode().into());
    }
}

/// Returns the cluster, an honest validator, and the late validator that has equivocated.
fn start_with_faulty_leader(host: [u8; 4]) -> (Cluster, usize, usize) {
    let mut cluster = Cluster::create(host);
    let switches: [Arc<AtomicBool>; VALIDATOR_COUNT] = Default::default();
    for (index, switch) in switches.iter().enumerate() {
        let filter = FaultyLeader {
            signer: cluster.network.signers[index].clone(),
            is_enabled: switch.clone(),
        };
        cluster.start_node(index, Some(Box::new(filter)));
    }
    let leader = usize::from(
        cluster
            .wait_for_status(0, |report| report.finalized.height > 0)
            .leader,
    );
    switches[leader].store(true, Ordering::Relaxed);
    let observer = (leader + 1) % VALIDATOR_COUNT;
    cluster.wait_for_finding(observer, "equivocation", leader);
    cluster.wait_for_finding(observer, "delta_breach", leader);
    (cluster, observer, leader)
}

#[test]
fn late_equivocating_leader_is_named_and_its_evidence_verifies() {
    let (cluster, observer, leader) = start_with_faulty_leader([127, 0, 1, 2]);
    let report = cluster.wait_for_status(observer, |_| true);
    let path = cluster
        .get_directory(observer)
        .get_evidence_directory()
        .join(&report.evidence[0].file_name);
    let (convicted, _) = evidence::verify_file(&path, &cluster.network.committee).unwrap();
    assert_eq!(usize::from(convicted), leader);
    assert!(evidence::verify_file(&path, &TestNetwork::new(VALIDATOR_COUNT).committee).is_err());
}

#[test]
#[ignore = "needs chromium on PATH"]
fn status_page_shows_the_faulty_member_and_keeps_text_as_text() {
    let (cluster, observer, leader) = start_with_faulty_leader([127, 0, 1, 3]);
    let output = Command::new("chromium")
        .args([
            "--headless",
            "--disable-gpu",
            "--no-first-run",
            "--disable-background-networking",
        ])
        .args([
            "--disable-component-update",
            "--disable-sync",
            "--virtual-time-budget=900",
            "--dump-dom",
        ])
        .args(
            rustix::process::geteuid()
                .is_root()
                .then_some("--no-sandbox"),
        )
        .arg(format!(
            "--user-data-dir={}",
            cluster.directory.path().join("browser").display()
        ))
        .arg(format!("http://{}/", cluster.operator_addresses[observer]))
        .output()
        .unwrap();
    let document = String::from_utf8(output.stdout).unwrap();
    for expected in [
        "&lt;b id=injected&gt;Euro&lt;/b&gt; &amp; co".to_owned(),
        format!("member-{leader}</td><td class=\"critical\""),
        format!("member-{leader}: data/evidence/equivocation-{leader}.evidence"),
        "class=\"hash\"".to_owned(),
    ] {
        assert!(document.contains(&expected), "no {expected} in {document}");
    }
}
