//! Chooses a snapshot among those that the sources offer, and collects its chunks.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use vatrena_flow::Outcome;
use vatrena_ledger::{AccountIndex, MAX_CHUNK_ACCOUNTS, StateChunk, create_state_header};
use vatrena_types::{BlockHeader, Committee, Height, PeerIndex, StatementScope, decode};

use super::{
    message::{MAX_OFFER_COUNT, Message, Offer, Request},
    requests::Requests,
};
use crate::{
    Membership, Peer, Role,
    routing::{BulkInput, PeerEvent},
};

/// How often a source is asked for its offers, until it has answered and a snapshot is chosen.
const OFFER_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait for a majority's offers, and for the next chunk.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// An attempt ends once it is this far behind the minimum rate, since a source may keep it arbitrarily slow.
/// Each failure of the snapshot's sources doubles this time, and halves that rate.
const MAX_LAG: Duration = STALL_TIMEOUT.saturating_mul(4);
/// The minimum rate is this share of the link, which also carries new batches.
const MIN_RATE_SHARE: f64 = 1.0 / 8.0;
/// A faster link raises the minimum rate no further, since one source was measured to serve about this rate.
const SOURCE_BYTES_PER_S: f64 = 30e6;
/// After this many failures of every source of a snapshot, a source without one is believed.
const MAX_FAILURE_COUNT: u32 = 3;

#[derive(Debug)]
pub enum DownloadAction {
    Bulk(BulkInput),
    /// The download of the state after this finalized block has begun.
    Started(Offer),
    /// The verified chunks of all accounts, in order. The machine emits nothing after this.
    Completed(Offer, Vec<StateChunk>),
    /// The sources have answered that they have no usable snapshot, so execution starts at height 1. The machine emits nothing after this.
    Declined,
}

/// The answers to one round of requests for offers.
#[derive(Default)]
struct Survey {
    /// Set once [`Download::get_min_answer_count`] trusted sources are connected.
    deadline: Option<Duration>,
    next_request_times: BTreeMap<PeerIndex, Duration>,
    /// The sources whose next answer is examined.
    asked_sources: BTreeSet<PeerIndex>,
    heights: BTreeMap<PeerIndex, Vec<Height>>,
    /// The sources that offer only snapshots which this node can never use.
    obsolete_sources: BTreeSet<PeerIndex>,
    offers: BTreeMap<Height, Offer>,
}

struct Attempt {
    offer: Offer,
    /// The end of each chunk and its content, by first index.
    chunks: BTreeMap<AccountIndex, (AccountIndex, StateChunk)>,
    /// The indexes at which an absent chunk starts.
    missing: BTreeSet<AccountIndex>,
    /// For the next chunk.
    deadline: Duration,
    /// For the last chunk. Each newly verified byte postpones it by the inverse of `min_bytes_per_s`.
    final_deadline: Duration,
    min_bytes_per_s: f64,
}

pub struct Download {
    committee: Arc<Committee>,
    is_validator: bool,
    link_bytes_per_s: f64,
    /// The sources of which most are correct: a follower's upstreams, or the other validators. The nodes that the
    /// last change has retired only supply data.
    trusted_sources: BTreeSet<PeerIndex>,
    requests: Requests,
    survey: Survey,
    attempt: Option<Attempt>,
    /// The last attempt, until the next choice. Its chunks are kept if that is the same snapshot.
    expired_attempt: Option<Attempt>,
    /// How often each source has offered a snapshot that was then not delivered in time.
    failure_counts: Vec<u32>,
    /// The heights whose states have an approved change.
    unusable_heights: BTreeSet<Height>,
    is_finished: bool,
    actions: VecDeque<DownloadAction>,
}

impl Download {
    pub fn new(
        committee: Arc<Committee>,
        role: &Role,
        peers: &[Peer],
        link_bytes_per_s: f64,
        seed: u64,
    ) -> Self {
        let is_trusted = |&peer: &PeerIndex| {
            let member = peer.to_validator(committee.get_size());
            let is_voter = member.is_some_and(|member| committee.get_key(member).is_some());
            peers[peer].is_source && (is_voter || !role.is_validator())
        };
        Self {
            is_validator: role.is_validator(),
            link_bytes_per_s,
            trusted_sources: PeerIndex::iter_below(peers.len())
                .filter(is_trusted)
                .collect(),
            committee,
            requests: Requests::new(peers, seed),
            survey: Survey::default(),
            attempt: None,
            expired_attempt: None,
            failure_counts: vec![0; peers.len()],
            unusable_heights: BTreeSet::new(),
            is_finished: false,
            actions: VecDeque::new(),
        }
    }

