//! The state machine: its state, the dispatch of inputs, and the order in which rules run.
//!
//! A message handler only verifies and records. Each rule is an idempotent function of the state,
//! and all rules run after every input, so the order in which messages arrive cannot lose a wake-up.

mod announcement;
mod blame;
mod catch_up;
mod certification;
mod complaint;
mod durability;
mod finalization;
mod leader;
mod leader_polls;
mod locking;
mod startup;
mod view_change;
mod voting;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use vatrena_types::{
    BlockRef, Certificate, Committee, QuorumCertificate, Signer, Statement, ValidatorIndex,
    ValidatorSet,
};

use self::{
    announcement::OwnLane, blame::Blames, catch_up::CatchUp, complaint::Complaints,
    finalization::Finality, startup::Startup, view_change::View,
};
use crate::{
    Action, Config, ConsensusStatus, Event, Input, Message, Now, Phase, SyncToken, Urgency,
    Violation, WalRecord,
    availability::Holdings,
    clock::Clock,
    config::Settings,
    fetcher::Fetcher,
    header_store::{HeaderStore, StoredHeights},
    outbox::Outbox,
    peers::Peers,
    turnaround::TurnaroundMonitor,
    wal::WalProgress,
};

/// The result of handling a message. An error mutes its sender.
type Verdict = Result<(), Violation>;

/// Returns the rank of a certified block. The genesis block ranks below all others.
fn get_rank(block: &BlockRef) -> Option<(u64, u64)> {
    (block.height > 0).then_some((block.view, block.round))
}

/// One validator's availability and consensus protocol. See the crate documentation.
#[derive(Debug)]
pub struct Consensus {
    settings: Settings,
    checkpoint_record_count: usize,
    committee: Arc<Committee>,
    signer: Signer,
    index: ValidatorIndex,

    clock: Clock,
    /// No safety wait starts before this: the last stall, or the return of a timely quorum.
    waits_restarted_at: Duration,
    /// No blame timer starts before this: the last stall, or the return of a live quorum.
    monitors_restarted_at: Duration,
    stalled_at: Duration,

    outbox: Outbox,
    /// Messages from this validator to itself. Empty between inputs.
    local_messages: VecDeque<Message>,
    wal: WalProgress,
    peers: Peers,

    /// `None` once start-up has finished.
    startup: Option<Startup>,
    view: View,
    blames: Blames,
    turnaround: TurnaroundMonitor,
    lock: Option<Arc<QuorumCertificate>>,
    lock_token: SyncToken,
    finality: Finality,
    catch_up: CatchUp,
    headers: HeaderStore,
    fetcher: Fetcher,

    holdings: Holdings,
    own_lane: OwnLane,
    complaints: Complaints,
}

impl Consensus {
    /// Starts a validator from the replayed write-ahead log, which may be empty or old (C7).
    /// `nonce` must be random, so that no answer to an earlier instance is mistaken for a fresh one.
    pub fn new(
        config: Config,
        signer: Signer,
        records: impl IntoIterator<Item = WalRecord>,
        nonce: u64,
        now: Now,
    ) -> Self {
        let committee = signer.get_committee().clone();
        let settings = Settings::new(&config, &committee);
        let mut consensus = Self {
            settings,
            checkpoint_record_count: config.checkpoint_record_count,
            index: signer.get_index(),
            signer,
            clock: Clock::new(now),
            waits_restarted_at: now.monotonic,
            monitors_restarted_at: now.monotonic,
            stalled_at: now.monotonic,
            outbox: Outbox::default(),
            local_messages: VecDeque::new(),
            wal: WalProgress::default(),
            peers: Peers::new(settings),
            startup: Some(Startup::new(nonce, now.monotonic)),
            view: View::new(None, &committee, &settings, now.monotonic),
            blames: Blames::default(),
            turnaround: TurnaroundMonitor::default(),
            lock: None,
            lock_token: SyncToken::default(),
            finality: Finality::new(&committee, now.monotonic),
            catch_up: CatchUp::new(settings.validator_count),
            headers: HeaderStore::default(),
            fetcher: Fetcher::default(),
            holdings: Holdings::new(settings.validator_count),
            own_lane: OwnLane::new(settings.validator_count),
            complaints: Complaints::default(),
            committee,
        };
        consensus.recover_state(records);
        consensus.request_sync();
        consensus
    }

