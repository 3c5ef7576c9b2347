//! Fetches the result records of blocks that this node has not executed.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_flow::Outcome;
use vatrena_ledger::ResultRecord;
use vatrena_types::{Committee, Height, PeerIndex, decode};

use super::{
    message::{MAX_RECORD_COUNT, Message, Request},
    requests::Requests,
};
use crate::{
    Peer,
    certification::{OrderedLog, RecordStore, verify_record},
    routing::{BulkInput, PeerEvent},
};

/// The requests for one range of heights. It bounds the answers that await verification.
const WINDOW_REQUEST_COUNT: u64 = 32;

/// A request is for heights of one *group*: an aligned range of [`MAX_RECORD_COUNT`].
pub struct RecordFetcher {
    committee: Arc<Committee>,
    requests: Requests,
    /// The last absent height whose block the log has, by group.
    needed_heights: BTreeMap<u64, Height>,
    /// The answers that await verification, by group and source.
    answers: BTreeMap<(u64, PeerIndex), Bytes>,
}

fn get_group(height: Height) -> u64 {
    height.0 / MAX_RECORD_COUNT
}

impl RecordFetcher {
    pub fn new(committee: Arc<Committee>, peers: &[Peer], seed: u64) -> Self {
        Self {
            committee,
            requests: Requests::new(peers, seed),
            needed_heights: BTreeMap::new(),
            answers: BTreeMap::new(),
        }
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

    /// Returns the requests for those heights of `ranges` that are not `is_stored`. Earlier ranges go
    /// first. The log must have the blocks of all of them.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        ranges: impl IntoIterator<Item = RangeInclusive<Height>>,
        is_stored: impl Fn(Height) -> bool,
    ) -> Vec<BulkInput> {
        let mut inputs = Vec::new();
        self.needed_heights.clear();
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
            let is_answered = |group| self.answers.keys().any(|&(other, _)| other == group);
            let keys = groups.keys().copied().filter(|&group| !is_answered(group));
            for (peer, group) in self.requests.assign_keys(now, keys, |_| true) {
                let (first_height, last_height) = groups[&group];
                let request = Request::Records {
                    first_height,
                    last_height,
                };
                inputs.push(Message::Request(request).address_to(peer));
            }
            for (group, (_, last_height)) in groups {
                let height = self.needed_heights.entry(group).or_default();
                *height = last_height.max(*height);
            }
        }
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
        let (records, mut outcome) = match decode::<Vec<ResultRecord>>(&encoding) {
            Ok(records) if records.len() as u64 <= MAX_RECORD_COUNT => {
                (records, Outcome::Incomplete)
            }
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
            match verify_record(record, &self.committee, log) {
                Ok(block) => {
                    store.write_record(&certificates, block.get_batches())?;
                    outcome = Outcome::Answered;
                }
                Err(failure) => {
                    outcome = failure;
                    break;
                }
            }
        }
        self.requests.record_outcome(now, peer, outcome);
        Ok(true)
    }
}