    /// Starts again with the present connections, since the snapshots of the new epoch outrank all earlier ones.
    pub fn enter_epoch(&mut self, membership: &Membership) {
        let next = Self::new(
            membership.committee.clone(),
            &membership.role,
            &membership.peers,
            self.link_bytes_per_s,
            0,
        );
        self.requests = std::mem::replace(self, next).requests;
        self.requests.set_sources(&membership.list_sources());
    }

    pub fn handle_input(&mut self, now: Duration, event: &PeerEvent) {
        let &PeerEvent::Message(peer, ref payload) = event else {
            return self.requests.handle_event(now, event);
        };
        match Message::decode(payload) {
            Some(Message::Offers(offers)) => self.record_offers(peer, &offers),
            Some(Message::Chunk {
                height,
                index,
                chunk,
            }) if self.requests.accept_answer(peer, index.into()) => {
                let attempt = self.attempt.as_mut().or(self.expired_attempt.as_mut());
                if let Some(attempt) =
                    attempt.filter(|attempt| attempt.offer.header.height == height)
                {
                    let outcome = chunk.map_or(Outcome::Incomplete, |chunk| {
                        attempt.add_chunk(now, index, chunk)
                    });
                    self.requests.record_outcome(now, peer, outcome);
                }
            }
            _ => {}
        }
    }