    /// Handles one input and runs every rule.
    pub fn handle_input(&mut self, now: Now, input: Input) {
        self.clock.set_time(now);
        let had_live_quorum = self.peers.has_live_quorum();
        let had_timely_quorum = self.peers.has_timely_quorum();
        let is_tick = matches!(input, Input::Tick);
        self.record_input(now, input);
        if !had_live_quorum && self.peers.has_live_quorum() {
            self.monitors_restarted_at = self.clock.now;
        }
        if !had_timely_quorum && self.peers.has_timely_quorum() {
            self.waits_restarted_at = self.clock.now;
        }
        loop {
            while let Some(message) = self.local_messages.pop_front() {
                let verdict = self.handle_message(self.index, message);
                assert_eq!(verdict, Ok(()), "an own message is invalid");
            }
            self.run_rules();
            if self.local_messages.is_empty() {
                break;
            }
        }
        if is_tick {
            self.request_commit_certificate();
        }
        self.send_header_requests();
        self.send_heartbeat();
        self.compact_wal();
        self.request_sync();
    }

    /// Returns the next action. The driver must drain them after `new` and after every input.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.pop_action()
    }

    /// Returns the monotonic time of the next [`Input::Tick`]. It may be in the past, and is at most
    /// Δ ahead. Additional ticks are harmless.
    pub fn get_next_deadline(&self) -> Duration {
        self.clock.get_next_deadline()
    }

    pub fn get_status(&self) -> ConsensusStatus {
        ConsensusStatus {
            phase: self.get_phase(),
            view: self.view.number,
            leader: self.view.leader,
            is_view_active: self.view.activated_at.is_some(),
            lock: self.get_locked_block(),
            finalized_height: self.finality.tip.height,
            live_peers: self.peers.get_live(),
            timely_peers: self.peers.get_timely(),
            header_count: self.headers.get_header_count(),
        }
    }

    fn record_input(&mut self, now: Now, input: Input) {
        match input {
            Input::Message { peer, message } => {
                assert_ne!(peer, self.index, "a validator is not its own peer");
                if self.peers.admit_message(peer, self.clock.now)
                    && let Err(violation) = self.handle_message(peer, message)
                {
                    self.mute_peer(peer, violation);
                }
            }
            Input::Connected(peer) => {
                assert_ne!(peer, self.index, "a validator is not its own peer");
                self.handle_connection(peer);
            }
            Input::Disconnected(peer) => {
                self.peers.mark_disconnected(peer);
                self.own_lane.acknowledgements.forget_peer(peer);
            }
            Input::LinkMeasured { peer, round_trip } => {
                self.peers.record_round_trip(peer, round_trip)
            }
            Input::Tick => {
                self.clock.start_tick(now.monotonic);
                self.peers
                    .expire_silent_peers(&mut self.clock, self.stalled_at);
            }
            Input::Stalled => {
                self.stalled_at = self.clock.now;
                self.waits_restarted_at = self.clock.now;
                self.monitors_restarted_at = self.clock.now;
                self.turnaround.clear_samples();
            }
            Input::Flushed(token) => self.outbox.complete_flush(token, self.clock.now),
            Input::Synced(token) => self.wal.complete_sync(token, self.clock.now),
            Input::Held(batch) => self.handle_held_batch(batch),
            Input::LogStored {
                contiguous_height,
                emitted_height,
            } => {
                self.headers.stored = StoredHeights {
                    contiguous: contiguous_height,
                    emitted: emitted_height,
                };
            }
            Input::RequestHeader(hash) => self.recover_header(hash),
        }
    }

    fn handle_message(&mut self, sender: ValidatorIndex, message: Message) -> Verdict {
        match message {
            Message::Heartbeat {
                view,
                finalized_height,
                phase,
            } => {
                self.handle_heartbeat(sender, view, finalized_height, phase);
            }
            Message::Acknowledge(batch) => self.handle_acknowledgement(sender, batch)?,
            Message::Announce(batch) => self.handle_announcement(sender, batch, false)?,
            Message::AnnounceEarly(batch) => self.handle_announcement(sender, batch, true)?,
            Message::Poll { round, poll } => self.handle_poll(sender, round, poll)?,
            Message::Attest {
                attestation,
                signature,
            } => {
                self.record_owner_attestation(sender, &attestation, signature);
                self.tally_attestation(sender, attestation, signature)?;
            }
            Message::CertifiedPoll(poll) => self.handle_certified_poll(sender, poll)?,
            Message::Availability { poll, attestations } => {
                self.handle_availability(sender, poll, attestations)?;
            }
            Message::OwnerPoll(poll) => self.handle_owner_poll(sender, &poll)?,
            Message::Complaint(complaint) => self.handle_complaint(sender, complaint)?,
            Message::ParentCertificate(certificate) => {
                self.handle_parent_certificate(sender, certificate)?;
            }
            Message::Proposal { header, signature } => {
                self.handle_proposal(sender, &header, signature)?
            }
            Message::Echo {
                proposal,
                finalized_height,
            } => {
                self.record_peer_height(sender, finalized_height);
                self.handle_echo(sender, proposal)?;
            }
            Message::Equivocation(evidence) => self.handle_evidence(*evidence)?,
            Message::Vote { block, signature } => self.handle_vote(sender, block, signature),
            Message::QuorumCertificate(certificate) => {
                self.handle_quorum_certificate(sender, certificate)?;
            }
            Message::CommitVote { block, signature } => {
                self.handle_commit_vote(sender, block, signature)
            }
            Message::CommitCertificate(certificate) => {
                self.handle_commit_certificate(sender, certificate)?;
            }
            Message::Blame { view, signature } => self.handle_blame(sender, view, signature),
            Message::BlameCertificate(certificate) => {
                self.handle_blame_certificate(sender, certificate)?;
            }
            Message::Status { view, lock } => self.handle_status(sender, view, lock)?,
            Message::NewView { view, lock } => self.handle_new_view(sender, view, lock)?,
            Message::StateRequest { nonce } => self.handle_state_request(sender, nonce),
            Message::StateEnd { nonce, phase } => self.handle_state_end(sender, nonce, phase),
            Message::CommitRequest { finalized_height } => {
                self.handle_commit_request(sender, finalized_height);
            }
            Message::HeaderRequest(hash) => self.handle_header_request(sender, hash),
            Message::Header(header) => self.handle_header(&header),
        }
        Ok(())
    }

    /// Runs each rule once. A rule depends only on earlier ones, or on a local message.
    fn run_rules(&mut self) {
        self.finalize_blocks();
        self.advance_startup();
        self.advance_view_change();
        self.accept_proposals();
        self.cast_votes();
        self.cast_commit_votes();
        self.announce_tip();
        self.poll_for_complaint();
        self.lead_view();
        self.monitor_leader();
    }

    fn get_phase(&self) -> Phase {
        if self.startup.is_some() {
            Phase::Starting
        } else if self.view.get_uncertified_round() < self.view.first_votable_round {
            Phase::Abstaining
        } else {
            Phase::Voting
        }
    }

    fn get_locked_block(&self) -> Option<BlockRef> {
        self.lock.as_ref().map(|lock| lock.statement.0)
    }

    /// Returns whether a safety wait of `duration` from `start` has run undisturbed.
    fn has_waited(&mut self, start: Duration, duration: Duration) -> bool {
        self.clock
            .has_expired(start.max(self.waits_restarted_at) + duration)
    }

    /// Verifies a certificate, unless this validator assembled it.
    fn verify_certificate<T: Statement>(
        &self,
        sender: ValidatorIndex,
        certificate: &Certificate<T>,
    ) -> Verdict {
        if sender == self.index {
            return Ok(());
        }
        certificate
            .verify_quorum(&self.committee)
            .map_err(|_| Violation::Certificate)
    }

    fn mute_peer(&mut self, peer: ValidatorIndex, violation: Violation) {
        self.peers.mute_peer(peer, self.clock.now);
        self.report_event(Event::PeerMuted { peer, violation });
    }

    fn report_event(&mut self, event: Event) {
        self.outbox.push_action(Action::Report(event));
    }

    /// Sends to those `recipients` that are connected, and to this validator if it is one of them.
    /// The others get the message's effect from the state exchange when they connect.
    fn multicast_message(&mut self, recipients: ValidatorSet, message: Message, urgency: Urgency) {
        if recipients.contains(self.index) {
            self.local_messages.push_back(message.clone());
        }
        let connected = self.peers.get_connected();
        let recipients: ValidatorSet = recipients
            .iter()
            .filter(|peer| connected.contains(*peer))
            .collect();
        if !recipients.is_empty() {
            self.outbox.push_action(Action::Send {
                recipients,
                message,
                urgency,
            });
        }
    }

    fn send_message(&mut self, recipient: ValidatorIndex, message: Message) {
        self.multicast_message(
            ValidatorSet::from_iter([recipient]),
            message,
            Urgency::Urgent,
        );
    }

    /// Sends to every peer.
    fn broadcast_message(&mut self, message: Message) {
        self.multicast_message(self.peers.get_connected(), message, Urgency::Urgent);
    }

    /// Sends to every peer and to this validator.
    fn publish_message(&mut self, message: Message) {
        self.local_messages.push_back(message.clone());
        self.broadcast_message(message);
    }
}
