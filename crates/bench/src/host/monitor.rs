//! Turns one validator's status reports into the figures of the benchmark's report.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatrena_node::operator::StatusReport;

use crate::clock::RunClock;
use crate::schedule::FaultSchedule;
use crate::stages::StageHistograms;
use crate::workload::FaultKind;

/// A control message that takes longer can explain a blame.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(80);
/// A validator has caught up once its log is at most this far behind the wall clock.
const CATCH_UP_LAG_S: f64 = 1.0;

/// Views start at 0 in every epoch, so [`Observations`] numbers them from the epoch times this.
pub const VIEWS_PER_EPOCH: u64 = 1_000_000_000;

/// The one-way delays of a set of control messages.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct ControlDelays {
    pub message_count: u64,
    pub breach_count: u64,
    pub max_delay_us: u64,
}

impl ControlDelays {
    pub fn get_breach_percent(&self) -> f64 {
        100.0 * self.breach_count as f64 / self.message_count.max(1) as f64
    }

    pub fn get_max_delay_ms(&self) -> f64 {
        self.max_delay_us as f64 / 1e3
    }
}

impl std::iter::Sum for ControlDelays {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |total, item| Self {
            message_count: total.message_count + item.message_count,
            breach_count: total.breach_count + item.breach_count,
            max_delay_us: total.max_delay_us.max(item.max_delay_us),
        })
    }
}

/// What one validator did between the start of the first phase and the end of the load.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Observations {
    pub bulk_bytes_sent: u64,
    pub control_bytes_sent: u64,
    /// By cause.
    pub batch_bytes: BTreeMap<String, u64>,
    #[serde(default)]
    pub traffic: super::traffic::TrafficTotals,
    /// By second of the run: the messages received while both ends of their link were non-faulty.
    pub control_delays: BTreeMap<usize, ControlDelays>,
    /// The same messages, by their sender.
    pub sender_delays: BTreeMap<usize, ControlDelays>,
    /// By second of the run: the senders of those messages that breached Δ.
    pub late_senders: BTreeMap<usize, Vec<usize>>,
    /// The same for messages that took longer than a leader waits for an answer at the least.
    pub slow_senders: BTreeMap<usize, Vec<usize>>,
    pub stages: StageHistograms,
    /// The leader of each view that was seen.
    pub leaders: BTreeMap<u64, usize>,
    /// The reasons for which the validator blamed a leader, by view.
    pub blame_reasons: BTreeMap<u64, String>,
    /// The view at the start; `None` if the validator was not running then.
    pub initial_view: Option<u64>,
    /// When each later view was first seen.
    pub view_times_s: BTreeMap<u64, f64>,
    /// The longest time from a fault's end until the validator held the whole log.
    pub catch_up_s: Option<f64>,
    /// The same for the executed state. After a state transfer it precedes `catch_up_s`.
    #[serde(default)]
    pub execute_s: Option<f64>,
    /// The same for the finalized header, which is all that voting needs.
    pub rejoin_s: Option<f64>,
}

#[derive(Default)]
pub struct Monitor {
    validator: usize,
    /// The bulk and the control bytes that the current process had sent at its last report.
    previous_bytes_sent: [u64; 2],
    previous_batch_bytes: BTreeMap<String, u64>,
    previous_stages: StageHistograms,
    /// By second and peer. A later report of the same second replaces an entry.
    link_delays: BTreeMap<(usize, usize), ControlDelays>,
    catch_up: RecoveryTimer,
    execute: RecoveryTimer,
    rejoin: RecoveryTimer,
    observations: Observations,
}

impl Monitor {
    pub fn new(validator: usize) -> Self {
        Self {
            validator,
            ..Self::default()
        }
    }

    /// The counters of a new process start from zero.
    pub fn handle_restart(&mut self) {
        self.previous_bytes_sent = [0; 2];
        self.previous_batch_bytes.clear();
        self.observations.traffic.handle_restart();
        self.previous_stages = StageHistograms::default();
    }

