//! One Byzantine validator's view of its accomplices and its targets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vatrena_consensus::{Message, Phase};
use vatrena_node::get_unix_time_ms;
use vatrena_types::{
    Batch, BatchId, Committee, Genesis, Height, Parameters, Signature, Signer, Statement,
    Transaction, ValidatorIndex, ValidatorSet,
};

use super::Identity;
use crate::identity::derive_key;
use crate::random::Stream;
use crate::workload::Behavior;

pub struct Coalition {
    identity: Arc<Identity>,
    genesis: Arc<Genesis>,
    committee: Arc<Committee>,
    pub behavior: Behavior,
    pub members: ValidatorSet,
    /// The validators outside the coalition, in ascending order.
    pub outsiders: Vec<usize>,
    /// The members' keys, in ascending order of index.
    signers: Vec<Signer>,
    formed_at: Instant,
    /// Batches that the bulk strategy leaves for the control strategy to lie about.
    pub pending_batches: Mutex<Vec<BatchId>>,
}

impl Coalition {
    /// Of `members`, it has those that vote with their first keys in the epoch of `genesis`.
    /// Returns `None` unless this validator is one of them.
    pub(super) fn new(
        identity: &Arc<Identity>,
        genesis: Arc<Genesis>,
        behavior: Behavior,
        members: ValidatorSet,
    ) -> Option<Self> {
        let committee = Arc::new(genesis.build_committee());
        let create_signer = |member: ValidatorIndex| {
            let key = derive_key(identity.seed, Stream::ValidatorKey, member.into());
            Signer::new(committee.clone(), key)
        };
        let signers = Vec::from_iter(members.iter().filter_map(create_signer));
        let members = ValidatorSet::from_iter(signers.iter().map(Signer::get_index));
        let outsiders = committee.get_voters().subtract(&members);
        members
            .contains(ValidatorIndex::from_usize(identity.validator))
            .then(|| Self {
                identity: identity.clone(),
                genesis,
                committee,
                behavior,
                members,
                outsiders: outsiders.iter().map(usize::from).collect(),
                signers,
                formed_at: Instant::now(),
                pending_batches: Mutex::default(),
            })
    }

    pub fn count_lie(&self, name: &str) {
        self.identity.lie_counts.lock().add_count(name, 1);
    }

    pub fn get_own_index(&self) -> ValidatorIndex {
        ValidatorIndex::from_usize(self.identity.validator)
    }

    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    pub fn get_delta(&self) -> Duration {
        Duration::from_millis(self.get_parameters().delta_ms)
    }

    /// Returns the time since the members began this behavior.
    pub fn get_age(&self) -> Duration {
        self.formed_at.elapsed()
    }

    pub fn get_view(&self) -> u64 {
        self.identity
            .node
            .get()
            .map_or(0, |(node, _)| node.view.get())
    }

    pub fn get_finalized_height(&self) -> Height {
        self.identity
            .node
            .get()
            .map_or(Height(0), |(node, _)| Height(node.finalized_height.get()))
    }

    pub fn get_leader(&self) -> ValidatorIndex {
        self.get_committee().get_leader(self.get_view())
    }

    pub fn is_leading(&self) -> bool {
        self.get_leader() == self.get_own_index()
    }

    /// Returns whether the leader of `view` is a member.
    pub fn controls_view(&self, view: u64) -> bool {
        self.members.contains(self.get_committee().get_leader(view))
    }

    /// Returns the views whose blame makes some validator the leader of the next term.
    pub fn list_blamable_views(&self) -> std::ops::Range<u64> {
        let first_view = self.get_committee().get_last_view(self.get_view()) + 1;
        first_view..self.get_committee().get_last_view(first_view)
    }

    pub fn is_member(&self, peer: usize) -> bool {
        self.members.contains(ValidatorIndex::from_usize(peer))
    }

    /// Returns whether `peer` is in the half of the outsiders that is shown the second of two
    /// versions. The members and the other half form a quorum.
    pub fn is_victim(&self, peer: usize) -> bool {
        self.outsiders
            .binary_search(&peer)
            .is_ok_and(|position| position % 2 == 1)
    }

    /// Returns the number of outsiders that form a quorum with the members.
    pub fn count_needed_outsiders(&self) -> usize {
        (self.get_committee().get_quorum()).saturating_sub(self.members.len())
    }

    /// Returns whether `peer` is among the first outsiders, which just form a quorum with the members.
    pub fn completes_quorum(&self, peer: usize) -> bool {
        self.outsiders[..self.count_needed_outsiders()].contains(&peer)
    }

    /// Returns the address of the control port of `peer`.
    pub fn get_control_address(&self, peer: usize) -> &str {
        &self.genesis.validators[peer].control_address
    }

    pub fn iter_victims(&self) -> impl Iterator<Item = usize> {
        self.outsiders
            .iter()
            .copied()
            .filter(|&peer| self.is_victim(peer))
    }

    /// Returns the signer of `member`.
    ///
    /// # Panics
    ///
    /// If `member` is not in the coalition.
    pub fn get_signer(&self, member: ValidatorIndex) -> &Signer {
        (self
            .signers
            .iter()
            .find(|signer| signer.get_index() == member))
        .expect("only members' keys are known")
    }

    pub fn sign_statement(&self, statement: &impl Statement) -> Signature {
        self.get_signer(self.get_own_index())
            .sign_statement(statement)
    }

    /// Returns every member's signature on `statement`.
    pub fn sign_jointly(
        &self,
        statement: &impl Statement,
    ) -> impl Iterator<Item = (ValidatorIndex, Signature)> {
        (self.signers.iter()).map(|signer| (signer.get_index(), signer.sign_statement(statement)))
    }

    /// Returns a validly signed batch of the own lane with the height and parent of `original`.
    pub fn seal_sibling(&self, original: &Batch, transactions: Vec<Transaction>) -> Batch {
        let header = original.get_header();
        Batch::seal_transactions(
            self.get_signer(self.get_own_index()),
            header.height,
            header.parent,
            transactions,
        )
    }

    /// Returns the heartbeat that the honest node would send.
    pub fn build_heartbeat(&self) -> Message {
        Message::Heartbeat {
            view: self.get_view(),
            finalized_height: self.get_finalized_height(),
            phase: Phase::Voting,
        }
    }

    /// Returns the time until the next multiple of `period` on the wall clock, at which all members
    /// act together.
    pub fn get_time_until_burst(period: Duration) -> Duration {
        let period_ms = period.as_millis() as u64;
        Duration::from_millis(period_ms - get_unix_time_ms() % period_ms)
    }

    /// Returns the validators other than this one.
    pub fn iter_peers(&self) -> impl Iterator<Item = usize> {
        (0..self.get_committee().get_size()).filter(|&peer| peer != self.identity.validator)
    }
}
