//! Separates the epochs on control connections that outlive them (E8 of `docs/epochs.md`).
//!
//! Validators enter an epoch at different times. The frames of a peer that is ahead wait here, as they would in
//! the socket during a stall, and those of a peer that is behind are dropped. A marker proves nothing, so an
//! overflow must cost no wait: it loses only messages that a summary replaces.

use std::collections::{BTreeMap, VecDeque};

use vatrena_consensus::{Message, MessageSummary};
use vatrena_types::{Committee, MAX_VALIDATORS, ValidatorIndex, ValidatorSet, decode};

use super::{ControlChannel, ControlFrame, budget::get_frame_cost};

/// Of a peer that is more epochs ahead, only summaries are kept.
const MAX_EPOCH_LEAD: u64 = 8;
/// A link keeps the summaries of this many lowest epochs, and of as many highest ones. Any epoch between those is
/// followed by one that has finalized a block, so its safety rests on H2 and on no message.
const OUTER_SUMMARY_COUNT: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum EarlyEvent {
    Connected,
    Frame(ControlFrame),
    Summary(Box<Message>),
    Disconnected,
}

#[derive(Debug, Default)]
struct Link {
    /// Of the last marker on the open connection.
    epoch: u64,
    /// The number of closed connections.
    connection: u64,
    /// The frames of later epochs, also of closed connections: they may have the only copy of a lock.
    frames: Vec<EarlyFrame>,
    cost_bytes: u64,
    /// By epoch.
    overflows: BTreeMap<u64, Overflow>,
}

/// Replaces the frames of one epoch that have exceeded the capacity.
#[derive(Debug, Default)]
struct Overflow {
    /// That of the first such frame.
    connection: u64,
    summary: MessageSummary,
    /// The first frame of [`ControlChannel::Change`], which only a new connection would repeat.
    approval: Option<ControlFrame>,
}

#[derive(Debug)]
struct EarlyFrame {
    epoch: u64,
    connection: u64,
    frame: ControlFrame,
}

#[derive(Debug)]
pub(super) struct EpochGate {
    epoch: u64,
    links: Vec<Link>,
    connected_peers: ValidatorSet,
    /// What had arrived for the own epoch before this validator entered it. It precedes all other events.
    early_events: VecDeque<(ValidatorIndex, EarlyEvent)>,
}

/// The state of the links at the entry into an epoch.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct EntryLinks {
    /// The peers that are connected before the first [`EarlyEvent`].
    pub connected_peers: ValidatorSet,
    /// The peers whose last frames of the epoch have exceeded the capacity.
    pub overflowed_peers: ValidatorSet,
}

impl Link {
    /// Removes the frames up to `epoch`, and returns the events of that epoch. The first connection is open.
    fn take_events(&mut self, epoch: u64, is_connected: bool) -> Vec<EarlyEvent> {
        let (mut events, mut connection) = (Vec::new(), None);
        for early in self.frames.extract_if(.., |early| early.epoch <= epoch) {
            if early.epoch < epoch {
                continue;
            }
            if connection
                .replace(early.connection)
                .is_some_and(|last| last != early.connection)
            {
                events.extend([EarlyEvent::Disconnected, EarlyEvent::Connected]);
            }
            events.push(EarlyEvent::Frame(early.frame));
        }
        self.overflows = self.overflows.split_off(&epoch);
        if let Some(overflow) = self.overflows.remove(&epoch) {
            connection.get_or_insert(overflow.connection);
            let messages = overflow.summary.into_messages();
            events.extend(messages.map(|message| EarlyEvent::Summary(message.into())));
            events.extend(overflow.approval.map(EarlyEvent::Frame));
        }
        if connection.is_some_and(|last| last != self.connection) {
            events.push(EarlyEvent::Disconnected);
            events.extend(is_connected.then_some(EarlyEvent::Connected));
        }
        self.cost_bytes = self.frames.iter().map(|early| get_cost(&early.frame)).sum();
        events
    }
}

fn get_cost(frame: &ControlFrame) -> u64 {
    get_frame_cost(frame.payload.len() as u64)
}

