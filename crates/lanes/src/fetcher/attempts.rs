//! One request at one source: its range, its timeout, and what its ending says about the source.

use std::time::Duration;

use vatrena_types::{BatchId, Digest, PeerIndex, ValidatorIndex};

use super::{
    Environment, Fetcher, MAX_ANCESTOR_REQUESTS, MAX_RETRY_DELAY, Pace, RELIABILITY_SMOOTHING,
    selection::Choice,
};
use crate::{
    BatchRange, Cause, Ticket,
    budget::{MAX_CATCH_UP_QUEUE_TIME, MAX_QUEUE_TIME, READ_TIME, get_queue_time},
    message::MAX_LIST_LENGTH,
};

/// The expected size of a range. The ranges of one lane in one block take a round trip each, since
/// only a child names the next digest.
const RANGE_BYTES: u64 = 256 << 10;
/// The same for a source that has been completing its ranges, and for old blocks.
const LONG_RANGE_BYTES: u64 = 2 << 20;
/// An answer may wait in its source's send queue, which drains at a rate that varies. So an attempt for an
/// old block outlasts its timeout, by at most [`MAX_EXTENSION`], while the source has sent an answer that
/// precedes it in that queue within this time.
const MAX_ANSWER_INTERVAL: Duration = Duration::from_secs(2);
const MAX_EXTENSION: Duration = Duration::from_secs(4);

/// It outlives its request, so that a source is judged even if another one was faster.
#[derive(Debug)]
pub(super) struct Attempt {
    pub peer: PeerIndex,
    /// The key of its request, which moves down as the range arrives.
    pub id: BatchId,
    pub first_height: u64,
    /// The estimated probability of an answer.
    pub likelihood: f64,
    is_claimed: bool,
    pub pace: Pace,
    charged_bytes: u64,
    started_at: Duration,
    /// Without any extension.
    deadline: Duration,
    /// The source that named this one. It shares the credit for a success.
    referrer: Option<PeerIndex>,
}

/// How far a source has answered.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Progress {
    answered_at: Duration,
    /// The start of the latest attempt with [`Pace::Live`], and with [`Pace::CatchUp`], that it has completed.
    live_start: Duration,
    catch_up_start: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Ending {
    LastBatch,
    Declined,
    /// Declined, with the names of holders.
    Referred,
    TimedOut,
    Disconnected,
}

impl Fetcher {
    /// Handles an answer with a batch at `height`, after [`Self::continue_request`].
    pub fn handle_answer(&mut self, now: Duration, peer: PeerIndex, ticket: Ticket, height: u64) {
        let Some(attempt) = (self.attempts.get(&ticket)).filter(|attempt| attempt.peer == peer)
        else {
            return;
        };
        let progress = &mut self.progresses[peer];
        progress.answered_at = now;
        if height <= attempt.first_height {
            match attempt.pace {
                Pace::Urgent => {}
                Pace::Live => progress.live_start = attempt.started_at,
                Pace::CatchUp => progress.catch_up_start = attempt.started_at,
            }
            self.end_attempt(now, peer, ticket, Ending::LastBatch);
        }
    }

    /// Returns whether the answer for an expired `attempt` is probably in its source's send queue. A source
    /// that withholds one range and sends later ones gains no time.
    fn is_answer_queued(&self, now: Duration, attempt: &Attempt) -> bool {
        let progress = &self.progresses[attempt.peer];
        let latest_start = match attempt.pace {
            Pace::Urgent => {
                return now < attempt.deadline + self.queue_delays.get_timeout_extension();
            }
            Pace::Live => progress.live_start,
            Pace::CatchUp => progress.catch_up_start,
        };
        now < attempt.deadline + MAX_EXTENSION
            && now < progress.answered_at + MAX_ANSWER_INTERVAL
            && latest_start <= attempt.started_at + MAX_CATCH_UP_QUEUE_TIME
    }

