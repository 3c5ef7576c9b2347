//! A validator under test, whose peers, disk and clock the test plays.

use std::{sync::Arc, time::Duration};

use vatrena_consensus::{
    Action, BarrierToken, Blame, Config, Consensus, Continuity, FastVote, Input, Message, Now,
    Phase, SignedProposal, StateSource, SyncToken, VoteCertificate, WalRecord,
};
use vatrena_types::{
    BlockFields, BlockHeader, Certificate, CommitVote, Committee, Digest, Height, Proposal,
    Signature, Signer, Statement, ValidatorIndex, Vote,
    testing::{TestNetwork, derive_key, extend_block},
};

/// With n = 7: f = 3, q = 4, and E = 6.
pub const VALIDATOR_COUNT: usize = 7;
const WALL_ORIGIN_MS: u64 = 1_799_999_998_000;

pub struct Subject {
    pub network: TestNetwork,
    pub machine: Consensus,
    pub index: ValidatorIndex,
    pub records: Vec<WalRecord>,
    /// Everything but barriers, syncs and writes of the log.
    pub actions: Vec<Action>,
    pub completes_syncs: bool,
    pub passes_barriers: bool,
    /// It sends no heartbeats.
    pub silent_peer: Option<ValidatorIndex>,
    pub config: Config,
    elapsed_ms: u64,
    pub pending_sync: Option<SyncToken>,
    pub wall_step_ms: u64,
    pub suspended_ms: u64,
    pending_barrier: Option<(BarrierToken, Duration)>,
}

impl Subject {
    /// Returns a validator that has just been created. It leads view 6.
    pub fn new() -> Self {
        let mut network = TestNetwork::new(VALIDATOR_COUNT);
        // A fixed chain id keeps the leader schedule and the encoded fixtures independent of defaults.
        let keys = network
            .genesis
            .validators
            .iter()
            .map(|validator| validator.key)
            .collect();
        network.committee = Arc::new(Committee::new(Digest::ZERO, keys));
        for (index, signer) in network.signers.iter_mut().enumerate() {
            *signer = Signer::new(
                network.committee.clone(),
                derive_key(&format!("validator-{index}")),
            )
            .unwrap();
        }
        let index = network.committee.get_leader(6);
        Self::with_network(network, index)
    }

    pub fn with_network(network: TestNetwork, index: ValidatorIndex) -> Self {
        let config = Config::new(network.genesis.parameters);
        let now = Now {
            monotonic: Duration::ZERO,
            suspended: Duration::ZERO,
            wall_ms: WALL_ORIGIN_MS,
        };
        Self {
            machine: Consensus::new(
                config,
                network.signers[index].clone(),
                [WalRecord::Joined],
                0,
                now,
            ),
            network,
            index,
            records: vec![WalRecord::Joined],
            actions: Vec::new(),
            completes_syncs: true,
            passes_barriers: true,
            silent_peer: None,
            config,
            elapsed_ms: 0,
            wall_step_ms: 0,
            suspended_ms: 0,
            pending_sync: None,
            pending_barrier: None,
        }
    }

    /// Returns a validator for which view 1 is active.
    pub fn start_in_view_one() -> Self {
        let mut subject = Self::new();
        subject.connect_peers();

        subject.advance_time(2_000);
        subject.finish_startup(0);
        subject.activate_view(1);
        subject
    }

    /// Replaces the machine by one that replays the log and uses nonce 1.
    pub fn restart_machine(&mut self) {
        let signer = self.network.signers[self.index].clone();
        self.machine = Consensus::new(
            self.config,
            signer,
            self.records.clone(),
            1,
            self.get_time(),
        );
        (self.pending_sync, self.pending_barrier) = (None, None);
    }

    /// Replaces the machine by its successor in the epoch of `network`, which uses nonce 1.
    pub fn enter_epoch(&mut self, continuity: Continuity) {
        let signer = self.network.signers[self.index].clone();
        self.machine =
            self.machine
                .create_successor(self.config, signer, 1, self.get_time(), continuity);
        (self.pending_sync, self.pending_barrier) = (None, None);
        self.actions.clear();
    }