    /// Handles a report from before the start of the first phase.
    pub fn handle_early_status(&mut self, status: &StatusReport) {
        self.observations.initial_view = Some(status.view);
        self.observations.leaders = (status.leader.iter())
            .map(|&leader| (status.view, leader.into()))
            .collect();
        self.previous_bytes_sent = list_bytes_sent(status);
        self.previous_stages = StageHistograms::read_status(status);
    }

    /// Counts the traffic, control delays and views of a report from the measured interval.
    pub fn measure_status(&mut self, status: &StatusReport, clock: &RunClock) {
        // The counters of the control links end with a validator's removal.
        let bytes_sent = list_bytes_sent(status);
        for (previous, count) in self.previous_bytes_sent.iter_mut().zip(bytes_sent) {
            *previous = count.min(*previous);
        }
        let observations = &mut self.observations;
        (observations.traffic).record_status(status, clock.get_time_s());
        let [bulk_bytes, control_bytes] = bytes_sent;
        observations.bulk_bytes_sent += bulk_bytes - self.previous_bytes_sent[0];
        observations.control_bytes_sent += control_bytes - self.previous_bytes_sent[1];
        self.previous_bytes_sent = [bulk_bytes, control_bytes];
        for (cause, &size_bytes) in &status.batch_bytes {
            let previous_bytes = self.previous_batch_bytes.insert(cause.clone(), size_bytes);
            *observations.batch_bytes.entry(cause.clone()).or_default() +=
                size_bytes.saturating_sub(previous_bytes.unwrap_or(0));
        }
        let previous_stages = std::mem::replace(
            &mut self.previous_stages,
            StageHistograms::read_status(status),
        );
        observations
            .stages
            .add_difference(&self.previous_stages, &previous_stages);
        let view = status.epoch * VIEWS_PER_EPOCH + status.view;
        (observations.leaders).extend(
            status
                .leader
                .map(|leader| (view, find_validator(status, leader.into()))),
        );
        if Some(view) > observations.initial_view {
            observations
                .view_times_s
                .entry(view)
                .or_insert(clock.get_time_s());
        }
        for (peer, link) in status.iter_control_links() {
            let peer = find_validator(status, peer);
            for second in &link.delay.history {
                let time_s = clock.convert_timestamp(second.unix_time_s * 1000).round();
                let delays = ControlDelays {
                    message_count: second.count,
                    breach_count: second.breach_count,
                    max_delay_us: second.max_us,
                };
                if time_s >= 0.0 {
                    self.link_delays.insert((time_s as usize, peer), delays);
                }
            }
        }
    }

    /// Times the validator's recovery from its latest fault. `bulk_delay` is no part of its lag.
    pub fn track_recovery(
        &mut self,
        status: &StatusReport,
        clock: &RunClock,
        schedule: &FaultSchedule,
        bulk_delay: Duration,
    ) {
        let time_s = clock.get_time_s();
        let fault_end_s = (schedule.faults.iter())
            .filter(|fault| fault.kind != FaultKind::Byzantine && fault.start_s <= time_s)
            .filter(|fault| fault.affects_validator(self.validator))
            .map(|fault| fault.end_s)
            .reduce(f64::max);
        let Some(fault_end_s) = fault_end_s else {
            return;
        };
        let complete_position = match status.missing_heights {
            Some(_) => Default::default(),
            None => status.assembled,
        };
        for (timer, position) in [
            (&mut self.catch_up, complete_position),
            (&mut self.execute, status.executed),
            (&mut self.rejoin, status.finalized),
        ] {
            timer.handle_lag(
                fault_end_s,
                time_s,
                time_s - clock.convert_timestamp(position.timestamp_ms) - bulk_delay.as_secs_f64(),
            );
        }
    }

