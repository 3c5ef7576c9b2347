//! The values that need more than one observation. All of them use the monotonic clock.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use vatrena_types::Height;

use super::id_forecast::IdForecast;
use super::report::{RECENT_SECONDS, StatusReport};

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Two samples this far apart mean that the process did not run.
const MIN_PAUSE: Duration = Duration::from_secs(2);
const RECENT_WINDOW: Duration = Duration::from_secs(RECENT_SECONDS);
pub(super) const VIEW_CHANGE_WINDOW: Duration = Duration::from_secs(60);
/// A node whose last executed block is older stores ids faster than the network uses them.
const MAX_CURRENT_AGE_MS: u64 = 600_000;
/// Bounds a [`Backlog`] that does not drain.
const MAX_BACKLOG_ENTRIES: usize = 256;

/// Measures how long the oldest height, of a block or in a lane, has waited between two stages.
#[derive(Default)]
struct Backlog<H>(VecDeque<(H, Instant)>);

impl<H: Copy + Ord> Backlog<H> {
    fn measure_wait_ms(&mut self, head: H, position: H, now: Instant) -> u64 {
        let is_new =
            |&(height, time): &(H, Instant)| head > height && now >= time + SAMPLE_INTERVAL;
        if self.0.back().is_none_or(is_new) && self.0.len() < MAX_BACKLOG_ENTRIES {
            self.0.push_back((head, now));
        }
        // An entry above `head` belongs to a branch of a lane that was given up.
        (self.0).retain(|&(height, _)| position < height && height <= head);
        (self.0.front()).map_or(0, |&(_, time)| (now - time).as_millis() as u64)
    }
}

/// The increments of a counter within a window.
#[derive(Default)]
struct RecentCount {
    total: u64,
    increments: VecDeque<(u64, Instant)>,
}

impl RecentCount {
    fn count_within(&mut self, window: Duration, total: u64, now: Instant) -> u64 {
        let increment = total.saturating_sub(std::mem::replace(&mut self.total, total));
        match self.increments.back_mut() {
            Some((count, time)) if now < *time + SAMPLE_INTERVAL => *count += increment,
            _ if increment > 0 => self.increments.push_back((increment, now)),
            _ => {}
        }
        self.increments.retain(|&(_, time)| now < time + window);
        self.increments.iter().map(|(count, _)| count).sum()
    }
}

/// Measures how long a value has stayed the same.
#[derive(Default)]
struct Unchanged {
    value: u64,
    duration: Duration,
}

impl Unchanged {
    fn measure_duration_ms(&mut self, value: u64, elapsed: Duration) -> u64 {
        self.duration = match std::mem::replace(&mut self.value, value) == value {
            true => self.duration + elapsed,
            false => Duration::ZERO,
        };
        self.duration.as_millis() as u64
    }
}

#[derive(Default)]
struct MemberTrends {
    unordered_batches: Backlog<u64>,
    duplicate_connections: RecentCount,
    invalid_messages: RecentCount,
    /// The number of control connections at the last sample in which the peer was linked.
    connection_count: Option<u64>,
    last_outage_at: Option<Instant>,
    /// When the peer last listed each validator in a report that covers only the present.
    listed_at: BTreeMap<u8, Instant>,
}

impl MemberTrends {
    /// Extends the faults of the links of the peer at `index` to the last [`RECENT_SECONDS`].
    fn track_links(&mut self, report: &mut StatusReport, index: usize, now: Instant) {
        let (is_linked, is_epoch_starting) = (report.is_linked(index), report.is_epoch_starting());
        let link = &mut report.control.as_mut().expect("a validator").links[index];
        // A connection can close and open again between two samples.
        let has_outage = (self.connection_count)
            .is_some_and(|count| !is_linked || count != link.connection_count);
        // A change closes the connections of the validators that it affects.
        if has_outage && !is_epoch_starting {
            self.last_outage_at = Some(now);
        }
        if is_linked {
            self.connection_count = Some(link.connection_count);
        }
        let is_recent = |time: Instant| now < time + RECENT_WINDOW;
        report.members[index].has_recent_outage = self.last_outage_at.is_some_and(is_recent);

        if !link.has_breach_history && !is_epoch_starting {
            (self.listed_at).extend(link.unlinked_indexes.drain(..).map(|other| (other, now)));
        }
        self.listed_at.retain(|_, time| is_recent(*time));
        link.unlinked_indexes.extend(self.listed_at.keys());
    }
}

#[derive(Default)]
pub(super) struct Trends {
    sampled_at: Option<Instant>,
    /// The duration and the end of the last pause of the process.
    last_pause: Option<(Duration, Instant)>,
    finality: Unchanged,
    ordered_batches: Unchanged,
    control_report: Unchanged,
    assembly: Backlog<Height>,
    execution: Backlog<Height>,
    certification: Backlog<Height>,
    /// The view of the last sample in which a block was finalized, and how often that has changed.
    productive_view: Option<u64>,
    view_change_count: u64,
    view_changes: RecentCount,
    dropped_connections: RecentCount,
    denied_calls: RecentCount,
    overload_refusals: RecentCount,
    dropped_queue_items: RecentCount,
    members: Vec<MemberTrends>,
    ids: IdForecast,
}

