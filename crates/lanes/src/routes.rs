//! An owner's signed choice of the relay for each target of a batch.
//!
//! An owner could otherwise give one batch to every honest relay, with the same targets. A target that
//! gets a batch from two relays checks the routes of the second copy. If they are valid, the first
//! sender was not its relay, or the owner is faulty; otherwise the second sender was not. So the relay
//! of an honest owner is never at fault, and each duplicate that a Byzantine owner causes costs it a relay.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{BatchId, Committee, PeerIndex, Signature, Signer, Statement, ValidatorIndex};

#[derive(BorshSerialize)]
struct RouteStatement<'a>(BatchId, &'a [(ValidatorIndex, ValidatorIndex)]);

impl Statement for RouteStatement<'_> {
    const DOMAIN: &'static str = "vatrena/1/routes";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Routes {
    /// Each target with its relay. Only the first entry of a target counts.
    pub entries: Vec<(ValidatorIndex, ValidatorIndex)>,
    pub signature: Signature,
}

impl Routes {
    pub fn sign_entries(
        owner: &Signer,
        id: BatchId,
        entries: Vec<(ValidatorIndex, ValidatorIndex)>,
    ) -> Self {
        let signature = owner.sign_statement(&RouteStatement(id, &entries));
        Self { entries, signature }
    }

    /// Iterates over the targets of `relay`, each once.
    pub(crate) fn iter_targets(&self, relay: PeerIndex) -> impl Iterator<Item = ValidatorIndex> {
        let mut seen_targets = BTreeSet::new();
        (self.entries.iter())
            .filter(move |entry| seen_targets.insert(entry.0) && PeerIndex::from(entry.1) == relay)
            .map(|entry| entry.0)
    }

    /// Returns whether the owner of `id` has chosen `relay` for `target`.
    pub(crate) fn verify_relay(
        &self,
        committee: &Committee,
        id: BatchId,
        (target, relay): (ValidatorIndex, PeerIndex),
    ) -> bool {
        let statement = RouteStatement(id, &self.entries);
        self.iter_targets(relay).any(|other| other == target)
            && committee.verify_signature(id.lane, &statement, &self.signature)
    }
}

/// The peer that has relayed each recent batch to this node.
#[derive(Debug, Default)]
pub(crate) struct RelayHistory {
    /// With the last time at which the batch was known to be unfinalized.
    relays: BTreeMap<BatchId, (PeerIndex, Duration)>,
}

impl RelayHistory {
    pub fn get_relay(&self, id: BatchId) -> Option<PeerIndex> {
        self.relays.get(&id).map(|entry| entry.0)
    }

    pub fn set_relay(&mut self, now: Duration, id: BatchId, relay: PeerIndex) {
        self.relays.insert(id, (relay, now));
    }

    /// Forgets the batches that have not been pending since `oldest_time`.
    pub fn remove_old_batches(
        &mut self,
        now: Duration,
        oldest_time: Duration,
        is_pending: impl Fn(&BatchId) -> bool,
    ) {
        self.relays.retain(|id, (_, pending_at)| {
            if is_pending(id) {
                *pending_at = now;
            }
            *pending_at >= oldest_time
        });
    }
}