    pub fn connect_peers(&mut self) {
        for peer in self.list_peers() {
            self.apply_input(Input::Connected(peer));
            self.apply_input(Input::LinkMeasured {
                peer,
                round_trip: Some(Duration::from_millis(5)),
            });
        }
    }

    pub fn finish_startup(&mut self, nonce: u64) {
        self.connect_peers();
        self.receive_from_peers(
            6,
            &Message::StateEnd {
                nonce,
                source: StateSource::Current,
            },
        );
        self.advance_time(102);
    }

    pub fn enter_view(&mut self, view: u64) {
        let certificate = self.network.certify_statement(Blame { view: view - 1 });
        self.receive_from_peers(1, &Message::BlameCertificate(Arc::new(certificate)));
    }

    pub fn activate_view(&mut self, view: u64) {
        self.enter_view(view);
        self.receive_from_peers(3, &Message::Status { view, lock: None });
        self.advance_time(102);
        assert!(self.machine.get_status().is_view_active);
        self.actions.clear();
    }

    pub fn list_peers(&self) -> Vec<ValidatorIndex> {
        self.network
            .committee
            .iter_validators()
            .filter(|peer| *peer != self.index)
            .collect()
    }

    pub fn get_time(&self) -> Now {
        Now {
            monotonic: Duration::from_millis(self.elapsed_ms),
            suspended: Duration::from_millis(self.suspended_ms),
            wall_ms: WALL_ORIGIN_MS + self.elapsed_ms + self.suspended_ms + self.wall_step_ms,
        }
    }

    /// Lets time pass without a tick.
    pub fn skip_time(&mut self, duration_ms: u64) {
        self.elapsed_ms += duration_ms;
    }

