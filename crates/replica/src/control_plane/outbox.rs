//! Keeps the output to each peer within its send limit (S5), and holds barriers behind waiting frames.

use std::{collections::VecDeque, time::Duration};

use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{ValidatorIndex, ValidatorSet};

use super::{ControlChannel, ControlFrame, ControlIo, ENVELOPE_BYTES, budget::get_frame_cost};

/// A peer's queue holds this many bursts, which is more than the longest state.
const QUEUE_BURST_COUNT: u64 = 16;

#[derive(Debug)]
struct Link {
    limiter: RateLimiter,
    /// With their sequence numbers.
    queue: VecDeque<(u64, ControlFrame)>,
    queued_cost: u64,
}

#[derive(Debug)]
pub(super) struct Outbox {
    links: Vec<Link>,
    /// The frames of this iteration, with their recipients and deadlines.
    new_frames: Vec<(ValidatorSet, ControlFrame, Option<Duration>)>,
    /// The peers whose queues are not empty.
    backlogged: ValidatorSet,
    next_sequence: u64,
}

fn get_cost(frame: &ControlFrame) -> u64 {
    get_frame_cost((ENVELOPE_BYTES + frame.payload.len()) as u64)
}

impl Outbox {
    pub fn new(limit: RateLimit, validator_count: usize) -> Self {
        let mut outbox = Self {
            links: Vec::new(),
            new_frames: Vec::new(),
            backlogged: ValidatorSet::default(),
            next_sequence: 0,
        };
        outbox.set_limit(Duration::ZERO, limit, validator_count);
        outbox
    }

    /// `validator_count` must not decrease.
    pub fn set_limit(&mut self, now: Duration, limit: RateLimit, validator_count: usize) {
        for link in &mut self.links {
            link.limiter.set_limit(now, limit);
        }
        self.links.resize_with(validator_count, || Link {
            limiter: RateLimiter::new(limit),
            queue: VecDeque::new(),
            queued_cost: 0,
        });
    }

    pub fn push_frame(
        &mut self,
        recipients: ValidatorSet,
        frame: ControlFrame,
        deadline: Option<Duration>,
    ) {
        self.new_frames.push((recipients, frame, deadline));
    }

    /// Drops the frames for a closed connection. The limit outlasts it, as the receiver's does.
    pub fn clear_link(&mut self, peer: ValidatorIndex) {
        self.backlogged.remove(peer);
        self.links[peer].queue.clear();
        self.links[peer].queued_cost = 0;
        for (recipients, ..) in &mut self.new_frames {
            recipients.remove(peer);
        }
    }

    /// Returns the sequence number of the next frame that is pushed.
    pub fn get_end_sequence(&self) -> u64 {
        self.next_sequence + self.new_frames.len() as u64
    }

    /// Returns whether every frame below `end_sequence` has been passed to the transport.
    pub fn has_released(&self, end_sequence: u64) -> bool {
        let mut first_frames =
            (self.backlogged.iter()).flat_map(|peer| self.links[peer].queue.front());
        end_sequence <= self.next_sequence
            && first_frames.all(|(sequence, _)| *sequence >= end_sequence)
    }

    /// Returns when the next waiting frame is within its limit.
    pub fn get_next_deadline(&self) -> Duration {
        let ready_times = self.backlogged.iter().filter_map(|peer| {
            let link = &self.links[peer];
            Some((link.limiter).get_ready_time(get_cost(&link.queue.front()?.1)))
        });
        ready_times.min().unwrap_or(Duration::MAX)
    }

    /// Passes on the frames that are within the limits at `now`, in order, and queues the others.
    /// Returns the peers whose queues have overflowed.
    pub fn release_frames(&mut self, io: &mut impl ControlIo, now: Duration) -> ValidatorSet {
        for peer in self.backlogged.iter() {
            let link = &mut self.links[peer];
            while let Some((_, frame)) = (link.queue)
                .pop_front_if(|(_, frame)| link.limiter.try_consume_tokens(now, get_cost(frame)))
            {
                link.queued_cost -= get_cost(&frame);
                io.send_frame(ValidatorSet::from_iter([peer]), frame, None);
            }
            if link.queue.is_empty() {
                self.backlogged.remove(peer);
            }
        }
        let mut overflowed = ValidatorSet::default();
        for (recipients, frame, deadline) in self.new_frames.drain(..) {
            let (cost, mut admitted) = (get_cost(&frame), ValidatorSet::default());
            for peer in recipients.iter() {
                let link = &mut self.links[peer];
                let burst_cost = link.limiter.get_limit().get_burst_tokens();
                // Peers fetch missing signatures on results, and a later round replaces a lost one, so
                // neither delays consensus.
                if matches!(
                    frame.channel,
                    ControlChannel::Execution | ControlChannel::Freshness
                ) && link.limiter.get_available_tokens(now) < burst_cost / 2
                {
                    continue;
                }
                if link.queue.is_empty() && link.limiter.try_consume_tokens(now, cost) {
                    admitted.insert(peer);
                    continue;
                }
                link.queue.push_back((self.next_sequence, frame.clone()));
                link.queued_cost += cost;
                self.backlogged.insert(peer);
                if link.queued_cost > QUEUE_BURST_COUNT * burst_cost {
                    overflowed.insert(peer);
                }
            }
            self.next_sequence += 1;
            if !admitted.is_empty() {
                io.send_frame(admitted, frame, deadline);
            }
        }
        overflowed
    }
}
