//! From commit certificates to a stream of finalized blocks (C4).

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatrena_types::{
    BlockHeader, BlockRef, CommitCertificate, Committee, FinalizedBlock, Height, ValidatorIndex,
};

use super::{Consensus, Verdict};
use crate::{Action, peers::Work};

/// Bounds the certificates that await headers. Beyond it, the lowest is dropped.
const MAX_PENDING_CERTIFICATES: usize = 64;
/// Missing ancestors are fetched over the control plane only if the gap is at most this long.
const MAX_FETCHED_GAP: u64 = 16;
/// Commit certificates of older blocks are compared with the node's log instead.
const MAX_REMEMBERED_BLOCKS: usize = 256;

#[derive(Debug, Clone)]
struct PendingCertificate {
    certificate: Arc<CommitCertificate>,
    received_at: Duration,
}

#[derive(Debug)]
pub(super) struct Finality {
    /// The highest finalized header.
    pub tip: BlockHeader,
    /// The tip's certificate. `None` for the block from which consensus starts.
    pub certificate: Option<Arc<CommitCertificate>>,
    /// Verified certificates above the tip, by height.
    pending: BTreeMap<Height, PendingCertificate>,
    /// The latest finalized blocks, in ascending order.
    recent_blocks: VecDeque<BlockRef>,
    /// The sender of the latest certificate, who likely has its header.
    last_sender: Option<ValidatorIndex>,
    /// When the latest certificate arrived.
    pub progressed_at: Duration,
    /// An upper bound on the view and round of the blocks that were committed before the start. Set
    /// from the end of start-up until [`Action::FinalityRestored`].
    startup_bound: Option<(u64, u64)>,
}

impl Finality {
    pub fn new(committee: &Committee, now: Duration) -> Self {
        Self {
            tip: committee.get_start_block(),
            certificate: None,
            pending: BTreeMap::new(),
            recent_blocks: VecDeque::new(),
            last_sender: None,
            progressed_at: now,
            startup_bound: None,
        }
    }

    /// Call at the end of start-up. Every committed block has q lock holders, and one of them is this
    /// validator or has answered it. The locked block may never be finalized, but a later one will.
    pub fn record_startup_bound(&mut self, locked_block: Option<BlockRef>) {
        let blocks = locked_block.into_iter().chain([self.get_committed_block()]);
        self.startup_bound = blocks.map(|block| (block.view, block.round)).max();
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

    /// Returns the block that is known to be committed at `height`.
    fn find_block(&self, height: Height) -> Option<BlockRef> {
        let index = (self.recent_blocks).binary_search_by_key(&height, |block| block.height);
        let pending = self.pending.get(&height);
        (index.ok().map(|index| self.recent_blocks[index]))
            .or(pending.map(|pending| pending.certificate.statement.0))
    }

    pub fn get_lane_height(&self, lane: ValidatorIndex) -> u64 {
        self.tip.lanes[lane].height
    }
}

impl Consensus {
    pub(super) fn handle_commit_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: Arc<CommitCertificate>,
    ) -> Verdict {
        let block = certificate.statement.0;
        if self.committee.precedes_recovery(&block) {
            return Err(crate::Violation::Certificate);
        }
        if block.height <= self.finality.get_committed_block().height {
            return self.check_old_certificate(sender, certificate);
        }
        self.verify_certificate(sender, &certificate)?;
        let now = self.clock.now;
        self.finality.insert_certificate(certificate, now);
        self.finality.last_sender = Some(sender);
        self.catch_up.record_delivery(sender);
        self.view.record_confirmed_block(block);
        self.repeat_commit_certificate(block);
        if block.view == self.view.number {
            self.peers.record_commit(block.height, now);
        }
        Ok(())
    }

