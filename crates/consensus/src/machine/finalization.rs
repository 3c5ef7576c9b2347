//! From commit certificates to a stream of finalized blocks (C4).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatrena_types::{
    BlockHeader, BlockRef, CommitCertificate, Committee, FinalizedBlock, ValidatorIndex,
};

use super::{Consensus, Verdict};
use crate::{Action, LeaderStage, Message};

/// Bounds the certificates that await headers. Beyond it, the lowest is dropped.
const MAX_PENDING_CERTIFICATES: usize = 64;
/// Missing ancestors are fetched over the control plane only if the gap is at most this long.
const MAX_FETCHED_GAP: u64 = 16;

#[derive(Debug, Clone)]
struct PendingCertificate {
    certificate: Arc<CommitCertificate>,
    received_at: Duration,
}

#[derive(Debug)]
pub(super) struct Finality {
    /// The highest finalized header.
    pub tip: BlockHeader,
    /// The tip's certificate. `None` for the genesis block.
    pub certificate: Option<Arc<CommitCertificate>>,
    /// Verified certificates above the tip, by height.
    pending: BTreeMap<u64, PendingCertificate>,
    /// The sender of the latest certificate, who likely has its header.
    last_sender: Option<ValidatorIndex>,
    /// When the latest certificate arrived.
    pub progressed_at: Duration,
}

impl Finality {
    pub fn new(committee: &Committee, now: Duration) -> Self {
        Self {
            tip: BlockHeader::create_genesis(committee),
            certificate: None,
            pending: BTreeMap::new(),
            last_sender: None,
            progressed_at: now,
        }
    }

    pub fn insert_certificate(&mut self, certificate: Arc<CommitCertificate>, now: Duration) {
        let height = certificate.statement.0.height;
        self.pending.insert(
            height,
            PendingCertificate {
                certificate,
                received_at: now,
            },
        );
        if self.pending.len() > MAX_PENDING_CERTIFICATES {
            self.pending.pop_first();
        }
        self.progressed_at = now;
    }

    /// Returns the highest verified certificate, whether or not its header is known.
    pub fn get_highest_certificate(&self) -> Option<&Arc<CommitCertificate>> {
        let pending = self
            .pending
            .values()
            .next_back()
            .map(|pending| &pending.certificate);
        pending.or(self.certificate.as_ref())
    }

    /// Returns the block of the highest verified certificate, or the genesis block.
    pub fn get_committed_block(&self) -> BlockRef {
        self.get_highest_certificate()
            .map_or(self.tip.get_ref(), |certificate| certificate.statement.0)
    }

    pub fn get_lane_height(&self, lane: ValidatorIndex) -> u64 {
        self.tip.lanes[usize::from(lane)].height
    }
}

impl Consensus {
    pub(super) fn handle_commit_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: Arc<CommitCertificate>,
    ) -> Verdict {
        let block = certificate.statement.0;
        if block.height <= self.finality.get_committed_block().height {
            return Ok(());
        }
        self.verify_certificate(sender, &certificate)?;
        let message = Message::CommitCertificate(certificate.clone());
        self.share_certificate(sender, block, self.view.last_commit_voted, message);
        self.finality
            .insert_certificate(certificate, self.clock.now);
        self.finality.last_sender = Some(sender);
        self.catch_up.credit_peer(sender);
        self.view.record_certified_block(block);
        if block.view == self.view.number
            && let Some(certified_at) = self
                .view
                .rounds
                .get(&block.round)
                .and_then(|state| state.certified_at)
        {
            self.record_turnaround(LeaderStage::CommitCertificate, certified_at);
        }
        Ok(())
    }

    /// Finalizes every pending certificate whose headers are at hand, lowest first.
    pub(super) fn finalize_blocks(&mut self) {
        let mut next_height = 0;
        while let Some((&height, pending)) = self.finality.pending.range(next_height..).next() {
            next_height = height + 1;
            let pending = pending.clone();
            if let Some(chain) = self.collect_chain(&pending) {
                self.finalize_chain(chain, pending.certificate);
            }
        }
    }

    /// Returns the certified header and its unemitted ancestors, highest first. Waits briefly for a
    /// missing ancestor, then leaves the gap to the node's catch-up.
    fn collect_chain(&mut self, pending: &PendingCertificate) -> Option<Vec<BlockHeader>> {
        let known_height = self.finality.tip.height.max(self.headers.stored.contiguous);
        let likely_holder = self.finality.last_sender;
        let mut lowest =
            self.require_header(pending.certificate.statement.0.hash, likely_holder)?;
        let mut chain = Vec::new();
        while lowest.height > known_height + 1 {
            let parent = match self.find_header(&lowest.parent) {
                Some(parent) => parent,
                None if lowest.height - known_height > MAX_FETCHED_GAP
                    || self
                        .clock
                        .has_expired(pending.received_at + 2 * self.settings.delta) =>
                {
                    break;
                }
                None => self.require_header(lowest.parent, likely_holder)?,
            };
            chain.push(std::mem::replace(&mut lowest, parent));
        }
        chain.push(lowest);
        Some(chain)
    }

    fn finalize_chain(&mut self, chain: Vec<BlockHeader>, certificate: Arc<CommitCertificate>) {
        let (tip, lowest) = (chain[0].clone(), &chain[chain.len() - 1]);
        let previous = self.finality.tip.get_ref();
        if lowest.height == previous.height + 1 && lowest.parent != previous.hash {
            self.finality.pending.remove(&tip.height);
            self.outbox.push_action(Action::SafetyViolation {
                finalized: previous,
                conflicting: lowest.get_ref(),
            });
            return;
        }
        for header in chain.into_iter().rev() {
            if header.height > self.headers.stored.contiguous {
                let pending = self.finality.pending.remove(&header.height);
                let certificate = pending
                    .map(|pending| pending.certificate)
                    .filter(|certificate| certificate.statement.0 == header.get_ref());
                self.headers.mark_emitted(&header);
                self.outbox.push_action(Action::Finalized(FinalizedBlock {
                    header,
                    certificate,
                }));
            }
        }
        self.finality.pending = self.finality.pending.split_off(&(tip.height + 1));
        self.finality.certificate = Some(certificate);
        self.finality.tip = tip.clone();

        if tip.view == self.view.number {
            self.view.forget_rounds(tip.round + 1);
        }
        self.headers.prune_headers(tip.height);
        self.holdings.prune_batches(&tip);
        self.complaints.resolve_complaints(&tip);
        self.observe_lane_height(&tip);
    }
}
