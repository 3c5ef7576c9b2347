//! Fair division of handshake slots and of CPU time among sources.
//!
//! A preface proves nothing, since the members' keys are public. So an unfinished handshake is
//! attributed to its address, or to a key once its ClientHello has a dial proof. A source competes only
//! with itself once it has more than others.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use mio::Token;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Source {
    /// An IPv4 address, or the /64 prefix of an IPv6 address, which one host can own entirely.
    Address(IpAddr),
    /// The key of the peer with this index.
    Key(usize),
}

impl From<SocketAddr> for Source {
    fn from(address: SocketAddr) -> Self {
        Self::Address(match address.ip().to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

#[derive(Default)]
struct SourceState {
    /// Tokens ascend with the time of acceptance.
    tokens: BTreeSet<Token>,
    /// The handshakes that have a valid preface and wait for TLS.
    waiting_tokens: BTreeSet<Token>,
    /// The peers that last authenticated from this source, or else have published it. Each exempts one
    /// handshake from its load.
    peer_count: usize,
}

impl SourceState {
    fn get_load(&self) -> usize {
        self.tokens.len().saturating_sub(self.peer_count)
    }
}

/// The unfinished inbound handshakes, by source.
#[derive(Default)]
pub(super) struct Admission {
    sources: HashMap<Source, SourceState>,
    peer_sources: HashMap<usize, Source>,
    /// By peer, the highest serial number of a valid dial proof.
    serial_numbers: HashMap<usize, u64>,
    handshake_count: usize,
}

impl Admission {
    pub(super) fn get_handshake_count(&self) -> usize {
        self.handshake_count
    }

    pub(super) fn add_handshake(&mut self, source: Source, token: Token) {
        self.update_source(source, |state| _ = state.tokens.insert(token));
    }

    pub(super) fn mark_waiting(&mut self, source: Source, token: Token) {
        self.update_source(source, |state| _ = state.waiting_tokens.insert(token));
    }

    pub(super) fn remove_handshake(&mut self, source: Source, token: Token) {
        self.update_source(source, |state| {
            state.tokens.remove(&token);
            state.waiting_tokens.remove(&token);
        });
    }

    pub(super) fn record_authentication(&mut self, peer: usize, source: Source) {
        if let Some(previous) = self.peer_sources.insert(peer, source) {
            self.update_source(previous, |state| state.peer_count -= 1);
        }
        self.update_source(source, |state| state.peer_count += 1);
    }

    pub(super) fn is_new_serial_number(&self, peer: usize, serial_number: u64) -> bool {
        (self.serial_numbers.get(&peer)).is_none_or(|highest| *highest < serial_number)
    }

    /// Records a valid dial proof of `peer`, and returns the source of its handshake.
    pub(super) fn record_dial_proof(&mut self, peer: usize, serial_number: u64) -> Source {
        self.serial_numbers.insert(peer, serial_number);
        self.update_source(Source::Key(peer), |state| state.peer_count = 1);
        Source::Key(peer)
    }

    /// Treats `source` as the address of `peer`, unless that has already authenticated.
    pub(super) fn record_published_source(&mut self, peer: usize, source: Source) {
        if !self.peer_sources.contains_key(&peer) {
            self.record_authentication(peer, source);
        }
    }

    /// Returns the oldest handshake of the source with the highest load.
    pub(super) fn select_eviction(&self) -> Option<Token> {
        (self.sources.values())
            .filter_map(|state| Some((std::cmp::Reverse(state.get_load()), *state.tokens.first()?)))
            .min()
            .map(|(_, token)| token)
    }

    pub(super) fn is_any_waiting(&self) -> bool {
        (self.sources.values()).any(|state| !state.waiting_tokens.is_empty())
    }

    /// Takes the oldest waiting handshake of the source with the lowest load.
    pub(super) fn pop_waiting(&mut self) -> Option<Token> {
        (self.sources.values_mut())
            .filter(|state| !state.waiting_tokens.is_empty())
            .min_by_key(|state| (state.get_load(), state.waiting_tokens.first().copied()))?
            .waiting_tokens
            .pop_first()
    }

    fn update_source(&mut self, source: Source, update: impl FnOnce(&mut SourceState)) {
        let state = self.sources.entry(source).or_default();
        self.handshake_count -= state.tokens.len();
        update(state);
        self.handshake_count += state.tokens.len();
        if state.tokens.is_empty() && state.peer_count == 0 {
            self.sources.remove(&source);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_source(text: &str) -> Source {
        text.parse::<SocketAddr>().unwrap().into()
    }

    fn build_admission(sources: &[&str]) -> Admission {
        let mut admission = Admission::default();
        for (index, text) in sources.iter().enumerate() {
            admission.add_handshake(parse_source(text), Token(index));
            admission.mark_waiting(parse_source(text), Token(index));
        }
        admission
    }

    #[test]
    fn busiest_prefix_is_evicted_first_and_served_last() {
        let mut admission = build_admission(&[
            "192.0.2.1:1",
            "[2001:db8::1]:1",
            "[2001:db8::2]:1",
            "192.0.2.2:1",
        ]);
        assert_eq!(admission.select_eviction(), Some(Token(1)));
        let order: Vec<_> = std::iter::from_fn(|| admission.pop_waiting()).collect();
        assert_eq!(order, [0, 3, 1, 2].map(Token));
    }

    #[test]
    fn last_address_of_a_peer_outranks_any_number_of_others() {
        let mut admission = build_admission(&["192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1"]);
        admission.record_authentication(0, parse_source("192.0.2.1:9"));
        assert_eq!(admission.select_eviction(), Some(Token(1)));
        admission.record_authentication(0, parse_source("192.0.2.3:9"));
        assert_eq!(admission.select_eviction(), Some(Token(0)));
        assert_eq!(admission.pop_waiting(), Some(Token(2)));
    }
}