    pub fn handle_refusal(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        ticket: Ticket,
        holders: &[ValidatorIndex],
    ) {
        let mut ending = Ending::Declined;
        if let Some(attempt) = self
            .attempts
            .get(&ticket)
            .filter(|attempt| attempt.peer == peer)
            && !holders.is_empty()
            && let Some(request) = self.requests.get_mut(&attempt.id)
        {
            request.referral = Some((peer, holders.iter().map(|&holder| holder.into()).collect()));
            ending = Ending::Referred;
        }
        self.end_attempt(now, peer, ticket, ending);
    }

    pub fn handle_disconnection(&mut self, now: Duration, peer: PeerIndex) {
        for ticket in self.pending.remove_peer(peer) {
            self.end_attempt(now, peer, ticket, Ending::Disconnected);
        }
    }

    /// Ends or extends the attempts whose deadline is at most `read_time`.
    pub(super) fn expire_attempts(&mut self, now: Duration, read_time: Duration) {
        while let Some((peer, ticket)) = self.pending.pop_expired(read_time) {
            if self.is_answer_queued(read_time, &self.attempts[&ticket]) {
                (self.pending).add_request(peer, ticket, read_time + MAX_QUEUE_TIME, 0);
            } else {
                self.end_attempt(now, peer, ticket, Ending::TimedOut);
            }
        }
    }

    /// Returns what to ask for.
    pub(super) fn start_attempt(
        &mut self,
        environment: &mut Environment,
        id: BatchId,
        (choice, pace): (Choice, Pace),
        get_gap: impl Fn(BatchId, u64) -> BatchRange,
    ) -> (Ticket, BatchRange) {
        let (now, mut request) = (environment.now, self.take_request(&id).expect("it is open"));
        let (need, batch_bytes) = (request.need, self.pacer.get_batch_bytes(id.lane));
        // The ranges are aligned, so that validators that lack the same batches request the same ranges.
        let max_length =
            if need.is_catch_up() || choice.likelihood > 1.0 - 2.0 * RELIABILITY_SMOOTHING {
                (LONG_RANGE_BYTES / batch_bytes.max(1)).max(MAX_ANCESTOR_REQUESTS as u64)
            } else {
                (RANGE_BYTES / batch_bytes.max(1)).max(2)
            };
        let max_length = max_length
            .min(2 * MAX_LIST_LENGTH as u64)
            .next_power_of_two();
        let mut first_height = need.first_height;
        if id.height.saturating_sub(first_height) >= max_length {
            first_height = id.height - id.height % max_length;
        }
        // Gap by gap, a long ordered range with many gaps would take a round trip for each.
        if !need.is_ordered()
            || id.height - need.first_height.min(id.height) < MAX_ANCESTOR_REQUESTS as u64
        {
            // Another request covers the remainder, as under an owner that forks every batch.
            let lower_ids = self.requests.range(
                ..BatchId {
                    digest: Digest::ZERO,
                    ..id
                },
            );
            let lower_id = lower_ids
                .map(|(lower_id, _)| lower_id)
                .next_back()
                .filter(|lower_id| lower_id.lane == id.lane);
            first_height = first_height.max(lower_id.map_or(0, |lower_id| lower_id.height + 1));
            first_height = get_gap(id, first_height).first_height;
        }
        let range = BatchRange {
            tip: id,
            first_height,
        };
        request.report_miss(environment, get_gap(id, first_height));
        let batch_count = id.height.saturating_sub(first_height) + 1;
        let size_bytes = batch_count * batch_bytes.max(self.pacer.min_batch_bytes);
        let charged_bytes = if !need.is_ordered() {
            0
        } else if need.is_catch_up() {
            // Many sources have the block. If the best is unreliable, further requests overload them all.
            size_bytes
        } else {
            // A source that hardly ever answers must not be able to use up the pace.
            ((choice.likelihood / RELIABILITY_SMOOTHING).min(1.0) * size_bytes as f64) as u64
        };
        self.pacer.charge_estimate(now, pace, charged_bytes);
        if !request.tickets.is_empty() {
            self.traffic
                .add_bytes(Cause::Hedged, charged_bytes as usize);
        }
        let source_rate =
            self.pacer.rates.ingress / environment.peers.iter_sources().count() as f64;
        let idle_at = &mut self.idle_times[choice.peer];
        *idle_at = (now.max(*idle_at)
            + Duration::from_secs_f64(charged_bytes as f64 / source_rate))
        .min(now + MAX_CATCH_UP_QUEUE_TIME);

        let transfer_time =
            Duration::from_secs_f64(size_bytes as f64 / self.pacer.get_spare_rate(now));
        let timeout = environment.peers.get_response_timeout(choice.peer)
            + 2 * get_queue_time(pace == Pace::Urgent, Duration::ZERO)
            + 2 * transfer_time
            + batch_count as u32 * READ_TIME;
        self.attempt_serial += 1;
        let ticket = Ticket::new(
            self.attempt_serial,
            self.pacer.needs_live_priority(now, pace),
            pace != Pace::Urgent,
        );
        (self.pending).add_request(choice.peer, ticket, now + timeout, 0);
        if pace == Pace::Urgent {
            self.queue_delays.record_request(now, choice.peer, ticket);
        }
        let attempt = Attempt {
            peer: choice.peer,
            id,
            first_height,
            likelihood: choice.likelihood,
            is_claimed: choice.is_claimed,
            pace,
            charged_bytes,
            started_at: now,
            deadline: now + timeout,
            referrer: request.get_referrer(choice.peer),
        };
        self.attempts.insert(ticket, attempt);
        request.tickets.push(ticket);
        self.put_request(id, request);
        (ticket, range)
    }

