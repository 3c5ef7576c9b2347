//! What each peer may put into this node's verification pipeline.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{PeerIndex, ValidatorIndex};

/// While this many unordered bytes await a verdict, each peer may add only up to its reserve.
const SHARED_PIPELINE_BYTES: usize = 64 << 20;
const PEER_PIPELINE_BYTES: usize = 2 << 20;
/// Ordered batches are requested until this many of their bytes await a verdict, whatever the unordered ones take.
const ORDERED_RESERVE_BYTES: usize = 8 << 20;
/// A delivery counts as at least this many bytes, which bounds their number.
const MIN_DELIVERY_BYTES: usize = 16 << 10;
/// A ban doubles with each repetition.
const MIN_BAN: Duration = Duration::from_secs(10);
const MAX_BAN: Duration = Duration::from_secs(3_600);
/// The messages of one peer, plus the items of their lists. A batch that was asked for is free.
const ITEM_LIMIT: RateLimit = RateLimit::per_second(20_000, 40_000);

/// The peer that delivered a copy of a batch, and the subject of a ban if the copy is invalid.
///
/// The two roles are banned separately. An owner can make an honest relay forward an invalid batch,
/// and that relay may be the only source of a batch that a block orders.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sender {
    pub peer: PeerIndex,
    /// Whether the copy is a `Fetched` message with a batch that a finalized block orders.
    pub serves_ordered_batch: bool,
}

impl Sender {
    pub fn from_relay(peer: PeerIndex) -> Self {
        Self {
            peer,
            serves_ordered_batch: false,
        }
    }
}

/// An unverified copy of a batch. Copies with one id can differ in their signature and body.
#[derive(Debug, Clone)]
pub(crate) struct Delivery {
    pub sender: Sender,
    pub bytes: Bytes,
    /// Whether it came unasked.
    pub is_pushed: bool,
}

impl Delivery {
    fn get_charge(&self) -> usize {
        self.bytes.len().max(MIN_DELIVERY_BYTES)
    }
}

#[derive(Debug)]
pub(crate) struct Intake {
    item_limiters: Vec<RateLimiter>,
    /// For each peer, the charge of its unordered deliveries.
    peer_bytes: Vec<usize>,
    unordered_bytes: usize,
    ordered_bytes: usize,
    /// The end and the length of the last ban of a sender's batches of a lane.
    bans: BTreeMap<(Sender, ValidatorIndex), (Duration, Duration)>,
    /// Until when copies with a lane's retired key may be in transit.
    retired_key_deadlines: BTreeMap<ValidatorIndex, Duration>,
}

impl Intake {
    pub fn new(peer_count: usize) -> Self {
        Self {
            item_limiters: vec![RateLimiter::new(ITEM_LIMIT); peer_count],
            peer_bytes: vec![0; peer_count],
            unordered_bytes: 0,
            ordered_bytes: 0,
            bans: BTreeMap::new(),
            retired_key_deadlines: BTreeMap::new(),
        }
    }

    /// Lifts the bans, since a batch of the new epoch was invalid in the old one.
    pub fn enter_epoch(&mut self, peer_count: usize) {
        self.item_limiters
            .resize(peer_count, RateLimiter::new(ITEM_LIMIT));
        self.peer_bytes.resize(peer_count, 0);
        self.bans.clear();
    }

    /// Correct peers still deliver what they sent before they entered the epoch.
    pub fn record_key_replacement(&mut self, now: Duration, lane: ValidatorIndex) {
        self.retired_key_deadlines.insert(lane, now + MIN_BAN);
    }

    /// Returns whether a message with `item_count` list items is within the peer's rate.
    pub fn admit_message(&mut self, now: Duration, peer: PeerIndex, item_count: usize) -> bool {
        self.item_limiters[peer].try_consume_tokens(now, 1 + item_count as u64)
    }

    /// Charges `delivery` until [`Self::release_delivery`], unless its sender is banned or over its share.
    pub fn admit_delivery(
        &mut self,
        now: Duration,
        lane: ValidatorIndex,
        delivery: &Delivery,
    ) -> bool {
        let sender = delivery.sender;
        if self.is_banned(now, sender, lane) {
            return false;
        }
        // The fetcher's pacer bounds ordered batches.
        if sender.serves_ordered_batch {
            self.ordered_bytes += delivery.get_charge();
            return true;
        }
        let has_room = self.unordered_bytes < SHARED_PIPELINE_BYTES
            || self.peer_bytes[sender.peer] < PEER_PIPELINE_BYTES;
        if has_room {
            self.unordered_bytes += delivery.get_charge();
            self.peer_bytes[sender.peer] += delivery.get_charge();
        }
        has_room
    }

    pub fn release_delivery(&mut self, delivery: &Delivery) {
        if delivery.sender.serves_ordered_batch {
            self.ordered_bytes -= delivery.get_charge();
        } else {
            self.unordered_bytes -= delivery.get_charge();
            self.peer_bytes[delivery.sender.peer] -= delivery.get_charge();
        }
    }

    /// Returns whether the verifiers and the disk have room for further fetched batches. Those must not
    /// lengthen the queue until pushes are discarded, and pushes must not displace them entirely.
    /// `requested_bytes` count as if they had arrived.
    pub fn has_ordered_room(&self, requested_bytes: usize) -> bool {
        let ordered_bytes = self.ordered_bytes + requested_bytes;
        ordered_bytes < ORDERED_RESERVE_BYTES
            || ordered_bytes + self.unordered_bytes < SHARED_PIPELINE_BYTES / 2
    }

    pub fn is_banned(&self, now: Duration, sender: Sender, lane: ValidatorIndex) -> bool {
        (self.bans.get(&(sender, lane))).is_some_and(|&(until, _)| now < until)
    }

    /// Returns the lanes whose unordered batches are discarded if `peer` sends them.
    pub fn list_refused_lanes(&self, now: Duration, peer: PeerIndex) -> Vec<ValidatorIndex> {
        let sender = Sender::from_relay(peer);
        (self.bans.range((sender, ValidatorIndex(0))..))
            .take_while(|(key, _)| key.0 == sender)
            .filter_map(|(key, &(until, _))| (now < until).then_some(key.1))
            .collect()
    }

    pub fn ban_sender(&mut self, now: Duration, sender: Sender, lane: ValidatorIndex) {
        if self
            .retired_key_deadlines
            .get(&lane)
            .is_some_and(|&deadline| now < deadline)
        {
            return;
        }
        let (until, length) = self.bans.entry((sender, lane)).or_default();
        if now >= *until {
            *length = (*length * 2).clamp(MIN_BAN, MAX_BAN);
            *until = now + *length;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_with_a_retired_key_causes_no_ban_until_the_deadline() {
        let (mut intake, lane) = (Intake::new(2), ValidatorIndex(1));
        let sender = Sender {
            peer: PeerIndex(1),
            serves_ordered_batch: false,
        };
        intake.record_key_replacement(Duration::ZERO, lane);
        for (now, is_banned) in [(Duration::ZERO, false), (MIN_BAN, true)] {
            intake.ban_sender(now, sender, lane);
            assert_eq!(intake.is_banned(now, sender, lane), is_banned);
        }
    }
}
