//! The leader's choice of what to poll (A2).

use std::collections::{BTreeMap, VecDeque};

use vatrena_types::{BatchId, BlockHeader, ValidatorIndex};

/// The newest batch may be a little too early for a poll; the one before it then is not.
const MAX_EARLY_TIPS_PER_LANE: usize = 2;
/// An early tip that fails this many polls waits for its ordinary announcement.
const MAX_POLLS_PER_EARLY_TIP: u8 = 2;

#[derive(Debug, Clone, Default)]
struct Lane {
    /// The greatest height that is proposed or certified.
    covered_height: u64,
    announced: Option<BatchId>,
    /// Once polled, an announced batch stays until it is certified. Otherwise false acknowledgements
    /// could cover every batch at once, and each poll would name one that honest validators do not hold yet.
    polled: Option<BatchId>,
    /// With the number of polls that named each. The oldest is first.
    early: VecDeque<(BatchId, u8)>,
}

/// The content of one poll, in ascending order, and whether the poll waits for each candidate.
pub(crate) type Selection = BTreeMap<BatchId, bool>;

#[derive(Debug)]
pub(crate) struct Candidates {
    lanes: Vec<Lane>,
    /// Whether some lane may have a candidate.
    is_pending: bool,
}

impl Candidates {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: vec![Lane::default(); lane_count],
            is_pending: false,
        }
    }

    pub fn is_pending(&self) -> bool {
        self.is_pending
    }

    /// Returns whether `tip` is above everything proposed or certified in its lane.
    pub fn needs_tip(&self, tip: &BatchId) -> bool {
        tip.height > self.lanes[usize::from(tip.lane)].covered_height
    }

    pub fn insert_announced_tip(&mut self, tip: BatchId) {
        if self.needs_tip(&tip) {
            let lane = &mut self.lanes[usize::from(tip.lane)];
            // An announcement that is not higher withdraws the polled batch.
            lane.polled.take_if(|polled| polled.height >= tip.height);
            lane.announced = Some(tip);
            self.is_pending = true;
        }
    }

    pub fn insert_early_tip(&mut self, tip: BatchId) {
        if self.needs_tip(&tip) {
            let lane = &mut self.lanes[usize::from(tip.lane)];
            if lane.early.len() == MAX_EARLY_TIPS_PER_LANE {
                lane.early.pop_front();
            }
            lane.early.push_back((tip, 0));
            self.is_pending = true;
        }
    }

    pub fn withdraw_lane(&mut self, lane: ValidatorIndex) {
        let lane = &mut self.lanes[usize::from(lane)];
        *lane = Lane {
            covered_height: lane.covered_height,
            ..Lane::default()
        };
    }

    /// Drops the candidates of `lane` up to `height`, which is now proposed or certified.
    pub fn cover_lane(&mut self, lane: ValidatorIndex, height: u64) {
        let lane = &mut self.lanes[usize::from(lane)];
        lane.covered_height = height;
        lane.announced.take_if(|tip| tip.height <= height);
        lane.polled.take_if(|tip| tip.height <= height);
        lane.early.retain(|(tip, _)| tip.height > height);
    }

    pub fn cover_block(&mut self, header: &BlockHeader) {
        for (lane, entry) in (0..).zip(&header.lanes) {
            self.cover_lane(lane, entry.height);
        }
    }

    /// Selects one announced batch of every lane, and fills the rest of `capacity` with early tips:
    /// the oldest of each lane first, in an order of lanes that rotates with `round`.
    pub fn select_candidates(
        &mut self,
        capacity: usize,
        round: u64,
        is_live: impl Fn(ValidatorIndex) -> bool,
    ) -> Selection {
        let mut selection = Selection::new();
        for (owner, lane) in (0..).zip(&mut self.lanes) {
            if lane.polled.is_some() && !is_live(owner) {
                (lane.polled, lane.announced) = (None, None);
            }
            lane.polled = lane.polled.or(lane.announced);
            selection.extend(lane.polled.map(|tip| (tip, true)));
            lane.early
                .retain(|(_, poll_count)| *poll_count < MAX_POLLS_PER_EARLY_TIP);
        }
        let first_lane = (round % self.lanes.len() as u64) as usize;
        for position in 0..MAX_EARLY_TIPS_PER_LANE {
            for lane in (first_lane..self.lanes.len()).chain(0..first_lane) {
                if let Some((tip, poll_count)) = self.lanes[lane].early.get_mut(position)
                    && selection.len() < capacity
                {
                    *poll_count += 1;
                    selection.entry(*tip).or_insert(false);
                }
            }
        }
        self.is_pending = !selection.is_empty();
        selection
    }
}
