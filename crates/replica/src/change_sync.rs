//! Tells peers of an earlier epoch about the certified changes, and learns later ones from peers.
//!
//! Peers also compare the change of the last epoch that both know, since a fork can give them two.
//!
//! A node in epoch 0 sends nothing unless a peer announces a later epoch.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{CertifiedChange, ChangeError, Committee, Genesis, PeerIndex, decode, encode};

/// The first byte of this protocol's frames on the bulk plane, and its version.
const FRAME_PREFIX: [u8; 2] = [CHANNEL_TAG, 1];
const CHANNEL_TAG: u8 = 0x80;
/// The largest changes of the largest committee fit one frame.
pub const MAX_CHANGES_PER_MESSAGE: usize = 8;
/// How often the epoch is announced to a peer that has not confirmed it.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The messages of one peer that are answered or verified. The burst covers the comparison of two chains.
const MESSAGE_LIMIT: RateLimit = RateLimit::per_second(2, 8);

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    /// The sender's epoch, or an earlier one to request the changes from there.
    Epoch(u64),
    /// The changes from the one that began the receiver's epoch, oldest first.
    Changes(Vec<Arc<CertifiedChange>>),
}

#[derive(Debug)]
pub enum Action {
    /// Sends a whole frame.
    Send(PeerIndex, Bytes),
    /// Store the network's changes, and enter its epoch before handling the peer's next frame.
    EnterEpoch(Box<Genesis>),
    /// A verified change other than the node's own began this committee's epoch. Compare its boundary
    /// with the stored chain.
    CheckConflict(Arc<Committee>),
}

#[derive(Debug)]
struct Link {
    /// `None` while the peer is disconnected, or known not to be behind.
    announce_at: Option<Duration>,
    is_connected: bool,
    limiter: RateLimiter,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            announce_at: None,
            is_connected: false,
            limiter: RateLimiter::new(MESSAGE_LIMIT),
        }
    }
}

pub struct ChangeSync {
    genesis: Arc<Genesis>,
    links: Vec<Link>,
    actions: VecDeque<Action>,
}

impl ChangeSync {
    pub fn new(genesis: Arc<Genesis>, peer_count: usize) -> Self {
        Self {
            genesis,
            links: std::iter::repeat_with(Link::default)
                .take(peer_count)
                .collect(),
            actions: VecDeque::new(),
        }
    }

    /// Sends the new changes to every connected peer, ahead of any batch that only they make valid.
    pub fn enter_epoch(&mut self, now: Duration, genesis: Arc<Genesis>, peer_count: usize) {
        let previous_epoch = std::mem::replace(&mut self.genesis, genesis).get_epoch();
        self.links.resize_with(peer_count, Link::default);
        for peer in PeerIndex::iter_below(peer_count) {
            if self.links[peer].is_connected {
                self.links[peer].announce_at = Some(now + ANNOUNCEMENT_INTERVAL);
                self.send_changes(peer, previous_epoch + 1);
            }
        }
    }

    pub fn owns_frame(frame: &[u8]) -> bool {
        frame.first() == Some(&CHANNEL_TAG)
    }

    pub fn handle_connection(&mut self, now: Duration, peer: PeerIndex) {
        self.links[peer].is_connected = true;
        if self.genesis.get_epoch() > 0 {
            self.announce_epoch(now, peer);
        }
    }

    pub fn handle_disconnection(&mut self, peer: PeerIndex) {
        self.links[peer].is_connected = false;
        self.links[peer].announce_at = None;
    }

    pub fn handle_frame(&mut self, now: Duration, peer: PeerIndex, frame: &[u8]) {
        if !self.links[peer].limiter.try_consume_tokens(now, 1) {
            return;
        }
        let own_epoch = self.genesis.get_epoch();
        match frame.strip_prefix(&FRAME_PREFIX).map(decode) {
            Some(Ok(Message::Epoch(epoch))) if epoch < own_epoch => self.send_changes(peer, epoch),
            Some(Ok(Message::Epoch(epoch))) => {
                self.links[peer].announce_at = None;
                if epoch > own_epoch {
                    self.send_message(peer, &Message::Epoch(own_epoch));
                } else if epoch > 0 {
                    self.send_changes(peer, epoch);
                }
            }
            // Every peer sends the last change, each with another certificate.
            Some(Ok(Message::Changes(changes))) if self.ends_with_own_change(&changes) => {}
            Some(Ok(Message::Changes(changes))) => {
                let mut genesis = Genesis::clone(&self.genesis);
                if let Err(error) = genesis.apply_changes(&changes) {
                    tracing::warn!(peer = peer.0, %error, "a peer sent an invalid change");
                    if let ChangeError::Conflict(epoch) = error {
                        self.handle_conflict(peer, epoch, &changes);
                    }
                }
                if genesis.get_epoch() > own_epoch {
                    (self.actions).push_back(Action::EnterEpoch(Box::new(genesis)));
                }
            }
            _ => tracing::debug!(peer = peer.0, "dropping a malformed message about changes"),
        }
    }

    pub fn handle_timers(&mut self, now: Duration) {
        for peer in PeerIndex::iter_below(self.links.len()) {
            if (self.links[peer].announce_at).is_some_and(|time| time <= now) {
                self.announce_epoch(now, peer);
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn ends_with_own_change(&self, changes: &[Arc<CertifiedChange>]) -> bool {
        let pair = changes.last().zip(self.genesis.get_last_change());
        pair.is_some_and(|(other, own)| other.boundary == own.boundary)
    }

    /// Both chains are in the previous epoch up to the lower boundary, so the node with the higher one
    /// has the evidence.
    fn handle_conflict(&mut self, peer: PeerIndex, epoch: u64, changes: &[Arc<CertifiedChange>]) {
        let own = (self.genesis.iter_epochs()).find(|genesis| genesis.get_epoch() == epoch);
        let other = changes
            .iter()
            .find(|certified| certified.change.epoch == epoch);
        let (Some(own_change), Some(previous), Some(other)) = (
            own.and_then(Genesis::get_last_change),
            own.and_then(Genesis::get_previous_epoch),
            other,
        ) else {
            return;
        };
        let mut genesis = previous.clone();
        if genesis.apply_changes(std::slice::from_ref(other)).is_err() {
            // The chains may differ in an earlier change. This requests those up to `epoch`.
            if epoch > 1 {
                let first_epoch = epoch.saturating_sub(MAX_CHANGES_PER_MESSAGE as u64 - 1);
                self.send_message(peer, &Message::Epoch(first_epoch));
            }
            return;
        }
        if other.boundary.height > own_change.boundary.height {
            self.send_changes(peer, epoch);
        } else {
            (self.actions).push_back(Action::CheckConflict(Arc::new(genesis.build_committee())));
        }
    }

    fn send_changes(&mut self, peer: PeerIndex, peer_epoch: u64) {
        let mut changes = self.genesis.list_changes(peer_epoch.saturating_sub(1));
        changes.truncate(MAX_CHANGES_PER_MESSAGE);
        self.send_message(peer, &Message::Changes(changes));
    }

    fn announce_epoch(&mut self, now: Duration, peer: PeerIndex) {
        self.links[peer].announce_at = Some(now + ANNOUNCEMENT_INTERVAL);
        self.send_message(peer, &Message::Epoch(self.genesis.get_epoch()));
    }

    fn send_message(&mut self, peer: PeerIndex, message: &Message) {
        let frame = encode(&(FRAME_PREFIX, message));
        self.actions.push_back(Action::Send(peer, frame.into()));
    }
}