impl Trends {
    /// Takes `report` as a sample, and fills its fields that depend on earlier ones.
    pub fn apply_trends(&mut self, report: &mut StatusReport, now: Instant) {
        let elapsed = now - self.sampled_at.replace(now).unwrap_or(now);
        if elapsed > MIN_PAUSE {
            self.last_pause = Some((elapsed, now));
        }
        let pause = self
            .last_pause
            .filter(|&(_, end)| now < end + RECENT_WINDOW);
        report.own_stall_ms = pause.map_or(0, |(duration, _)| duration.as_millis() as u64);
        if let Some(control) = &report.control {
            let stall_ms = report.summarize_recent(&control.stalls).max_us / 1_000;
            report.own_stall_ms = report.own_stall_ms.max(stall_ms);
            // A pause of the whole process is no hang of one thread.
            report.control_silence_ms = (self.control_report)
                .measure_duration_ms(control.updated_at_ms, elapsed.min(MIN_PAUSE));
        }

        let (finalized, assembled, executed) = (
            report.finalized.height,
            report.assembled.height,
            report.executed.height,
        );
        report.finality_age_ms = self
            .finality
            .measure_duration_ms(u64::from(finalized), elapsed);
        let lane_heights = report
            .members
            .iter()
            .map(|member| member.lane_finalized_height);
        report.ordering_age_ms =
            (self.ordered_batches).measure_duration_ms(lane_heights.sum(), elapsed);
        let waits = &mut report.waits;
        waits.assembly_ms = self.assembly.measure_wait_ms(finalized, assembled, now);
        waits.execution_ms = self.execution.measure_wait_ms(assembled, executed, now);
        waits.certification_ms =
            (self.certification).measure_wait_ms(executed, report.certified_height, now);

        if report.has_finalized && self.finality.duration.is_zero() {
            let previous_view = self.productive_view.replace(report.view);
            self.view_change_count +=
                u64::from(previous_view.is_some_and(|view| view != report.view));
        }
        let is_catching_up =
            report.executed.timestamp_ms + MAX_CURRENT_AGE_MS < report.unix_time_ms;
        let day_count = self.ids.estimate_days(&report.index, is_catching_up, now);
        report.days_until_ids_fill_disk = day_count.filter(|_| report.id_window_days.is_none());
        self.count_events(report, now);
        for index in Vec::from_iter(report.iter_control_links().map(|(index, _)| index)) {
            self.members[index].track_links(report, index, now);
        }
    }

    fn count_events(&mut self, report: &mut StatusReport, now: Instant) {
        let count_recent =
            |counter: &mut RecentCount, total| counter.count_within(RECENT_WINDOW, total, now);
        let (api, recent) = (&report.api, &mut report.recent_counts);
        recent.view_changes =
            (self.view_changes).count_within(VIEW_CHANGE_WINDOW, self.view_change_count, now);
        // Anyone who reaches the port can exceed `handshake_limit`, which closes no authenticated connection.
        let capacity_causes = ["limit", "evicted", "buffer_limit"];
        let dropped_counts =
            (capacity_causes.iter()).filter_map(|&cause| api.closed_connection_counts.get(cause));
        recent.dropped_connections =
            count_recent(&mut self.dropped_connections, dropped_counts.sum());
        recent.unauthenticated_calls =
            count_recent(&mut self.denied_calls, api.refused_credential_count);
        let overload_count = api.refusal_counts.get("overloaded").copied().unwrap_or(0)
            + api.failure_quota_refusal_count;
        recent.overload_refusals = count_recent(&mut self.overload_refusals, overload_count);
        let item_counts = report.queues.iter().map(|queue| queue.dropped_count);
        recent.dropped_queue_items = count_recent(&mut self.dropped_queue_items, item_counts.sum());

        self.members
            .resize_with(report.members.len(), MemberTrends::default);
        for (index, (member, trends)) in
            report.members.iter_mut().zip(&mut self.members).enumerate()
        {
            let (held, finalized) = (member.lane_held_height, member.lane_finalized_height);
            let wait_ms = trends
                .unordered_batches
                .measure_wait_ms(held, finalized, now);
            member.ordering_wait_ms = member.ordering_wait_ms.max(wait_ms);
            if let Some(link) = report.control.as_ref().map(|control| &control.links[index]) {
                member.recent_duplicate_count = count_recent(
                    &mut trends.duplicate_connections,
                    link.duplicate_connection_count,
                );
                member.recent_invalid_count =
                    count_recent(&mut trends.invalid_messages, link.invalid_message_count);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_measures_the_oldest_waiting_height_only() {
        let (mut backlog, origin) = (Backlog::default(), Instant::now());
        let samples = [
            (5, 5),
            (6, 5),
            (9, 5),
            (12, 6),
            (12, 9),
            (12, 12),
            (20, 12),
            (12, 12),
        ];
        let waits_ms: Vec<_> = (0..)
            .zip(samples)
            .map(|(second, (head, position))| {
                backlog.measure_wait_ms(head, position, origin + Duration::from_secs(second))
            })
            .collect();
        assert_eq!(waits_ms, [0, 0, 1_000, 1_000, 1_000, 0, 0, 0]);
    }

    #[test]
    fn pause_of_the_process_is_a_stall_and_no_hang() {
        let (mut trends, origin) = (Trends::default(), Instant::now());
        let mut report = StatusReport {
            control: Some(Default::default()),
            ..StatusReport::default()
        };
        trends.apply_trends(&mut report, origin);
        trends.apply_trends(&mut report, origin + Duration::from_secs(60));
        assert_eq!(
            (report.own_stall_ms, report.control_silence_ms),
            (60_000, 2_000)
        );
    }
}
