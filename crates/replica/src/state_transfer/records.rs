//! Fetches the result records of blocks that this node has not executed, and replaces corrupt ones.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_flow::Outcome;
use vatrena_ledger::{BatchResults, RecordPart, ResultRecord, SettledBlock, is_checkpoint};
use vatrena_types::{BlockHeader, Committee, Genesis, Height, PeerIndex, decode};

use super::{
    message::{MAX_RECORD_COUNT, Message, RecordAnswer, RecordRange, Request},
    requests::Requests,
};
use crate::{
    Membership, Peer,
    certification::{OrderedLog, RecordStore},
    routing::{BulkInput, PeerEvent},
};

/// The requests for one range of heights. It bounds the answers that await verification.
const WINDOW_REQUEST_COUNT: u64 = 32;

/// A request is for heights of one *group*: an aligned range of [`MAX_RECORD_COUNT`].
pub struct RecordFetcher {
    genesis: Arc<Genesis>,
    committee: Arc<Committee>,
    requests: Requests,
    /// The last absent height whose block the log has, by group.
    needed_heights: BTreeMap<u64, Height>,
    /// The answers that await verification, by group and source.
    answers: BTreeMap<(u64, PeerIndex), Bytes>,
    /// The verified first batches of the record with which each request starts, by height.
    prefixes: BTreeMap<Height, Vec<BatchResults>>,
    /// The calls of [`Self::poll_requests`] that returned a request.
    turn_count: usize,
}

fn get_group(height: Height) -> u64 {
    height.0 / MAX_RECORD_COUNT
}

impl RecordFetcher {
    pub fn new(
        genesis: Arc<Genesis>,
        committee: Arc<Committee>,
        peers: &[Peer],
        seed: u64,
    ) -> Self {
        Self {
            genesis,
            committee,
            requests: Requests::new(peers, seed),
            needed_heights: BTreeMap::new(),
            answers: BTreeMap::new(),
            prefixes: BTreeMap::new(),
            turn_count: 0,
        }
    }

    pub fn enter_epoch(&mut self, membership: &Membership) {
        (self.genesis, self.committee) = (membership.genesis.clone(), membership.committee.clone());
        self.requests.set_sources(&membership.list_sources());
    }

    pub fn handle_input(&mut self, now: Duration, event: &PeerEvent) {
        let &PeerEvent::Message(peer, ref payload) = event else {
            return self.requests.handle_event(now, event);
        };
        if let Some(Message::Records {
            first_height,
            records,
        }) = Message::decode(payload)
            && let group = get_group(first_height)
            && self.requests.accept_answer(peer, group)
            && self.needed_heights.contains_key(&group)
        {
            self.answers.insert((group, peer), records);
        }
    }

