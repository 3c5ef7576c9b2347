//! Proofs of the current height, and the lease under which a node answers clients.
//!
//! ```text
//! client --nonce--> follower --Prove, bulk plane--> validator --Sign, control plane--> every validator
//!        <--proof--          <--------Proof--------           <-------Signature-------
//! ```
//!
//! A node hashes its own nonce and those that it has received into one root per round, so the validators'
//! work depends on neither the number of followers nor the number of reads. `docs/freshness.md` has the model.

mod lease;
mod prover;
mod round;
#[cfg(test)]
mod tests;
mod witness;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_consensus::Urgency;
use vatrena_types::{
    Committee, Digest, HeadBound, HeadProof, Height, PeerIndex, Signature, ValidatorIndex,
    ValidatorSet, decode,
};

pub use self::lease::Lease;
use self::{prover::Prover, witness::Witness};
use crate::{Membership, Peer, Role};

/// A longer message is dropped. A proof with the longest path and the largest committee is shorter.
pub const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// Returns the least mean time between two rounds of a node. All validators' rounds together then cost each
/// of them at most 670 signatures a second.
pub fn get_min_round_interval(validator_count: usize) -> Duration {
    Duration::from_micros(1_500) * validator_count as u32
}

/// Between validators, on the control plane.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum ControlMessage {
    /// If a client waits, the recipient also signs an immediate bound.
    Sign {
        root: Digest,
        is_urgent: bool,
    },
    Signature(HeadBound, Signature),
}

/// Between a follower and its upstreams, on the bulk plane.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum BulkMessage {
    /// A client waits for the proof unless `urgent_hop_count` is 0. Each node decrements it, so that the
    /// urgency does not circulate among followers that are each other's upstreams.
    Prove {
        nonce: Digest,
        urgent_hop_count: u8,
    },
    Proof {
        nonce: Digest,
        proof: HeadProof,
    },
}

/// `R` delivers a proof to a local client. It is dropped if there is none in time.
#[derive(Debug)]
pub enum Input<R> {
    /// A client's nonce. The caller bounds how many are unanswered.
    Prove(Digest, R),
    Control(ValidatorIndex, Bytes),
    Bulk(PeerIndex, Bytes),
    /// Answers the [`Action::RequestReadIndex`] with that number, and every earlier one.
    ReadIndex(u64, Height),
    /// The same for [`Action::RequestImmediateReadIndex`].
    ImmediateReadIndex(u64, Height),
    Finalized(Height),
}

#[derive(Debug)]
pub enum Action<R> {
    /// The recipients never include this validator.
    SendControl(ValidatorSet, Bytes, Urgency),
    SendBulk(PeerIndex, Bytes),
    RequestReadIndex(u64),
    RequestImmediateReadIndex(u64),
    Reply(R, HeadProof),
    /// The arguments of [`Lease::record_proof`].
    RenewLease {
        started_at: Duration,
        height: Height,
    },
}

/// The prover of a node and, on a validator, its witness.
pub struct FreshnessMachine<R> {
    own_index: Option<ValidatorIndex>,
    prover: Prover<R>,
    witness: Option<Witness>,
    actions: VecDeque<Action<R>>,
    now: Duration,
}

impl<R> FreshnessMachine<R> {
    /// `delta` is that of [`Membership::timing`].
    pub fn new(
        committee: Arc<Committee>,
        role: &Role,
        peers: &[Peer],
        lease: &Lease,
        delta: Duration,
    ) -> Self {
        Self {
            own_index: role.get_validator_index(),
            prover: Prover::new(committee, role, peers, lease, delta),
            witness: role.get_signer().cloned().map(Witness::new),
            actions: VecDeque::new(),
            now: Duration::ZERO,
        }
    }

    /// `lease` has the duration of the new epoch.
    pub fn enter_epoch(&mut self, membership: &Membership, lease: &Lease) {
        self.own_index = membership.role.get_validator_index();
        self.prover.enter_epoch(membership, lease);
        let next = membership.role.get_signer().cloned().map(Witness::new);
        if let Some(previous) = std::mem::replace(&mut self.witness, next)
            && let Some(witness) = &mut self.witness
        {
            witness.adopt_requests(previous);
        }
    }

    /// A malformed message is ignored.
    pub fn handle_input(&mut self, now: Duration, input: Input<R>) {
        self.now = now;
        match (input, &mut self.witness) {
            (Input::Prove(nonce, reply), _) => self.prover.add_client(nonce, reply),
            (Input::Finalized(height), _) => self.prover.record_finalized(height),
            (Input::Bulk(peer, payload), _) => match decode(&payload) {
                Ok(BulkMessage::Prove {
                    nonce,
                    urgent_hop_count,
                }) => self.prover.add_follower(peer, nonce, urgent_hop_count),
                Ok(BulkMessage::Proof { nonce, proof }) => {
                    self.prover.add_proof(peer, nonce, proof)
                }
                Err(_) => {}
            },
            (Input::Control(peer, payload), Some(witness)) => match decode(&payload) {
                Ok(ControlMessage::Sign { root, is_urgent }) => {
                    witness.add_request(now, peer, root, is_urgent)
                }
                Ok(ControlMessage::Signature(bound, signature)) => {
                    self.prover.add_signature(peer, bound, signature)
                }
                Err(_) => {}
            },
            (Input::ReadIndex(number, height), Some(witness)) => {
                witness.sign_requests(number, height, &mut self.actions)
            }
            (Input::ImmediateReadIndex(number, height), Some(witness)) => {
                witness.sign_urgent_requests(number, height, &mut self.actions)
            }
            (Input::Control(..) | Input::ReadIndex(..) | Input::ImmediateReadIndex(..), None) => {}
        }
    }

    /// `create_nonce` returns a value that nobody could predict.
    pub fn handle_timers(&mut self, now: Duration, create_nonce: impl FnOnce() -> Digest) {
        self.now = now;
        self.prover
            .handle_timers(now, create_nonce, &mut self.actions);
        if let Some(witness) = &mut self.witness {
            witness.handle_timers(now, &mut self.actions);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action<R>> {
        let mut action = self.actions.pop_front()?;
        if let (Action::SendControl(recipients, payload, _), Some(own_index)) =
            (&mut action, self.own_index)
            && recipients.contains(own_index)
        {
            recipients.remove(own_index);
            self.handle_input(self.now, Input::Control(own_index, payload.clone()));
            self.prover.finish_rounds(&mut self.actions);
        }
        Some(action)
    }

    pub fn get_next_deadline(&self) -> Duration {
        let witness_deadline = self
            .witness
            .as_ref()
            .map_or(Duration::MAX, Witness::get_next_deadline);
        self.prover.get_next_round_time().min(witness_deadline)
    }
}