    /// Looks for a contradiction in a certificate that finalizes nothing new.
    fn check_old_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: Arc<CommitCertificate>,
    ) -> Verdict {
        let block = certificate.statement.0;
        let known = self.finality.find_block(block.height);
        if known == Some(block)
            || (known.is_none() && !self.admit_work(sender, Work::OldCommitCertificate))
        {
            return Ok(());
        }
        self.verify_certificate(sender, &certificate)?;
        match known {
            Some(finalized) => self.report_fork(finalized, certificate, Vec::new()),
            None => self
                .actions
                .push_back(Action::CheckCertificate(certificate)),
        }
        Ok(())
    }

    fn report_fork(
        &mut self,
        finalized: BlockRef,
        certificate: Arc<CommitCertificate>,
        headers: Vec<BlockHeader>,
    ) {
        self.has_forked = true;
        // The node's log may lack the block, and then needs its certificate for the evidence.
        let pending = self
            .finality
            .pending
            .values()
            .map(|pending| &pending.certificate);
        let own_certificate = pending
            .chain(&self.finality.certificate)
            .find(|own| own.statement.0 == finalized);
        self.actions
            .extend(own_certificate.cloned().map(Action::CheckCertificate));
        self.actions.push_back(Action::SafetyViolation {
            finalized,
            certificate,
            headers,
        });
    }

    /// Returns the certificate of the last finalized block, which may be padding.
    pub fn get_commit_certificate(&self) -> Option<&Arc<CommitCertificate>> {
        self.finality.certificate.as_ref()
    }

    /// Finalizes every pending certificate whose headers are at hand, lowest first.
    pub(super) fn finalize_blocks(&mut self) {
        let mut next_height = Height(0);
        while !self.has_forked
            && let Some((&height, pending)) = self.finality.pending.range(next_height..).next()
        {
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
                // No block store has padding, or a certificate for the boundary block below it.
                None if lowest.is_padding() => self.require_header(lowest.parent, likely_holder)?,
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
            self.report_fork(previous, certificate, chain.into_iter().rev().collect());
            return;
        }
        if tip.height <= self.headers.stored.contiguous {
            // No block is emitted, so nothing else compares this one with the node's log.
            self.actions
                .push_back(Action::CheckCertificate(certificate.clone()));
        }
        for header in chain.into_iter().rev() {
            if self.finality.recent_blocks.len() == MAX_REMEMBERED_BLOCKS {
                self.finality.recent_blocks.pop_front();
            }
            self.finality.recent_blocks.push_back(header.get_ref());
            if header.height > self.headers.stored.contiguous && !header.is_padding() {
                let pending = self.finality.pending.remove(&header.height);
                let certificate = pending
                    .map(|pending| pending.certificate)
                    .filter(|certificate| certificate.statement.0 == header.get_ref());
                self.headers.mark_emitted(&header);
                let reached_bound = (self.finality.startup_bound)
                    .take_if(|bound| (header.view, header.round) >= *bound);
                self.actions.push_back(Action::Finalized(FinalizedBlock {
                    header,
                    certificate,
                }));
                (self.actions).extend(reached_bound.map(|_| Action::FinalityRestored));
            }
        }
        self.finality.pending = self.finality.pending.split_off(&(tip.height + 1));
        self.finality.certificate = Some(certificate);
        self.finality.tip = tip.clone();

        if tip.view == self.view.number {
            // A block whose round this validator has followed is recent, unlike one from a peer's state.
            // A clock that is behind the block may have cast the only honest vote, and then proves nothing.
            if self.view.rounds.contains_key(&tip.round)
                && tip.timestamp_ms <= self.clock.wall_ms + self.settings.max_clock_skew_ms
            {
                (self.ledger_clock).confirm_time(self.settings.get_max_ledger_time_lag_ms());
            }
            self.record_delivery(&tip);
            self.view.forget_rounds(tip.round + 1);
        }
        self.headers.prune_headers(tip.height);
        self.holdings.prune_batches(&tip);
        self.complaints.resolve_complaints(&tip);
        self.observe_ordered_height(&tip);
        self.trust_finalized_time();
    }

    pub(super) fn trust_finalized_time(&mut self) {
        self.trust_block_time(self.finality.tip.timestamp_ms);
    }

    /// Makes the time of a block credible that a correct validator has accepted.
    pub(super) fn trust_block_time(&mut self, timestamp_ms: u64) {
        // The timestamp may be ahead by the skew. Taking it as it is would let each block add as much.
        let proven_time_ms = timestamp_ms.saturating_sub(self.settings.max_clock_skew_ms);
        self.ledger_clock
            .trust_time(self.clock.uptime, self.clock.wall_ms, proven_time_ms);
    }
}