    fn end_attempt(&mut self, now: Duration, peer: PeerIndex, ticket: Ticket, ending: Ending) {
        let Some((_, attempt)) = (self.attempts)
            .extract_if(ticket..=ticket, |_, attempt| attempt.peer == peer)
            .next()
        else {
            return;
        };
        self.pending.remove_request(peer, ticket);
        // Sources that are short of capacity are not asked faster for it, so the declined batches stay
        // charged. Those that arrived have been charged again, and have corrected the estimate.
        let declined_count = match ending == Ending::Declined && attempt.is_claimed {
            true => attempt.id.height.saturating_sub(attempt.first_height) + 1,
            false => 0,
        };
        let batch_bytes =
            (self.pacer.get_batch_bytes(attempt.id.lane)).max(self.pacer.min_batch_bytes);
        let declined_bytes = declined_count * batch_bytes;
        (self.pacer).refund_estimate(now, attempt.pace, attempt.charged_bytes, declined_bytes);
        let is_awaited = (self.requests.get(&attempt.id))
            .is_some_and(|request| request.tickets.contains(&ticket));
        match ending {
            Ending::Declined | Ending::Referred => self
                .traffic
                .add_bytes(Cause::Declined, attempt.charged_bytes as usize),
            Ending::TimedOut => self
                .traffic
                .add_bytes(Cause::TimedOut, attempt.charged_bytes as usize),
            Ending::LastBatch | Ending::Disconnected => {}
        }
        let reliability = &mut self.reliabilities[peer];
        match ending {
            Ending::TimedOut => *reliability /= 2.0,
            Ending::LastBatch if !is_awaited => {
                for peer in attempt.referrer.into_iter().chain([peer]) {
                    self.reliabilities[peer] +=
                        RELIABILITY_SMOOTHING * (1.0 - self.reliabilities[peer]);
                }
            }
            Ending::Declined | Ending::Referred | Ending::Disconnected if !attempt.is_claimed => {}
            _ => *reliability -= RELIABILITY_SMOOTHING * *reliability,
        }
        if is_awaited {
            let mut request = self
                .take_request(&attempt.id)
                .expect("it awaits the attempt");
            request.tickets.retain(|&other| other != ticket);
            request.resumes_at = None;
            let (failure_count, retry_at) = request.failures.entry(peer).or_default();
            *failure_count += 1;
            *retry_at = now + (*failure_count * MAX_QUEUE_TIME).min(MAX_RETRY_DELAY);
            if *failure_count == 1 && attempt.likelihood >= 2.0 * RELIABILITY_SMOOTHING {
                request.unexpected_failure_count += 1;
            }
            self.put_request(attempt.id, request);
        }
    }

    /// Stops relying on a source that has served an invalid copy of an ordered batch.
    pub fn record_invalid_answer(&mut self, peer: PeerIndex) {
        self.reliabilities[peer] = 0.0;
    }
}
