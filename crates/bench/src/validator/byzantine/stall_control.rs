//! `stall_control`: tries to fork the log by keeping honest control threads busy at a view change.
//!
//! Before each burst, a leader in the coalition holds back everything but heartbeats from two targets,
//! and the members' votes from all others. At the burst, the targets get the backlog with its first
//! proposal last, so that every certificate becomes due at once, and the others get the leader's own
//! blame. Under any leader, the targets also get certificates of invalid signatures, and hundreds of
//! TLS handshakes whose last bytes arrive together.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use vatrena_consensus::{Blame, Message};
use vatrena_network::{Plane, encode_dialer_preface, tls};
use vatrena_runtime::spawn_thread;
use vatrena_types::{Certificate, ValidatorIndex};

use super::Coalition;
use super::filter::{Disposition, Outbox, Strategy};
use super::wire::ControlMessage;

const BURST_PERIOD: Duration = Duration::from_secs(3);
/// About one proposal window, and less than the time that a listener allows a handshake.
const PREPARATION: Duration = Duration::from_millis(800);
/// The members' votes go to the targets alone for this long before a burst.
const PRIVATE_VOTE_DURATION: Duration = Duration::from_millis(100);
const TARGET_COUNT: usize = 2;
const HANDSHAKES_PER_TARGET: usize = 510;

#[derive(Default)]
pub struct Bursts {
    /// Set during the preparation of a burst.
    burst_at: Option<Instant>,
    backlog: Vec<(usize, Message)>,
}

fn list_targets(coalition: &Coalition) -> impl Iterator<Item = usize> {
    coalition.iter_victims().take(TARGET_COUNT)
}

impl Bursts {
    fn send_burst(&mut self, outbox: &mut Outbox<ControlMessage>) {
        let (coalition, mut backlog) = (outbox.coalition, std::mem::take(&mut self.backlog));
        for target in list_targets(coalition) {
            let is_proposal = |(peer, message): &(usize, Message)| {
                *peer == target && matches!(message, Message::Proposal { .. })
            };
            if let Some(index) = backlog.iter().position(is_proposal) {
                backlog[index..].rotate_left(1);
            }
        }
        for (peer, message) in backlog {
            outbox.send_lie("burst_messages", [peer], message);
        }
        let view = coalition.list_blamable_views().start;
        let signature = coalition.sign_statement(&Blame { view });
        if coalition.is_leading() {
            let others = coalition
                .iter_peers()
                .filter(|&peer| list_targets(coalition).all(|target| target != peer));
            outbox.send_lie("resignations", others, Message::Blame { view, signature });
        }
        // Each signature is well-formed, so that only a full check finds it invalid.
        let signers = ValidatorIndex::iter_below(coalition.get_committee().get_quorum());
        let certificate = Certificate {
            statement: Blame { view: view + 1 },
            signatures: signers.map(|signer| (signer, signature)).collect(),
        };
        outbox.send_lie(
            "invalid_certificates",
            list_targets(coalition),
            Message::BlameCertificate(Arc::new(certificate)),
        );
    }
}

impl Strategy<ControlMessage> for Bursts {
    fn filter_outbound(
        &mut self,
        peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        let coalition = outbox.coalition;
        let (ControlMessage::Consensus(message), Some(burst_at)) = (message, self.burst_at) else {
            return Disposition::Forward;
        };
        if coalition.is_member(peer) || !coalition.controls_view(coalition.get_view()) {
            return Disposition::Forward;
        }
        if list_targets(coalition).any(|target| target == peer) {
            if coalition.is_leading() {
                self.backlog.push((peer, message.clone()));
                return Disposition::Replace(
                    "false_heartbeats",
                    coalition.build_heartbeat().into(),
                );
            }
        } else if Instant::now() + PRIVATE_VOTE_DURATION > burst_at
            && matches!(
                message,
                Message::Echo { .. }
                    | Message::Vote { .. }
                    | Message::Lock(_)
                    | Message::CommitVote { .. }
            )
        {
            return Disposition::Discard("withheld_votes");
        }
        Disposition::Forward
    }

    fn handle_tick(&mut self, outbox: &mut Outbox<ControlMessage>) -> Option<Duration> {
        let coalition = outbox.coalition;
        if self.burst_at.take().is_some() {
            self.send_burst(outbox);
            return Some(BURST_PERIOD - PREPARATION);
        }
        let remaining = Coalition::get_time_until_burst(BURST_PERIOD);
        if remaining > PREPARATION {
            return Some(remaining - PREPARATION);
        }
        let burst_at = *self.burst_at.insert(Instant::now() + remaining);
        if coalition.members.iter().next() == Some(coalition.get_own_index()) {
            for target in list_targets(coalition) {
                let coalition = coalition.clone();
                spawn_thread("handshake-flood", move || {
                    flood_handshakes(&coalition, target, burst_at)
                })
                .expect("the process can start a thread");
            }
        }
        Some(remaining)
    }
}

/// Starts handshakes with `target` until `burst_at`, and then completes every ClientHello.
fn flood_handshakes(coalition: &Coalition, target: usize, burst_at: Instant) {
    let committee = coalition.get_committee();
    let get_key = |index| committee.get_key(index).expect("a member of the committee");
    // The validator with the highest index may dial all others, and its key is public.
    let dialer = committee
        .get_voters()
        .iter()
        .last()
        .expect("a committee has a voter");
    let preface = encode_dialer_preface(Plane::Control, committee.get_chain_id(), get_key(dialer));
    let config = Arc::new(tls::build_client_config(get_key(
        ValidatorIndex::from_usize(target),
    )));
    let mut hello = Vec::new();
    let mut session = rustls::ClientConnection::new(config, tls::get_server_name())
        .expect("a valid configuration");
    session
        .write_tls(&mut hello)
        .expect("writing to a vector succeeds");
    let (&last_byte, hello) = hello.split_last().expect("a ClientHello is not empty");
    let start_handshake = || -> io::Result<TcpStream> {
        let mut stream = TcpStream::connect(coalition.get_control_address(target))?;
        stream.set_read_timeout(Some(PREPARATION))?;
        stream.write_all(&preface)?;
        let mut verdict = [u8::MAX];
        stream.read_exact(&mut verdict)?;
        stream.write_all(hello)?;
        (verdict == [0])
            .then_some(stream)
            .ok_or(io::ErrorKind::ConnectionRefused.into())
    };
    let attempts = (0..HANDSHAKES_PER_TARGET).take_while(|_| Instant::now() < burst_at);
    let mut streams: Vec<_> = attempts.filter_map(|_| start_handshake().ok()).collect();
    std::thread::sleep(burst_at.saturating_duration_since(Instant::now()));
    for stream in &mut streams {
        // The target may have evicted the handshake.
        _ = stream.write_all(&[last_byte]);
        coalition.count_lie("pending_handshakes");
    }
    std::thread::sleep(PREPARATION);
}
