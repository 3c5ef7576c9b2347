//! Schedules requests for missing headers (C8): first to a likely holder, then to ever more peers.

use std::{collections::BTreeMap, time::Duration};

use vatrena_types::{Digest, ValidatorIndex, ValidatorSet};

use crate::clock::Clock;

/// Bounds the fetches that echoes or the node can start. Certified headers are exempt: their
/// number is bounded by the certificates in memory.
const MAX_OPTIONAL_FETCHES: usize = 1_024;
/// Each attempt asks this many times more peers than the one before.
pub(crate) const FAN_OUT_FACTOR: usize = 4;
/// The last attempt asks 256 peers, which is all of them.
const MAX_ATTEMPTS: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A peer echoed the block.
    Echoed,
    /// The block or a descendant has a certificate.
    Certified,
    /// The node asked for it.
    Recovery,
}

#[derive(Debug)]
pub(crate) struct Fetch {
    pub is_certified: bool,
    pub is_recovery: bool,
    likely_holder: Option<ValidatorIndex>,
    due_at: Duration,
    attempt_count: u32,
    asks_everyone: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    fetches: BTreeMap<Digest, Fetch>,
    /// Spreads the requests over the peers.
    rotation: usize,
}

impl Fetcher {
    /// Starts a fetch whose first request is sent at `due_at`, unless one is under way.
    pub fn start_fetch(
        &mut self,
        hash: Digest,
        purpose: Purpose,
        likely_holder: Option<ValidatorIndex>,
        due_at: Duration,
    ) {
        if purpose != Purpose::Certified && self.fetches.len() >= MAX_OPTIONAL_FETCHES {
            return;
        }
        let fetch = self.fetches.entry(hash).or_insert(Fetch {
            is_certified: false,
            is_recovery: false,
            likely_holder,
            due_at,
            attempt_count: 0,
            asks_everyone: false,
        });
        fetch.is_certified |= purpose == Purpose::Certified;
        fetch.is_recovery |= purpose == Purpose::Recovery;
        if fetch.attempt_count == 0 {
            fetch.due_at = fetch.due_at.min(due_at);
        }
    }

    /// Makes every further attempt of a fetch ask all peers.
    pub fn ask_everyone(&mut self, hash: &Digest) {
        if let Some(fetch) = self.fetches.get_mut(hash) {
            fetch.asks_everyone = true;
        }
    }

    /// Ends the fetches that only echoes have started. They are of no use after their view.
    pub fn retain_required_fetches(&mut self) {
        (self.fetches).retain(|_, fetch| fetch.is_certified || fetch.is_recovery);
    }

    pub fn is_fetching(&self) -> bool {
        !self.fetches.is_empty()
    }

    pub fn finish_fetch(&mut self, hash: &Digest) -> Option<Fetch> {
        self.fetches.remove(hash)
    }

    /// Returns the requests that are due, and abandons the fetches that have asked everyone.
    pub fn take_due_requests(
        &mut self,
        clock: &mut Clock,
        connected: ValidatorSet,
        retry_interval: Duration,
    ) -> Vec<(Digest, ValidatorSet)> {
        let mut requests = Vec::new();
        self.fetches.retain(|hash, fetch| {
            if !clock.has_expired(fetch.due_at) {
                return true;
            }
            if fetch.attempt_count == MAX_ATTEMPTS {
                return false;
            }
            let recipients = match fetch.likely_holder.take() {
                _ if fetch.asks_everyone => connected,
                Some(holder) if connected.contains(holder) => ValidatorSet::from_iter([holder]),
                _ => {
                    let count = FAN_OUT_FACTOR.pow(fetch.attempt_count);
                    let offset = self.rotation.checked_rem(connected.len()).unwrap_or(0);
                    self.rotation = offset + count;
                    let rotated = connected.iter().skip(offset).chain(connected.iter());
                    rotated.take(count).collect()
                }
            };
            requests.push((*hash, recipients));
            fetch.attempt_count += 1;
            fetch.due_at = clock.now + retry_interval;
            clock.schedule_tick(fetch.due_at);
            true
        });
        requests
    }
}
