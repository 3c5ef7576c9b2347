//! Which source to ask for a batch, and whether to ask a further one.

use vatrena_types::{BatchId, PeerIndex};

use super::{Environment, Fetcher, Pace, RELIABILITY_SMOOTHING, Request};
use crate::{budget::MAX_QUEUE_TIME, intake::Sender, need::Purpose};

/// A source that has not claimed a batch is this much less likely to answer. A further source is
/// asked at once only if it is more than this much likelier than each one that has been.
const LIKELIHOOD_RATIO: f64 = 2.0;
/// Bounds the cost of a source, so that one which has recovered is asked again in the end.
const MIN_LIKELIHOOD: f64 = 1.0 / 64.0;

#[derive(Debug, Clone, Copy)]
pub(super) struct Choice {
    pub peer: PeerIndex,
    pub likelihood: f64,
    /// Whether the source has reported that it stores the batch.
    pub is_claimed: bool,
}

impl Fetcher {
    /// Returns the likelihood that a further source of `request` must exceed.
    pub(super) fn get_min_likelihood(&self, request: &Request) -> f64 {
        // A node that is far behind lacks the capacity for a second copy, unless the first is improbable.
        let allows_hedge = |ticket| {
            let attempt = &self.attempts[ticket];
            attempt.pace == Pace::Urgent || attempt.likelihood < RELIABILITY_SMOOTHING
        };
        let is_awaited = request.need.is_awaited() && request.tickets.iter().all(allows_hedge);
        // Attempts double while sources that seemed reliable fail, so f of them cost log f timeouts.
        let is_widened = is_awaited && request.tickets.len() + 1 < request.unexpected_failure_count;
        if request.tickets.is_empty() || is_widened {
            0.0
        } else if is_awaited {
            let likelihoods = request
                .tickets
                .iter()
                .map(|ticket| self.attempts[ticket].likelihood);
            LIKELIHOOD_RATIO * likelihoods.fold(0.0, f64::max)
        } else {
            1.0
        }
    }

    /// Returns the next source for an open request, among the responsive `sources`.
    pub(super) fn select_source(
        &self,
        environment: &mut Environment,
        sources: &[PeerIndex],
        id: BatchId,
    ) -> Option<Choice> {
        let (now, peers, request) = (environment.now, environment.peers, &self.requests[&id]);
        let attempts = || request.tickets.iter().map(|ticket| &self.attempts[ticket]);
        let min_likelihood = self.get_min_likelihood(request);
        let is_available = |&peer: &PeerIndex| {
            let serves_ordered_batch = request.need.is_ordered();
            let sender = Sender {
                peer,
                serves_ordered_batch,
            };
            request
                .failures
                .get(&peer)
                .is_none_or(|failure| failure.1 <= now)
                && attempts().all(|attempt| attempt.peer != peer)
                && !environment.intake.is_banned(now, sender, id.lane)
        };

        // Once the announcements are flowing, a peer that has sent none lacks the batch, unless one was lost.
        let median_round_trip = peers.get_median_round_trip();
        let is_announced = !environment.is_follower
            && !request.need.is_catch_up()
            && now >= environment.statuses.subscribe_to_lane(now, id.lane) + median_round_trip;
        let announcers = environment.statuses.get_announcers(id);
        let create_choice = |peer: PeerIndex| {
            let validator = peer.to_validator(self.ancestors.len());
            let is_announcer = validator.is_some_and(|validator| announcers.contains(validator));
            let has_block =
                |height| environment.statuses.get_assembled_height(peer) >= Some(height);
            let (is_claimed, guess_factor) = match request.need.purpose {
                Purpose::Ordered { block_height, .. } => (
                    is_announcer || has_block(block_height),
                    if is_announced {
                        MIN_LIKELIHOOD
                    } else {
                        1.0 / LIKELIHOOD_RATIO
                    },
                ),
                Purpose::Backfill | Purpose::Repair => (false, 1.0),
                // It may not exist at all, so nobody else is asked on a guess.
                Purpose::Ancestor => {
                    let is_own_lane = !peers.is_source(id.lane.into());
                    let is_owner = validator == Some(id.lane)
                        || (is_own_lane && self.own_lane_holder == Some(peer));
                    // An honest owner has it for certain, while f announcements may be false.
                    (
                        is_owner || request.block_height.is_some_and(has_block),
                        f64::from(u8::from(is_announcer)) / LIKELIHOOD_RATIO,
                    )
                }
            };
            let factor = match request.get_referrer(peer) {
                _ if is_claimed => 1.0,
                Some(referrer) => (self.reliabilities[referrer] / RELIABILITY_SMOOTHING)
                    .min(1.0)
                    .max(guess_factor),
                None => guess_factor,
            };
            let likelihood = factor * self.reliabilities[peer].max(MIN_LIKELIHOOD);
            (likelihood > min_likelihood).then_some(Choice {
                peer,
                likelihood,
                is_claimed,
            })
        };
        // Claiming a short round trip gains a bounded factor.
        let get_cost = |choice: &Choice| {
            let round_trip =
                peers.get_round_trip(choice.peer).max(median_round_trip / 2) + MAX_QUEUE_TIME;
            let backlog = self.idle_times[choice.peer].saturating_sub(now);
            let failure_count = request
                .failures
                .get(&choice.peer)
                .map_or(0, |failure| failure.0);
            round_trip.as_secs_f64()
                * (1.0 + backlog.div_duration_f64(2 * MAX_QUEUE_TIME))
                * LIKELIHOOD_RATIO.powf(f64::from(failure_count))
                / choice.likelihood
        };
        (sources.iter().copied().filter_map(create_choice))
            .filter(|choice| is_available(&choice.peer))
            .map(|choice| (get_cost(&choice), choice))
            .min_by(|left, right| left.0.total_cmp(&right.0))
            .map(|(_, choice)| choice)
    }
}
