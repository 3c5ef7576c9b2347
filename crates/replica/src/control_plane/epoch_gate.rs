//! Separates the epochs on control connections that outlive them (E8 of `docs/epochs.md`).
//!
//! Validators enter an epoch at different times. The frames of a peer that is ahead wait here, as they would in
//! the socket during a stall, and those of a peer that is behind are dropped.

use vatrena_types::{ValidatorIndex, ValidatorSet, decode};

use super::{ControlChannel, ControlFrame, budget::get_frame_cost};

#[derive(Debug, Default)]
struct Link {
    epoch: u64,
    /// All that followed the marker of `epoch`, which is a later one than the own. That includes further markers.
    frames: Vec<ControlFrame>,
    /// Includes the frames that were dropped above the capacity.
    cost_bytes: u64,
}

/// What the connections had received for an epoch before this validator entered it.
#[derive(Debug, Default)]
pub(super) struct EarlyInput {
    pub frames: Vec<(ValidatorIndex, ControlFrame)>,
    /// The peers that have exceeded the capacity.
    pub overflowed_peers: ValidatorSet,
}

#[derive(Debug)]
pub(super) struct EpochGate {
    epoch: u64,
    links: Vec<Link>,
    connected_peers: ValidatorSet,
}

impl EpochGate {
    pub fn new(epoch: u64, validator_count: usize) -> Self {
        let mut gate = Self {
            epoch,
            links: Vec::new(),
            connected_peers: ValidatorSet::default(),
        };
        gate.links.resize_with(validator_count, Link::default);
        gate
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

    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.links[peer] = Link::default();
        self.connected_peers.remove(peer);
        if is_connected {
            self.connected_peers.insert(peer);
        }
    }

    /// Returns `frame` if it is of the own epoch, and no marker.
    pub fn admit_frame(
        &mut self,
        peer: ValidatorIndex,
        mut frame: ControlFrame,
        capacity_bytes: u64,
    ) -> Option<ControlFrame> {
        let link = &mut self.links[peer];
        if link.epoch > self.epoch {
            link.cost_bytes += get_frame_cost(frame.payload.len() as u64);
            if link.cost_bytes <= capacity_bytes {
                // The copy releases the buffer of the connection.
                frame.payload = frame.payload.to_vec().into();
                link.frames.push(frame);
            }
        } else if frame.channel == ControlChannel::Epoch {
            link.epoch = link.epoch.max(decode(&frame.payload).unwrap_or(0));
        } else if link.epoch == self.epoch {
            return Some(frame);
        }
        None
    }

    pub fn enter_epoch(
        &mut self,
        epoch: u64,
        validator_count: usize,
        capacity_bytes: u64,
    ) -> EarlyInput {
        self.epoch = epoch;
        self.links.resize_with(validator_count, Link::default);
        let mut input = EarlyInput::default();
        for (peer, link) in
            ValidatorIndex::enumerate(&mut self.links).filter(|(_, link)| link.epoch <= epoch)
        {
            let (frames, cost_bytes) = (
                std::mem::take(&mut link.frames),
                std::mem::take(&mut link.cost_bytes),
            );
            if cost_bytes > capacity_bytes {
                input.overflowed_peers.insert(peer);
            } else {
                input
                    .frames
                    .extend(frames.into_iter().map(|frame| (peer, frame)));
            }
        }
        input
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ValidatorIndex = ValidatorIndex(1);

    /// Returns the marker of `epoch`, and one message of that epoch.
    fn create_frames(epoch: u64) -> [ControlFrame; 2] {
        let marker = EpochGate::new(epoch, 2).create_marker().unwrap();
        [
            marker.clone(),
            ControlFrame {
                channel: ControlChannel::Consensus,
                ..marker
            },
        ]
    }

    fn admit_frames(
        gate: &mut EpochGate,
        frames: impl IntoIterator<Item = ControlFrame>,
    ) -> Vec<ControlFrame> {
        frames
            .into_iter()
            .filter_map(|frame| gate.admit_frame(PEER, frame, u64::MAX))
            .collect()
    }

    #[test]
    fn each_early_frame_is_admitted_in_its_own_epoch() {
        let mut gate = EpochGate::new(0, 2);
        assert_eq!(
            admit_frames(&mut gate, [1, 2].map(create_frames).concat()),
            []
        );
        for epoch in [1, 2] {
            let early = gate.enter_epoch(epoch, 2, u64::MAX).frames.into_iter();
            assert_eq!(
                admit_frames(&mut gate, early.map(|(_, frame)| frame)),
                create_frames(epoch)[1..]
            );
        }
    }

    #[test]
    fn frames_of_an_earlier_epoch_are_dropped() {
        assert_eq!(
            admit_frames(&mut EpochGate::new(2, 2), create_frames(1)),
            []
        );
    }

    #[test]
    fn peer_above_the_capacity_is_reported() {
        let mut gate = EpochGate::new(0, 2);
        for frame in create_frames(1) {
            gate.admit_frame(PEER, frame, 1);
        }
        assert!(gate.enter_epoch(1, 2, 1).overflowed_peers.contains(PEER));
    }
}