    /// Returns the requests for those heights of `ranges` that are not `is_stored`. The log must have
    /// the blocks of all of them.
    ///
    /// The first range goes first in every other turn, and the others share the remaining turns. A fixed
    /// order could starve them: the first range's records may not exist until this node has the others.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        ranges: impl IntoIterator<Item = RangeInclusive<Height>>,
        is_stored: impl Fn(Height) -> bool,
    ) -> Vec<BulkInput> {
        let mut inputs = Vec::new();
        self.needed_heights.clear();
        let mut old_prefixes = std::mem::take(&mut self.prefixes);
        let mut ranges = Vec::from_iter(ranges);
        if ranges.len() > 1 && !self.turn_count.is_multiple_of(2) {
            let first_index = 1 + self.turn_count / 2 % (ranges.len() - 1);
            ranges.rotate_left(first_index);
        }
        for range in ranges {
            let window =
                Height::iter_range(range).take((WINDOW_REQUEST_COUNT * MAX_RECORD_COUNT) as usize);
            let mut groups = BTreeMap::new();
            for height in window.filter(|&height| !is_stored(height)) {
                groups
                    .entry(get_group(height))
                    .or_insert((height, height))
                    .1 = height;
            }
            for &(height, _) in groups.values() {
                (self.prefixes.entry(height))
                    .or_insert_with(|| old_prefixes.remove(&height).unwrap_or_default());
            }
            let is_answered = |group| self.answers.keys().any(|&(other, _)| other == group);
            let keys = groups.keys().copied().filter(|&group| !is_answered(group));
            for (peer, group) in self.requests.assign_keys(now, keys, |_| true) {
                let (first_height, last_height) = groups[&group];
                let request = Request::Records(RecordRange {
                    first_height,
                    last_height,
                    first_batch_index: self.prefixes[&first_height].len() as u32,
                });
                inputs.push(Message::Request(request).address_to(peer));
            }
            for (group, (_, last_height)) in groups {
                let height = self.needed_heights.entry(group).or_default();
                *height = last_height.max(*height);
            }
        }
        self.turn_count += usize::from(!inputs.is_empty());
        inputs
    }

    /// Verifies and stores the records of the highest answer, for which execution may wait. Returns
    /// whether there was an answer.
    pub fn store_answer<S: RecordStore>(
        &mut self,
        now: Duration,
        store: &mut S,
        log: &impl OrderedLog,
    ) -> Result<bool, S::Error> {
        let Some(((group, peer), encoding)) = self.answers.pop_last() else {
            return Ok(false);
        };
        let Some(&last_height) = self.needed_heights.get(&group) else {
            return Ok(true);
        };
        let (records, mut outcome) = match decode(&encoding) {
            Ok(RecordAnswer::Whole(records)) if records.len() as u64 <= MAX_RECORD_COUNT => {
                (records, Outcome::Incomplete)
            }
            Ok(RecordAnswer::Part(part)) => match self.add_part(part, log) {
                Ok(record) => (Vec::from_iter(record), Outcome::Answered),
                Err(failure) => (Vec::new(), failure),
            },
            _ => (Vec::new(), Outcome::Invalid),
        };
        for record in records {
            let height = record.certificates.results.statement.height;
            if get_group(height) != group
                || height > last_height
                || store.read_record(height)?.is_some()
            {
                continue;
            }
            let certificates = record.certificates.clone();
            match self.verify_record(record, log) {
                Ok(block) => {
                    store.write_record(&certificates, block.get_batches_and_groups())?;
                    outcome = Outcome::Answered;
                }
                // A repair fetches the batches while it fetches the records.
                Err(Outcome::Incomplete) => break,
                Err(failure) => {
                    outcome = failure;
                    break;
                }
            }
        }
        self.requests.record_outcome(now, peer, outcome);
        Ok(true)
    }

    /// Extends the prefix of the record of `part`, and returns that record once it has every batch.
    fn add_part(
        &mut self,
        RecordPart {
            certificates,
            batches,
        }: RecordPart,
        log: &impl OrderedLog,
    ) -> Result<Option<ResultRecord>, Outcome> {
        let statement = certificates.results.statement;
        let prefix = (self.prefixes.get_mut(&statement.height)).ok_or(Outcome::Incomplete)?;
        let header = (log.get_header(statement.height)).ok_or(Outcome::Incomplete)?;
        if statement.block_hash != header.get_hash()
            || certificates.results.verify_quorum(&self.committee).is_err()
        {
            return Err(Outcome::Invalid);
        }
        let previous_count = prefix.len();
        let mut positions = header.iter_batches().skip(previous_count);
        for (results, path) in batches {
            // A late answer repeats batches that another source has supplied.
            if path.index as usize == prefix.len() {
                let is_valid = match positions.next() {
                    Some((lane, lane_height)) => {
                        let batch = log
                            .read_batch(lane, lane_height)
                            .ok_or(Outcome::Incomplete)?;
                        results.matches_root(&batch, &path, statement.results_root)
                    }
                    None => results.is_group_at(&path, statement.results_root),
                };
                if !is_valid {
                    return Err(Outcome::Invalid);
                }
                prefix.push(results);
            }
        }
        // Groups of resolutions may follow the last batch.
        let root =
            vatrena_ledger::build_block_result_tree(prefix.iter().map(BatchResults::get_root))
                .get_root();
        match root == statement.results_root {
            true => Ok(Some(ResultRecord {
                certificates,
                batches: prefix.clone(),
            })),
            false if prefix.len() > previous_count => Ok(None),
            false => Err(Outcome::Incomplete),
        }
    }

    /// Returns the block of a peer's `record` if its certificates are valid and it agrees with them and
    /// with the log. The error is [`Outcome::Incomplete`] if the log lacks the block.
    fn verify_record(
        &self,
        record: ResultRecord,
        log: &impl OrderedLog,
    ) -> Result<SettledBlock, Outcome> {
        let certificates = record.certificates.clone();
        let statement = certificates.results.statement;
        let header = (log.get_header(statement.height)).ok_or(Outcome::Incomplete)?;
        let block = record.into_block();
        let positions = (block.get_batches().iter()).map(|batch| (batch.lane, batch.lane_height));
        let is_valid = statement.block_hash == header.get_hash()
            && certificates.verify_quorums(&self.committee).is_ok()
            && (certificates.state.as_ref())
                .is_none_or(|state| state.statement.height == statement.height)
            && block.matches_certificate()
            && positions.eq(header.iter_batches());
        if !is_valid {
            return Err(Outcome::Invalid);
        }
        for (lane, lane_height) in header.iter_batches() {
            let batch = (log.read_batch(lane, lane_height)).ok_or(Outcome::Incomplete)?;
            block.create_prover(&batch).ok_or(Outcome::Invalid)?;
        }
        // No validator signs an old state again, and a replay cannot pass a checkpoint without it.
        let count_transactions = |other: &BlockHeader| match other.height == header.height {
            true => Some(block.iter_outcomes().count() as u64),
            false => (other.iter_batches())
                .map(|(lane, height)| log.read_batch(lane, height))
                .map(|batch| Some(batch?.get_transactions().len() as u64))
                .sum(),
        };
        let get_header = |height| log.get_header(height);
        if certificates.state.is_none()
            && is_checkpoint(&self.genesis, &header, get_header, count_transactions) == Some(true)
        {
            return Err(Outcome::Invalid);
        }
        Ok(block)
    }
}
