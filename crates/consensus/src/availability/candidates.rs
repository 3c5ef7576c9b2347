//! The leader's choice of what to poll (A2).
//!
//! Owners announce every batch when they seal it. The leader learns, per lane, at what age a batch
//! has reached a quorum, and polls the batches around that age. See `journal/ordering-latency.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use vatrena_types::{BatchId, BlockHeader, ValidatorIndex};

use super::poll::POLL_CANDIDATES_PER_LANE;

/// A lane whose batches take longer than this many to spread is ordered by its announcements.
const MAX_EARLY_TIPS_PER_LANE: usize = 32;
/// An early tip that fails this many polls waits for its announcement.
const MAX_POLLS_PER_EARLY_TIP: u8 = 4;
/// The predicted age falls by this much when a poll confirms it, and rises by more when one fails.
const PREDICTION_STEP: Duration = Duration::from_micros(500);

#[derive(Debug, Clone, Copy)]
struct EarlyTip {
    batch: BatchId,
    received_at: Duration,
    poll_count: u8,
}

#[derive(Debug, Clone, Default)]
struct Lane {
    /// The greatest height that is proposed or certified.
    covered_height: u64,
    announced: Option<BatchId>,
    /// Once polled, an announced batch stays until it is certified. Otherwise false acknowledgements
    /// could cover every batch at once, and each poll would name one that honest validators lack.
    polled: Option<BatchId>,
    /// The oldest is first.
    early: VecDeque<EarlyTip>,
    /// The age from which a poll of an early tip usually succeeds.
    predicted_age: Duration,
}

/// Why a batch is in a poll.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// Its owner has seen a quorum of acknowledgements, so the poll waits for it.
    Announced,
    /// An early tip of this age.
    Early(Duration),
}

/// The content of one poll, in ascending order.
pub(crate) type Selection = BTreeMap<BatchId, Origin>;

#[derive(Debug)]
pub(crate) struct Candidates {
    lanes: Vec<Lane>,
    /// No poll is worthwhile before this. It may be too early after candidates were dropped.
    due_at: Option<Duration>,
}