impl EpochGate {
    pub fn new(epoch: u64, validator_count: usize) -> Self {
        Self {
            epoch,
            links: std::iter::repeat_with(Link::default)
                .take(validator_count)
                .collect(),
            connected_peers: ValidatorSet::default(),
            early_events: VecDeque::new(),
        }
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    pub fn get_connected_peers(&self) -> ValidatorSet {
        self.connected_peers
    }

    /// Returns the frame that must precede all others of this epoch on a connection.
    pub fn create_marker(&self) -> Option<ControlFrame> {
        (self.epoch > 0).then(|| ControlFrame {
            channel: ControlChannel::Epoch,
            timestamp_us: 0,
            payload: vatrena_types::encode(&self.epoch).into(),
        })
    }

    pub fn record_connection(&mut self, peer: ValidatorIndex) {
        self.connected_peers.insert(peer);
    }

    pub fn record_disconnection(&mut self, peer: ValidatorIndex) {
        self.connected_peers.remove(peer);
        let link = &mut self.links[peer];
        link.epoch = 0;
        link.connection += 1;
    }

    /// Returns `frame` if it is of the own epoch, and no marker.
    pub fn admit_frame(
        &mut self,
        peer: ValidatorIndex,
        mut frame: ControlFrame,
        capacity_bytes: u64,
    ) -> Option<ControlFrame> {
        let link = &mut self.links[peer];
        if frame.channel == ControlChannel::Epoch {
            link.epoch = link.epoch.max(decode(&frame.payload).unwrap_or(0));
            return None;
        }
        if link.epoch <= self.epoch {
            return (link.epoch == self.epoch).then_some(frame);
        }
        // The copy releases the buffer of the connection.
        frame.payload = frame.payload.to_vec().into();
        let (epoch, connection) = (link.epoch, link.connection);
        // A summary is handled after all frames of its epoch, so none may follow it.
        let is_summarized =
            epoch > self.epoch + MAX_EPOCH_LEAD || link.overflows.contains_key(&epoch);
        link.cost_bytes += if is_summarized { 0 } else { get_cost(&frame) };
        if is_summarized || link.cost_bytes > capacity_bytes {
            let overflow = link.overflows.entry(epoch).or_insert_with(|| Overflow {
                connection,
                ..Overflow::default()
            });
            if frame.channel == ControlChannel::Change {
                overflow.approval.get_or_insert(frame);
            } else if frame.channel == ControlChannel::Consensus
                && let Ok(message) = Message::decode_bounded(&frame.payload, MAX_VALIDATORS)
            {
                overflow.summary.add_message(message);
            }
            if link.overflows.len() > 2 * OUTER_SUMMARY_COUNT
                && let Some(&middle_epoch) = link.overflows.keys().nth(OUTER_SUMMARY_COUNT)
            {
                link.overflows.remove(&middle_epoch);
            }
        } else {
            link.frames.push(EarlyFrame {
                epoch,
                connection,
                frame,
            });
        }
        None
    }

    /// The connections that the change ends must be recorded as closed.
    pub fn enter_epoch(&mut self, committee: &Committee) -> EntryLinks {
        let previous_epoch = std::mem::replace(&mut self.epoch, committee.get_epoch());
        let joining_voters = committee.list_joining_voters_since(previous_epoch);
        self.links.resize_with(committee.get_size(), Link::default);
        let mut entry = EntryLinks {
            connected_peers: self.connected_peers,
            overflowed_peers: ValidatorSet::default(),
        };
        for (peer, link) in ValidatorIndex::enumerate(&mut self.links) {
            // The closed connections of such a peer may have been those of a retired key.
            if joining_voters.contains(peer) || committee.get_key(peer).is_none() {
                link.frames
                    .retain(|early| early.connection == link.connection);
                (link.overflows).retain(|_, overflow| overflow.connection == link.connection);
            }
            if link.overflows.contains_key(&self.epoch) {
                entry.overflowed_peers.insert(peer);
            }
            for event in link.take_events(self.epoch, self.connected_peers.contains(peer)) {
                entry.connected_peers.insert(peer);
                self.early_events.push_back((peer, event));
            }
        }
        entry
    }

    pub fn has_early_events(&self) -> bool {
        !self.early_events.is_empty()
    }

    pub fn pop_early_event(&mut self) -> Option<(ValidatorIndex, EarlyEvent)> {
        self.early_events.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use vatrena_consensus::{Blame, SignedProposal, VoteCertificate};
    use vatrena_types::{
        BlockRef, ChangeAction, Digest, Height, MemberStatus, ParameterName, Proposal, Vote,
        testing::{TestNetwork, derive_key, parse_account},
    };

    use super::*;

    const PEER: ValidatorIndex = ValidatorIndex(1);
    const SET_INTERVAL: ChangeAction = ChangeAction::SetParameter {
        name: ParameterName::BlockIntervalMs,
        value: 60,
    };

    struct Subject {
        gate: EpochGate,
        network: TestNetwork,
        capacity_bytes: u64,
    }

    fn create_frame(number: u64) -> ControlFrame {
        ControlFrame {
            channel: ControlChannel::Consensus,
            timestamp_us: number,
            payload: Default::default(),
        }
    }

    impl Subject {
        fn new() -> Self {
            let mut gate = EpochGate::new(0, 5);
            gate.record_connection(PEER);
            Self {
                gate,
                network: TestNetwork::new(5),
                capacity_bytes: u64::MAX,
            }
        }

        /// Receives the marker of `epoch` and the frame `number`, and returns whether that is admitted at once.
        fn receive_frame(&mut self, epoch: u64, number: u64) -> bool {
            let marker = EpochGate::new(epoch, 0).create_marker().unwrap();
            assert_eq!(
                self.gate.admit_frame(PEER, marker, self.capacity_bytes),
                None
            );
            self.gate
                .admit_frame(PEER, create_frame(number), self.capacity_bytes)
                .is_some()
        }

        fn enter_epoch(&mut self, action: ChangeAction) -> (EntryLinks, Vec<EarlyEvent>) {
            let height = self.network.committee.get_first_height() + 10;
            self.network
                .apply_change(vec![action], height, Height::into(height));
            let links = self.gate.enter_epoch(&self.network.committee);
            let events = std::iter::from_fn(|| self.gate.pop_early_event());
            (links, events.map(|(_, event)| event).collect())
        }
    }

    #[test]
    fn each_frame_is_admitted_in_its_own_epoch_only() {
        let mut subject = Subject::new();
        assert!(!subject.receive_frame(1, 1) && !subject.receive_frame(2, 2));
        for number in [1, 2] {
            assert_eq!(
                subject.enter_epoch(SET_INTERVAL).1,
                [EarlyEvent::Frame(create_frame(number))]
            );
        }
        assert!(subject.receive_frame(2, 3));
        subject.enter_epoch(SET_INTERVAL);
        assert!(!subject.receive_frame(2, 4));
        assert_eq!(subject.enter_epoch(SET_INTERVAL).1, []);
    }

    #[test]
    fn frames_of_closed_connections_are_kept() {
        use EarlyEvent::*;
        let mut subject = Subject::new();
        subject.receive_frame(1, 1);
        subject.gate.record_disconnection(PEER);
        subject.gate.record_connection(PEER);
        subject.receive_frame(1, 2);
        subject.gate.record_disconnection(PEER);
        let (links, events) = subject.enter_epoch(SET_INTERVAL);
        assert!(links.connected_peers.contains(PEER));
        let [first, second] = [1, 2].map(|number| Frame(create_frame(number)));
        assert_eq!(
            events,
            [first, Disconnected, Connected, second, Disconnected]
        );
    }

    #[test]
    fn frames_of_a_retired_key_or_member_are_dropped() {
        let (member, key) = (
            parse_account("member-1"),
            derive_key("new").get_public_key(),
        );
        for action in [
            ChangeAction::SetTransportKey { member, key },
            ChangeAction::SetStatus {
                member,
                status: MemberStatus::Removed,
            },
        ] {
            let mut subject = Subject::new();
            subject.receive_frame(1, 1);
            subject.gate.record_disconnection(PEER);
            assert_eq!(subject.enter_epoch(action), Default::default());
        }
    }

    #[test]
    fn peer_above_the_capacity_is_reported_and_keeps_its_first_frames() {
        let mut subject = Subject::new();
        subject.capacity_bytes = get_cost(&create_frame(1));
        subject.receive_frame(1, 1);
        subject.receive_frame(1, 2);
        let (links, events) = subject.enter_epoch(SET_INTERVAL);
        assert!(links.overflowed_peers.contains(PEER));
        assert_eq!(events, [EarlyEvent::Frame(create_frame(1))]);
        assert!(
            subject
                .enter_epoch(SET_INTERVAL)
                .0
                .overflowed_peers
                .is_empty()
        );
    }

    #[test]
    fn frames_of_a_false_distant_epoch_affect_no_entry() {
        let mut subject = Subject::new();
        subject.capacity_bytes = get_cost(&create_frame(1));
        subject.receive_frame(u64::MAX, 1);
        subject.receive_frame(u64::MAX, 2);
        subject.gate.record_disconnection(PEER);
        subject.gate.record_connection(PEER);
        subject.receive_frame(1, 3);
        let (links, events) = subject.enter_epoch(SET_INTERVAL);
        assert!(links.overflowed_peers.is_empty());
        assert_eq!(events, [EarlyEvent::Frame(create_frame(3))]);
    }

    #[test]
    fn summaries_of_the_next_and_of_the_latest_epochs_are_kept_however_far_ahead_a_peer_is() {
        const LAST_EPOCH: u64 = 40;
        let mut subject = Subject::new();
        subject.capacity_bytes = 0;
        (1..=LAST_EPOCH).for_each(|epoch| _ = subject.receive_frame(epoch, epoch));
        let kept_epochs = (1..=LAST_EPOCH).filter(|_| {
            let (links, _) = subject.enter_epoch(SET_INTERVAL);
            links.overflowed_peers.contains(PEER)
        });
        assert_eq!(
            Vec::from_iter(kept_epochs),
            Vec::from_iter((1..=8).chain(33..=LAST_EPOCH))
        );
    }

    #[test]
    fn no_frame_overtakes_the_summary_of_its_epoch() {
        let mut subject = Subject::new();
        subject.capacity_bytes = get_cost(&create_frame(1));
        subject.receive_frame(1, 1);
        subject.receive_frame(2, 2);
        subject.enter_epoch(SET_INTERVAL);
        subject.receive_frame(2, 3);
        assert_eq!(subject.enter_epoch(SET_INTERVAL).1, []);
    }

    #[test]
    fn highest_blames_lock_and_echo_outlast_an_overflow_and_their_connection() {
        let mut subject = Subject::new();
        subject.capacity_bytes = 0;
        subject.receive_frame(1, 1);
        let create_messages = |network: &TestNetwork, number| {
            let block = BlockRef {
                view: 7,
                round: number,
                height: Height(number),
                hash: Digest::ZERO,
            };
            let signature = network.signers[0].sign_statement(&Proposal(block));
            let proposal = SignedProposal { block, signature };
            [
                Message::BlameCertificate(network.certify_statement(Blame { view: number }).into()),
                Message::Lock(VoteCertificate::Ordinary(
                    network.certify_statement(Vote(block)).into(),
                )),
                Message::FarProposal(proposal),
                Message::Echo {
                    proposal,
                    finalized_height: Height(0),
                    fast_vote: None,
                },
            ]
        };
        let messages = [1, 3, 2].map(|number| create_messages(&subject.network, number));
        for message in messages.iter().flatten() {
            let frame = ControlFrame {
                payload: message.encode_bounded(5).unwrap().into(),
                ..create_frame(0)
            };
            subject.gate.admit_frame(PEER, frame, 0);
        }
        subject.gate.record_disconnection(PEER);
        let summary = messages[1][..3]
            .iter()
            .map(|message| EarlyEvent::Summary(message.clone().into()));
        let expected = Vec::from_iter(summary.chain([EarlyEvent::Disconnected]));
        assert_eq!(subject.enter_epoch(SET_INTERVAL).1, expected);
    }
}