    /// Returns the observations of a validator whose processes wrote `log`.
    pub fn build_observations(mut self, schedule: &FaultSchedule, log: &str) -> Observations {
        for (&(second, peer), &delays) in &self.link_delays {
            let is_faulty = |validator| {
                schedule.is_faulty_between(validator, second as f64, second as f64 + 1.0)
            };
            if !is_faulty(self.validator) && !is_faulty(peer) {
                let observations = &mut self.observations;
                for total in [
                    observations.control_delays.entry(second).or_default(),
                    observations.sender_delays.entry(peer).or_default(),
                ] {
                    *total = [*total, delays].into_iter().sum();
                }
                let is_slow = Duration::from_micros(delays.max_delay_us) > SLOW_LINK_DELAY;
                for (senders, is_listed) in [
                    (&mut observations.late_senders, delays.breach_count > 0),
                    (&mut observations.slow_senders, is_slow),
                ] {
                    if is_listed {
                        senders.entry(second).or_default().push(peer);
                    }
                }
            }
        }
        let mut epoch = 0;
        let blames = log.lines().filter_map(|line| {
            epoch += u64::from(line.contains("entering an epoch"));
            parse_blame(line).map(|(view, reason)| (epoch * VIEWS_PER_EPOCH + view, reason))
        });
        Observations {
            blame_reasons: blames.collect(),
            catch_up_s: self.catch_up.get_worst_s(),
            execute_s: self.execute.get_worst_s(),
            rejoin_s: self.rejoin.get_worst_s(),
            ..self.observations
        }
    }
}

/// Returns the view and the reason of a log line that reports a blame. Numbers in the reason are
/// masked, so that reasons of one kind are equal.
fn parse_blame(line: &str) -> Option<(u64, String)> {
    let (_, fields) = line.split_once("blaming the leader view=")?;
    let (view, reason) = fields.split_once(" reason=")?;
    let words = reason
        .split(' ')
        .map(|word| match word.starts_with(char::is_numeric) {
            true => "N",
            false => word,
        });
    Some((
        view.split(' ').next()?.parse().ok()?,
        words.collect::<Vec<_>>().join(" "),
    ))
}

/// Returns the workload's index of the voter at `position` in `status`, which lists no removed member.
pub fn find_validator(status: &StatusReport, position: usize) -> usize {
    let name = status.members[position].name.to_string();
    let (_, index) = name.split_once('-').expect("a generated member name");
    index.parse().expect("a generated member name")
}

fn list_bytes_sent(status: &StatusReport) -> [u64; 2] {
    [
        status.bulk_bytes_sent,
        status.get_bytes_sent() - status.bulk_bytes_sent,
    ]
}

/// Measures the time from the end of each fault until the lag falls to [`CATCH_UP_LAG_S`].
#[derive(Default)]
struct RecoveryTimer {
    /// The end of the last fault from which the validator recovered.
    recovered_fault_end_s: Option<f64>,
    is_pending: bool,
    worst_s: Option<f64>,
}

impl RecoveryTimer {
    fn handle_lag(&mut self, fault_end_s: f64, time_s: f64, lag_s: f64) {
        if self.recovered_fault_end_s == Some(fault_end_s) {
            return;
        }
        self.is_pending = time_s < fault_end_s || lag_s > CATCH_UP_LAG_S;
        if !self.is_pending {
            self.recovered_fault_end_s = Some(fault_end_s);
            self.worst_s = Some(self.worst_s.unwrap_or(0.0).max(time_s - fault_end_s));
        }
    }

    /// Returns `None` if there was no fault, or no recovery from the last one.
    fn get_worst_s(&self) -> Option<f64> {
        self.worst_s.filter(|_| !self.is_pending)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_is_timed_from_the_end_of_each_fault() {
        let mut timer = RecoveryTimer::default();
        for (time_s, lag_s) in [(4.0, 0.1), (5.5, 3.0), (7.0, 0.5), (8.0, 2.0)] {
            timer.handle_lag(5.0, time_s, lag_s);
        }
        assert_eq!(timer.get_worst_s(), Some(2.0));
        timer.handle_lag(10.0, 10.5, 1.5);
        assert_eq!(timer.get_worst_s(), None);
        timer.handle_lag(10.0, 11.0, 0.2);
        assert_eq!(timer.get_worst_s(), Some(2.0));
    }
}