impl Candidates {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: vec![Lane::default(); lane_count],
            due_at: None,
        }
    }

    pub fn get_due_time(&self) -> Option<Duration> {
        self.due_at
    }

    /// Returns whether `tip` is above everything proposed or certified in its lane.
    pub fn needs_tip(&self, tip: &BatchId) -> bool {
        tip.height > self.lanes[tip.lane].covered_height
    }

    pub fn insert_announced_tip(&mut self, tip: BatchId, now: Duration) {
        if self.needs_tip(&tip) {
            let lane = &mut self.lanes[tip.lane];
            // Announcements would overtake every poll of a prediction that is too high, so no poll
            // could correct it.
            if let Some(early) = lane.early.iter().find(|early| early.batch == tip) {
                lane.predicted_age = lane.predicted_age.min(now - early.received_at);
            }
            // An announcement that is not higher withdraws the polled batch.
            lane.polled.take_if(|polled| polled.height >= tip.height);
            lane.announced = Some(tip);
            self.due_at = Some(Duration::ZERO);
        }
    }

    /// Puts `tip`, which a quorum has attested, into the next poll.
    pub fn insert_complained_tip(&mut self, tip: BatchId) {
        self.lanes[tip.lane].polled = Some(tip);
        self.due_at = Some(Duration::ZERO);
    }

    pub fn insert_early_tip(&mut self, batch: BatchId, now: Duration) {
        if self.needs_tip(&batch) {
            let lane = &mut self.lanes[batch.lane];
            if lane.early.len() == MAX_EARLY_TIPS_PER_LANE {
                lane.early.pop_front();
            }
            lane.early.push_back(EarlyTip {
                batch,
                received_at: now,
                poll_count: 0,
            });
            self.due_at = self.due_at.into_iter().chain(lane.get_due_time()).min();
        }
    }

    pub fn withdraw_lane(&mut self, lane: ValidatorIndex) {
        let lane = &mut self.lanes[lane];
        *lane = Lane {
            covered_height: lane.covered_height,
            ..Lane::default()
        };
    }

    /// Drops the candidates of `lane` up to `height`, which is now proposed or certified.
    pub fn cover_lane(&mut self, lane: ValidatorIndex, height: u64) {
        let lane = &mut self.lanes[lane];
        lane.covered_height = height;
        lane.announced.take_if(|tip| tip.height <= height);
        lane.polled.take_if(|tip| tip.height <= height);
        lane.early.retain(|tip| tip.batch.height > height);
    }

    pub fn cover_block(&mut self, header: &BlockHeader) {
        for (lane, entry) in ValidatorIndex::enumerate(&header.lanes) {
            self.cover_lane(lane, entry.height);
        }
    }

    /// Moves the prediction of `lane` towards the `age` of an early tip that contradicts it.
    pub fn record_outcome(&mut self, lane: ValidatorIndex, age: Duration, has_quorum: bool) {
        let predicted = &mut self.lanes[lane].predicted_age;
        if has_quorum {
            *predicted =
                predicted.saturating_sub(predicted.saturating_sub(age) / 4 + PREDICTION_STEP);
        } else if age >= *predicted {
            *predicted += (age - *predicted) / 2 + 4 * PREDICTION_STEP;
        }
    }

    /// Selects one announced batch per lane, and fills the poll with the lanes' early tips in turn. So a busy
    /// lane gets the capacity that the others leave. Returns nothing if no candidate is likely to have a quorum.
    /// An early tip may be `age_margin` younger than predicted.
    pub fn select_candidates(
        &mut self,
        now: Duration,
        age_margin: Duration,
        is_live: impl Fn(ValidatorIndex) -> bool,
    ) -> Selection {
        for (owner, lane) in ValidatorIndex::enumerate(&mut self.lanes) {
            if lane.polled.is_some() && !is_live(owner) {
                (lane.polled, lane.announced) = (None, None);
            }
            lane.polled = lane.polled.or(lane.announced);
            lane.early
                .retain(|tip| tip.poll_count < MAX_POLLS_PER_EARLY_TIP);
        }
        self.due_at = self.lanes.iter().filter_map(Lane::get_due_time).min();
        let mut selection = Selection::new();
        if self.due_at.is_none_or(|due_at| due_at > now) {
            return selection;
        }
        let capacity = POLL_CANDIDATES_PER_LANE * self.lanes.len();
        let mut ranked_tips = Vec::new();
        for lane in &mut self.lanes {
            selection.extend(lane.polled.map(|tip| (tip, Origin::Announced)));
            let first_rank = usize::from(lane.polled.is_some());
            ranked_tips.extend((first_rank..).zip(lane.rank_early_tips(now, age_margin)));
        }
        ranked_tips.sort_by_key(|(rank, _)| *rank);
        for (_, tip) in ranked_tips.into_iter().take(capacity - selection.len()) {
            tip.poll_count += 1;
            selection.insert(tip.batch, Origin::Early(now - tip.received_at));
        }
        selection
    }
}

impl Lane {
    /// Returns the early tips above the polled batch that are at most `age_margin` younger than predicted.
    /// The nearest to the predicted age is first.
    fn rank_early_tips(&mut self, now: Duration, age_margin: Duration) -> Vec<&mut EarlyTip> {
        let polled_height = self.polled.map_or(0, |tip| tip.height);
        let min_age = self.predicted_age.saturating_sub(age_margin);
        let mut tips: Vec<_> = (self.early.iter_mut().rev())
            .filter(|tip| tip.received_at + min_age <= now && tip.batch.height > polled_height)
            .collect();
        tips.sort_by_key(|tip| (now - tip.received_at).abs_diff(self.predicted_age));
        tips
    }