    /// Lets time pass, with heartbeats from all peers and a tick at each deadline.
    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.elapsed_ms += 1;
            if self.elapsed_ms.is_multiple_of(25) {
                let view = self.machine.get_status().view;
                for peer in self.list_peers() {
                    let message = Message::Heartbeat {
                        view,
                        finalized_height: Height(0),
                        phase: Phase::Voting,
                    };
                    if self.silent_peer != Some(peer) {
                        self.apply_input(Input::Message { peer, message });
                    }
                }
            }
            if self.machine.get_next_deadline() <= self.get_time().monotonic {
                self.apply_input(Input::Tick);
            }
        }
    }

    pub fn apply_input(&mut self, input: Input) {
        self.machine.handle_input(self.get_time(), input);
        while let Some(action) = self.machine.poll_action() {
            match action {
                Action::StartBarrier(token) => {
                    self.pending_barrier = Some((token, self.get_time().monotonic))
                }
                Action::SyncWal(token) => self.pending_sync = Some(token),
                Action::AppendWal(record) => self.records.push(record),
                Action::RewriteWal(records) => self.records = records,
                other => self.actions.push(other),
            }
        }
        self.complete_operations();
    }

    /// Reports the barriers and syncs that the test does not hold back.
    pub fn complete_operations(&mut self) {
        if let Some((token, started_at)) = self.pending_barrier.take_if(|_| self.passes_barriers) {
            self.apply_input(Input::BarrierPassed { token, started_at });
        }
        if let Some(token) = self.pending_sync.take_if(|_| self.completes_syncs) {
            self.apply_input(Input::Synced(token));
        }
    }

    pub fn receive_from_peers(&mut self, peer_count: usize, message: &Message) {
        for peer in self.list_peers().into_iter().take(peer_count) {
            self.apply_input(Input::Message {
                peer,
                message: message.clone(),
            });
        }
    }

    pub fn receive_from_leader(&mut self, message: Message) {
        self.apply_input(Input::Message {
            peer: self.machine.get_status().leader,
            message,
        });
    }

    pub fn sign_statement<T: Statement>(&self, signer: ValidatorIndex, statement: &T) -> Signature {
        self.network.signers[signer].sign_statement(statement)
    }

    pub fn sign_proposal(&self, header: &BlockHeader) -> SignedProposal {
        let (block, leader) = (
            header.get_ref(),
            self.network.committee.get_leader(header.view),
        );
        SignedProposal {
            block,
            signature: self.sign_statement(leader, &Proposal(block)),
        }
    }

    pub fn certify_block(&self, header: &BlockHeader) -> VoteCertificate {
        VoteCertificate::Ordinary(Arc::new(
            self.network.certify_statement(Vote(header.get_ref())),
        ))
    }

    pub fn fast_certify_block(&self, header: &BlockHeader) -> VoteCertificate {
        let statement = FastVote(header.get_ref());
        let signatures = ValidatorIndex::iter_below(6)
            .map(|signer| (signer, self.sign_statement(signer, &statement)));
        VoteCertificate::Fast(Arc::new(Certificate {
            statement,
            signatures: signatures.collect(),
        }))
    }

    /// Returns an empty child of `parent`, or of the genesis block, that is dated now.
    pub fn build_block(&self, parent: Option<&BlockHeader>, view: u64, round: u64) -> BlockHeader {
        let parent = parent
            .cloned()
            .unwrap_or_else(|| BlockHeader::create_genesis(&self.network.committee));
        edit_block(&extend_block(&parent, &[]), |fields| {
            (fields.view, fields.round) = (view, round);
            fields.timestamp_ms = self.get_time().wall_ms.max(parent.timestamp_ms + 1);
        })
    }

    pub fn receive_proposal(&mut self, header: &BlockHeader) {
        let signature = self.sign_proposal(header).signature;
        self.receive_from_leader(Message::Proposal {
            header: header.clone(),
            signature,
        });
    }

    pub fn receive_echoes(&mut self, peer_count: usize, header: &BlockHeader) {
        self.receive_from_peers(
            peer_count,
            &Message::Echo {
                proposal: self.sign_proposal(header),
                finalized_height: Height(0),
                fast_vote: None,
            },
        );
    }

    pub fn receive_lock(&mut self, header: &BlockHeader) {
        self.receive_from_leader(Message::Lock(self.certify_block(header)));
    }

    pub fn receive_commit_certificate(&mut self, header: &BlockHeader) {
        let certificate = self.network.certify_statement(CommitVote(header.get_ref()));
        self.receive_from_leader(Message::CommitCertificate(Arc::new(certificate)));
    }

    pub fn has_sent(&self, predicate: impl Fn(&Message) -> bool) -> bool {
        self.actions
            .iter()
            .any(|action| matches!(action, Action::Send { message, .. } if predicate(message)))
    }

    pub fn has_echoed(&self, header: &BlockHeader) -> bool {
        self.has_sent(|message| matches!(message, Message::Echo { proposal, .. } if proposal.block == header.get_ref()))
    }

    pub fn has_fast_voted(&self, header: &BlockHeader) -> bool {
        self.has_sent(|message| match message {
            Message::Echo {
                proposal,
                fast_vote,
                ..
            } => proposal.block == header.get_ref() && fast_vote.is_some(),
            _ => false,
        })
    }

    pub fn has_voted(&self, header: &BlockHeader) -> bool {
        self.has_sent(
            |message| matches!(message, Message::Vote { block, .. } if *block == header.get_ref()),
        )
    }

    pub fn has_commit_voted(&self, header: &BlockHeader) -> bool {
        self.has_sent(|message| matches!(message, Message::CommitVote { block, .. } if *block == header.get_ref()))
    }

    /// Returns after how many milliseconds `condition` holds, or `None` if not within 300.
    pub fn measure_delay(&mut self, condition: impl Fn(&Self) -> bool) -> Option<u64> {
        (0..300).find(|_| {
            let is_met = condition(self);
            self.advance_time(u64::from(!is_met));
            is_met
        })
    }
}

pub fn edit_block(header: &BlockHeader, edit: impl FnOnce(&mut BlockFields)) -> BlockHeader {
    let mut fields = BlockFields::clone(header);
    edit(&mut fields);
    BlockHeader::new(fields)
}

/// Returns another block for the same round.
pub fn build_rival(header: &BlockHeader) -> BlockHeader {
    edit_block(header, |fields| fields.timestamp_ms += 1)
}