    pub fn handle_timers(&mut self, now: Duration) {
        if self.is_finished {
            return;
        }
        if let Some(attempt) = self.attempt.take_if(|attempt| attempt.missing.is_empty()) {
            let chunks = Vec::from_iter(attempt.chunks.into_values().map(|(_, chunk)| chunk));
            let height = attempt.offer.header.height;
            let committee = self.committee.select_epoch(StatementScope::Block(height));
            if !StateChunk::has_approved_change(chunks.iter(), committee.get_quorum()) {
                return self.finish_with(DownloadAction::Completed(attempt.offer, chunks));
            }
            tracing::warn!(
                height = height.0,
                "discarding a snapshot from between a change's approval and its boundary"
            );
            self.unusable_heights.insert(height);
            let survey = std::mem::take(&mut self.survey);
            (survey.iter_holders(height)).for_each(|peer| self.failure_counts[peer] += 1);
        }
        if let Some(attempt) = self
            .attempt
            .take_if(|attempt| attempt.deadline.min(attempt.final_deadline) <= now)
        {
            let height = attempt.offer.header.height;
            tracing::warn!(
                height = height.0,
                "the snapshot was not delivered in time, so the peers are asked for offers again"
            );
            let survey = std::mem::take(&mut self.survey);
            (survey.iter_holders(height)).for_each(|peer| self.failure_counts[peer] += 1);
            self.expired_attempt = Some(attempt);
        }
        self.request_offers(now);
        if self.attempt.is_none() {
            self.choose_snapshot(now);
        }
        if let Some(attempt) = &self.attempt {
            let height = attempt.offer.header.height;
            let keys = attempt.missing.iter().map(|&index| index.into());
            let is_holder = |peer| self.survey.is_holder(peer, height);
            for (peer, key) in self.requests.assign_keys(now, keys, is_holder) {
                let index = key as AccountIndex;
                self.send_request(peer, Request::Chunk { height, index });
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<DownloadAction> {
        self.actions.pop_front()
    }

    /// Returns the number of verified accounts, and of all accounts once that is known.
    pub fn count_accounts(&self) -> (u32, u32) {
        let attempts = self.attempt.iter().chain(&self.expired_attempt);
        let chunks = attempts.flat_map(|attempt| &attempt.chunks);
        chunks.fold((0, 0), |(count, _), (start, (end, chunk))| {
            (count + (end - start), chunk.path.leaf_count)
        })
    }

    /// Goes on during an attempt, so that sources that connect late serve chunks too. Before the choice it
    /// renews every answer, since a source may replace its snapshots during the wait for a majority.
    fn request_offers(&mut self, now: Duration) {
        let sources = Vec::from_iter(self.requests.get_scores().iter_sources());
        if self.count_trusted_sources(sources.iter().copied()) >= self.get_min_answer_count() {
            self.survey.deadline.get_or_insert(now + STALL_TIMEOUT);
        }
        for peer in sources {
            let due_at = self.survey.next_request_times.entry(peer).or_insert(now);
            let is_final = self.attempt.is_some() && self.survey.heights.contains_key(&peer);
            if *due_at <= now && !is_final {
                *due_at = now + OFFER_REQUEST_INTERVAL;
                self.survey.asked_sources.insert(peer);
                self.send_request(peer, Request::Offers);
            }
        }
    }

    fn record_offers(&mut self, peer: PeerIndex, encoding: &[u8]) {
        let survey = &mut self.survey;
        // A source that withdrew the chosen offer would not be charged with its failure.
        let is_final = self.attempt.is_some() && survey.heights.contains_key(&peer);
        if !survey.asked_sources.remove(&peer) || is_final {
            return;
        }
        let Ok(mut offers) = decode::<Vec<Offer>>(encoding) else {
            return;
        };
        let (is_denial, mut heights) = (offers.is_empty(), Vec::new());
        offers.truncate(MAX_OFFER_COUNT);
        offers.retain(|Offer { header, .. }| {
            !self.unusable_heights.contains(&header.height)
                && !may_be_abandoned(header, &self.committee)
        });
        survey.heights.remove(&peer);
        survey.obsolete_sources.remove(&peer);
        if offers.is_empty() && !is_denial {
            survey.obsolete_sources.insert(peer);
        }
        for offer in offers {
            let height = offer.header.height;
            // Only one state has a certificate at a height.
            if !survey.offers.contains_key(&height) && is_valid_offer(&offer, &self.committee) {
                survey.offers.insert(height, offer);
            }
            heights.extend(survey.offers.contains_key(&height).then_some(height));
        }
        // Offers that do not verify may be of an epoch that this node is about to learn of, so they are no answer.
        if is_denial || !heights.is_empty() {
            survey.heights.insert(peer, heights);
        }
    }

    fn count_trusted_sources(&self, peers: impl Iterator<Item = PeerIndex>) -> usize {
        peers
            .filter(|peer| self.trusted_sources.contains(peer))
            .count()
    }

    /// Returns the number of sources without which the node could not execute anyway.
    fn get_min_answer_count(&self) -> usize {
        match self.is_validator {
            true => self.committee.get_quorum() - 1,
            false => 1,
        }
    }

    /// Returns whether a replay is better than a further wait for an eligible snapshot. Silence decides nothing.
    /// A follower needs a source without a usable snapshot. A validator needs the answers of the rest of a quorum,
    /// which may take no snapshot without its signatures.
    fn can_decline(&self) -> bool {
        let answers = (self.survey.heights.iter())
            .filter(|(_, heights)| self.is_validator || heights.is_empty());
        let sources = answers
            .map(|(peer, _)| peer)
            .chain(&self.survey.obsolete_sources);
        self.count_trusted_sources(sources.copied()) >= self.get_min_answer_count()
    }

    /// Any peer can offer any past state, since certificates are public. So the choice is a snapshot that
    /// most sources offer, of which one is honest; failing that, the one that the most sources offer,
    /// of those that have failed least.
    fn choose_snapshot(&mut self, now: Duration) {
        let survey = &self.survey;
        let source_count = self.trusted_sources.len();
        let is_majority = |count| 2 * count > source_count;
        let is_overdue = survey.deadline.is_some_and(|deadline| deadline <= now);
        let heights = (survey.offers.keys().copied())
            .filter(|&height| survey.iter_holders(height).next().is_some());
        let count_failures = |height| {
            let holders = survey.iter_holders(height);
            holders
                .map(|peer| self.failure_counts[peer])
                .min()
                .unwrap_or(0)
        };
        let mut choice = (heights.clone())
            .rfind(|&height| is_majority(self.count_trusted_sources(survey.iter_holders(height))));
        if choice.is_none() {
            let denials = (survey.heights.iter()).filter(|(_, heights)| heights.is_empty());
            let empty_count = self.count_trusted_sources(denials.map(|(&peer, _)| peer));
            if is_majority(empty_count) || source_count == 0 {
                return self.finish_with(DownloadAction::Declined);
            }
            if !is_overdue
                && self.count_trusted_sources(survey.heights.keys().copied()) < source_count
            {
                return;
            }
            // Retired keys can forge a state of an earlier epoch.
            choice = (heights.filter(|&height| height >= self.committee.get_first_height()))
                .filter(|&height| empty_count == 0 || count_failures(height) < MAX_FAILURE_COUNT)
                .max_by_key(|&height| {
                    let failure_count = count_failures(height);
                    let holders = survey.iter_holders(height);
                    let holders =
                        holders.filter(|&peer| self.failure_counts[peer] == failure_count);
                    (Reverse(failure_count), holders.count())
                });
        }
        let Some(height) = choice else {
            if is_overdue && self.can_decline() {
                self.finish_with(DownloadAction::Declined);
            }
            return;
        };
        let offer = survey.offers[&height].clone();
        self.actions
            .push_back(DownloadAction::Started(offer.clone()));
        let (chunks, missing) = match self.expired_attempt.take() {
            Some(attempt) if attempt.offer.header.height == height => {
                (attempt.chunks, attempt.missing)
            }
            // The path of the first account proves the number of accounts.
            _ => (BTreeMap::new(), BTreeSet::from([0])),
        };
        let backoff_factor = 2u32.saturating_pow(count_failures(height));
        let expected_bytes_per_s = self.link_bytes_per_s.min(SOURCE_BYTES_PER_S);
        self.attempt = Some(Attempt {
            offer,
            chunks,
            missing,
            deadline: now + STALL_TIMEOUT,
            final_deadline: now + MAX_LAG * backoff_factor,
            min_bytes_per_s: MIN_RATE_SHARE * expected_bytes_per_s / f64::from(backoff_factor),
        });
    }

    fn send_request(&mut self, peer: PeerIndex, request: Request) {
        let input = Message::Request(request).address_to(peer);
        self.actions.push_back(DownloadAction::Bulk(input));
    }

    fn finish_with(&mut self, action: DownloadAction) {
        self.is_finished = true;
        self.actions.push_back(action);
    }
}

/// A snapshot from before a recovery may be of an abandoned chain, also below the agreed block.
fn may_be_abandoned(header: &BlockHeader, committee: &Committee) -> bool {
    // The first block of every epoch has view 0.
    committee.precedes_recovery(&header.get_ref())
        && *header != BlockHeader::create_genesis(committee)
}

fn is_valid_offer(
    Offer {
        certificate,
        header,
    }: &Offer,
    committee: &Committee,
) -> bool {
    // The height of the statement selects the committee, so it must be that of the header.
    certificate.statement == create_state_header(header, certificate.statement.accounts_root)
        && certificate.verify_quorum(committee).is_ok()
}

impl Survey {
    fn is_holder(&self, peer: PeerIndex, height: Height) -> bool {
        (self.heights.get(&peer)).is_some_and(|heights| heights.contains(&height))
    }

    fn iter_holders(&self, height: Height) -> impl Iterator<Item = PeerIndex> {
        (self.heights.keys().copied()).filter(move |&peer| self.is_holder(peer, height))
    }
}

impl Attempt {
    fn add_chunk(&mut self, now: Duration, index: AccountIndex, chunk: StateChunk) -> Outcome {
        let root = &self.offer.certificate.statement.accounts_root;
        let indexes = chunk.verify_accounts(root);
        let Some(Range { start, end }) = indexes.filter(|indexes| indexes.contains(&index)) else {
            return Outcome::Invalid;
        };
        if self.find_chunk_end(start) >= Some(end) {
            return Outcome::Answered;
        }
        let account_count = chunk.path.leaf_count;
        if self.chunks.is_empty() {
            (self.missing).extend((0..account_count).step_by(MAX_CHUNK_ACCOUNTS as usize));
        }
        // Subtrees are nested or disjoint.
        let replaced_chunks = self.chunks.extract_if(start..end, |_, _| true);
        let replaced_bytes: usize = replaced_chunks
            .map(|(_, (_, chunk))| chunk.accounts.len())
            .sum();
        let new_bytes = chunk.accounts.len().saturating_sub(replaced_bytes);
        self.final_deadline += Duration::from_secs_f64(new_bytes as f64 / self.min_bytes_per_s);
        self.missing.extract_if(start..end, |_| true).for_each(drop);
        self.chunks.insert(start, (end, chunk));
        if end < account_count && self.find_chunk_end(end).is_none() {
            self.missing.insert(end);
        }
        self.deadline = now + STALL_TIMEOUT;
        Outcome::Answered
    }

    /// Returns the end of the chunk that has the account at `index`.
    fn find_chunk_end(&self, index: AccountIndex) -> Option<AccountIndex> {
        let (_, &(end, _)) = self.chunks.range(..=index).next_back()?;
        (index < end).then_some(end)
    }
}