    fn get_due_time(&self) -> Option<Duration> {
        if self.polled.is_some() {
            return Some(Duration::ZERO);
        }
        self.early
            .front()
            .map(|tip| tip.received_at + self.predicted_age)
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::Digest;

    use super::*;

    #[test]
    fn announcement_lowers_a_predicted_age_that_no_poll_can_correct() {
        let lane = ValidatorIndex::default();
        let [first, second] = [1, 2].map(|height| BatchId {
            lane,
            height,
            digest: Digest::default(),
        });
        let mut candidates = Candidates::new(1);
        candidates.record_outcome(lane, Duration::from_secs(2), false);
        candidates.insert_early_tip(first, Duration::ZERO);
        candidates.insert_announced_tip(first, Duration::from_millis(30));
        candidates.cover_lane(lane, first.height);
        candidates.insert_early_tip(second, Duration::from_millis(100));
        let selection = candidates.select_candidates(
            Duration::from_millis(130),
            Duration::from_millis(5),
            |_| true,
        );
        let expected = Selection::from([(second, Origin::Early(Duration::from_millis(30)))]);
        assert_eq!(selection, expected);
    }

    /// Returns the heights per lane in a poll at 100 ms, if each lane has sealed a batch every
    /// `intervals_ms` from time 0 on, and its predicted age is 50 ms.
    fn select_heights<const N: usize>(intervals_ms: [u64; N]) -> [Vec<u64>; N] {
        let mut candidates = Candidates::new(N);
        for (lane, interval_ms) in ValidatorIndex::enumerate(&intervals_ms) {
            candidates.lanes[lane].predicted_age = Duration::from_millis(50);
            for height in 1..=100 / interval_ms {
                let digest = Digest::default();
                let batch = BatchId {
                    lane,
                    height,
                    digest,
                };
                candidates.insert_early_tip(batch, Duration::from_millis(height * interval_ms));
            }
        }
        let mut heights = [const { Vec::new() }; N];
        for batch in candidates
            .select_candidates(
                Duration::from_millis(100),
                Duration::from_millis(17),
                |_| true,
            )
            .keys()
        {
            heights[usize::from(batch.lane)].push(batch.height);
        }
        heights
    }

    #[test]
    fn busy_lane_gets_the_unused_capacity_around_its_predicted_age() {
        assert_eq!(select_heights([5, 50]), [vec![8, 9, 10, 11, 12], vec![1]]);
    }

    #[test]
    fn busy_lane_takes_no_capacity_from_another_lane() {
        assert_eq!(select_heights([5, 10]), [vec![9, 10, 11], vec![4, 5, 6]]);
    }

    #[test]
    fn predicted_age_is_normal_within_a_second_after_two_seconds_of_slow_bulk_data() {
        let (lane, convert) = (ValidatorIndex::default(), Duration::from_millis);
        let create_id = |height| BatchId {
            lane,
            height,
            digest: Digest::default(),
        };
        // A batch is sealed every 20 ms, and reaches a quorum after 50 ms, or after 450 ms if it is
        // sealed in seconds 2 and 3. Links deliver in order.
        let get_quorum_ms = |height: u64| match 20 * height {
            sealed_ms @ ..2_000 => sealed_ms + 50,
            sealed_ms @ ..4_000 => sealed_ms + 450,
            sealed_ms => (sealed_ms + 50).max(4_450),
        };
        let mut candidates = Candidates::new(1);
        let mut predicted_ages = Vec::new();
        for time_ms in (10..=5_500).step_by(10) {
            let now = convert(time_ms);
            if time_ms % 20 == 0 {
                candidates.insert_early_tip(create_id(time_ms / 20), now);
            }
            let is_acknowledged = |&height: &u64| get_quorum_ms(height) + 40 == time_ms;
            if let Some(height) = (1..=time_ms / 20).rfind(is_acknowledged) {
                candidates.insert_announced_tip(create_id(height), now);
            }
            if time_ms % 50 == 0 {
                for (batch, origin) in candidates.select_candidates(now, convert(17), |_| true) {
                    let has_quorum = get_quorum_ms(batch.height) <= time_ms;
                    if let Origin::Early(age) = origin {
                        candidates.record_outcome(lane, age, has_quorum);
                    }
                    if has_quorum {
                        candidates.cover_lane(lane, batch.height);
                    }
                }
            }
            if [4_000, 5_500].contains(&time_ms) {
                predicted_ages.push(candidates.lanes[0].predicted_age.as_millis());
            }
        }
        assert!(
            matches!(predicted_ages[..], [400..=500, ..=60]),
            "{predicted_ages:?}"
        );
    }
}
