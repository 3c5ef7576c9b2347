//! The reasons to blame a leader (C6). No safety property depends on this module.

use std::time::Duration;

use super::Consensus;
use crate::{BlameReason, Event, IDLE_BLOCK_INTERVAL, Phase, config::RemovedRule};

/// For how many Δ deliveries may be late. They depend on the leader alone.
const DELIVERY_BUDGET_DELTAS: u32 = 1;
/// For how many Δ commits may be late. While f validators withhold their votes, a commit waits for every
/// pause of a correct one.
const COMMIT_BUDGET_DELTAS: u32 = 10;
/// The same before the view's first commit.
const FIRST_COMMIT_BUDGET_DELTAS: u32 = 5;
/// For how many Δ the deliveries of complaints may be late, also across restarts of the other deadlines.
const SUSTAINED_BUDGET_DELTAS: u32 = 10;
/// The deadlines of an epoch's first view start this many Δ later, since each validator enters the epoch when it
/// has executed the boundary block.
const EPOCH_ENTRY_DELTAS: u32 = 7;

/// A deadline of the leader, and the reason to blame it if it is missed.
type Duty = (Duration, BlameReason);

fn find_earliest_duty<const N: usize>(duties: [Option<Duty>; N]) -> Option<Duty> {
    duties.into_iter().flatten().min_by_key(|(time, _)| *time)
}

impl Consensus {
    /// Decides that the term must end. [`Self::advance_election`] signs the blame.
    pub(super) fn blame_leader(&mut self, reason: BlameReason) {
        if !self.is_starting() && self.view.blame_reason.is_none() {
            let view = self.view.number;
            self.view.blame_reason = Some(reason);
            self.report_event(Event::Blamed { view, reason });
        }
    }

    pub(super) fn resign_leadership(&mut self) {
        if self.leads_view() && self.peers.get_live().len() >= self.settings.quorum {
            self.blame_leader(BlameReason::Handover);
        }
    }

    pub(super) fn monitor_leader(&mut self) {
        if !self.is_starting()
            && self.view.has_leader
            && self.view.blame_reason.is_none()
            && let Some(reason) = self.find_blame_reason()
        {
            self.blame_leader(reason);
        }
    }

    /// Returns whether the view, which has ended, may have done so because a deadline is too short.
    pub(super) fn may_have_timed_out(&self) -> bool {
        use BlameReason::{Censorship, NoProgress, NoProposal};
        match self.view.blame_reason {
            Some(reason) => matches!(reason, NoProposal | NoProgress | Censorship(_)),
            // With f Byzantine blames, a term ends before most correct validators reach their deadlines.
            None => {
                self.view.activated_at.is_some()
                    && self.is_leader_live()
                    && !self.has_leader_resigned()
            }
        }
    }

    fn is_leader_live(&self) -> bool {
        self.leads_view() || self.peers.get_live().contains(self.view.leader)
    }

    fn find_blame_reason(&mut self) -> Option<BlameReason> {
        if self.view.equivocation.is_some() {
            return Some(BlameReason::Equivocation);
        }
        if self.has_leader_resigned() {
            return Some(BlameReason::Resignation);
        }
        if let Some(reason) = self.find_sustained_censorship() {
            return Some(reason);
        }
        // Without a quorum no leader could do better, and this validator may be the one cut off.
        if !self.peers.has_live_quorum() {
            return None;
        }
        if self.is_leader_silent() {
            return Some(BlameReason::Silence);
        }
        if self.leads_view() && self.count_voters() < self.settings.quorum {
            return Some(BlameReason::Abstention);
        }
        if self.has_stale_proposal() {
            return Some(BlameReason::StaleTimestamp);
        }
        // Without timely links, another leader would be late as well.
        let activated_at =
            (self.get_deadline_origin()).filter(|_| self.peers.has_timely_quorum())?;
        self.find_late_delivery(activated_at)
            .or_else(|| self.find_late_commit(activated_at))
    }

    /// Returns the time from which the deadlines of an active view count at the earliest.
    fn get_deadline_origin(&self) -> Option<Duration> {
        let entry_delay =
            EPOCH_ENTRY_DELTAS * self.settings.delta * u32::from(self.is_first_view());
        Some(self.view.activated_at? + entry_delay)
    }

    /// The sustained budget. The other deadlines restart whenever the links to a quorum become timely again. If f
    /// validators answer probes late, one flapping link does that everywhere, and a censor would stay meanwhile.
    fn find_sustained_censorship(&mut self) -> Option<BlameReason> {
        let duty = self.find_sustained_duty();
        let deadline = duty.map_or(self.clock.now + IDLE_BLOCK_INTERVAL, |(deadline, _)| {
            deadline
        });
        let capacity = SUSTAINED_BUDGET_DELTAS * self.settings.delta;
        let exhausted_at =
            (self.view.sustained_lateness).record_deadline(deadline, capacity, &self.clock);
        let (_, reason) = duty?;
        self.clock.has_expired(exhausted_at).then_some(reason)
    }

    /// Returns `None` while the sustained budget is paused, which Byzantine validators cannot cause. Without any timely
    /// link, this validator is the slow one. Without a recently timely quorum, a successor would get no votes (C2).
    fn find_sustained_duty(&mut self) -> Option<Duty> {
        let is_paused = self.settings.is_removed(RemovedRule::SustainedBudget)
            || self.leads_view()
            || self.recovery.is_some()
            || !self.peers.has_live_quorum()
            || self.peers.get_timely().is_empty()
            || (self.timely_at).is_none_or(|time| {
                self.clock.now >= time + SUSTAINED_BUDGET_DELTAS * self.settings.delta
            });
        let activated_at = self.get_deadline_origin().filter(|_| !is_paused)?;
        let find_duty = |consensus: &mut Self| {
            let lane_heights = &consensus.view.delivery.lane_heights;
            let (arrived_at, reason) =
                (consensus.complaints).find_oldest_complaint(|lane| lane_heights[lane])?;
            let start = arrived_at
                .max(activated_at)
                .max(consensus.find_window_opening());
            let timeout = consensus.timeouts.get_complaint_timeout();
            Some((
                start + timeout + consensus.clock.get_stalled_time(start),
                reason,
            ))
        };
        let mut duty = find_duty(self)?;
        if duty.0 <= self.clock.now {
            self.advance_delivery();
            duty = find_duty(self)?;
        }
        self.verify_duty(duty)
    }

    /// Returns whether the leader is not live, although it has had 3Δ since a quorum was. The barrier shows
    /// which other connections closed with the leader's, so that none of those peers is nominated. During a recovery,
    /// the connection may have closed for an own stall.
    fn is_leader_silent(&mut self) -> bool {
        !self.is_leader_live()
            && self.recovery.is_none()
            && self.has_timed_out(Duration::ZERO, self.settings.get_silence_timeout())
            && self
                .clock
                .has_expired(self.peers.get_disconnection_time(self.view.leader))
    }

    fn find_late_delivery(&mut self, activated_at: Duration) -> Option<BlameReason> {
        let mut duty = self.find_delivery_duty(activated_at);
        if duty.is_some_and(|(deadline, _)| deadline <= self.clock.now) {
            self.advance_delivery();
            duty = self.find_delivery_duty(activated_at);
        }
        let no_duty = (
            self.clock.now + IDLE_BLOCK_INTERVAL,
            BlameReason::NoProposal,
        );
        let (deadline, reason) = self.verify_duty(duty.unwrap_or(no_duty))?;
        let capacity = DELIVERY_BUDGET_DELTAS * self.settings.delta;
        let exhausted_at =
            self.view
                .delivery_lateness
                .record_deadline(deadline, capacity, &self.clock);
        self.clock.has_expired(exhausted_at).then_some(reason)
    }

    fn find_delivery_duty(&mut self, activated_at: Duration) -> Option<Duty> {
        if self.leads_view() {
            return None;
        }
        let earliest_start = self.find_window_opening().max(activated_at);
        let duties = [
            self.awaits_first_block()
                .then_some((activated_at, BlameReason::NoProposal)),
            self.find_unanswered_announcement()
                .map(|start| (start, BlameReason::NoProposal)),
            self.find_undelivered_signature()
                .map(|start| (start, BlameReason::NoProposal)),
            self.complaints
                .find_oldest_complaint(|lane| self.view.delivery.lane_heights[lane]),
        ];
        find_earliest_duty(duties.map(|duty| {
            let (start, reason) = duty?;
            let timeout = match reason {
                BlameReason::Censorship(_) => self.timeouts.get_complaint_timeout(),
                _ => self.timeouts.get_delivery_timeout(),
            };
            Some((
                self.get_deadline(start.max(earliest_start), timeout),
                reason,
            ))
        }))
    }

    fn find_late_commit(&mut self, activated_at: Duration) -> Option<BlameReason> {
        let idle_start = self.finality.progressed_at.max(activated_at);
        let has_committed = self.finality.get_committed_block().view == self.view.number;
        let duties = [
            (!has_committed).then(|| {
                (
                    self.get_commit_deadline(activated_at),
                    BlameReason::NoProgress,
                )
            }),
            self.complaints
                .find_oldest_complaint(|_| 0)
                .filter(|_| {
                    !self.leads_view() && !self.settings.is_removed(RemovedRule::FinalityBound)
                })
                .map(|(start, reason)| (self.get_commit_deadline(start.max(activated_at)), reason)),
            self.find_uncommitted_signature().map(|start| {
                (
                    self.get_commit_deadline(start.max(activated_at)),
                    BlameReason::NoProgress,
                )
            }),
            Some((
                self.get_commit_deadline(idle_start) + IDLE_BLOCK_INTERVAL,
                BlameReason::NoProgress,
            )),
            self.approved_change.map(|approved| {
                let deadline = self.get_commit_deadline(approved.known_since.max(activated_at));
                (deadline + IDLE_BLOCK_INTERVAL, BlameReason::NoBoundary)
            }),
        ];
        let (deadline, reason) = self.verify_duty(find_earliest_duty(duties)?)?;
        let capacity = match has_committed {
            true => COMMIT_BUDGET_DELTAS * self.settings.delta,
            false => FIRST_COMMIT_BUDGET_DELTAS * self.settings.delta,
        };
        let exhausted_at =
            self.view
                .commit_lateness
                .record_deadline(deadline, capacity, &self.clock);
        self.clock.has_expired(exhausted_at).then_some(reason)
    }

    /// Schedules a tick at the deadline of `duty`. Returns `None` if it is overdue for a complaint that is
    /// not verified yet.
    fn verify_duty(&mut self, duty: Duty) -> Option<Duty> {
        match (self.clock.has_passed(duty.0), duty.1) {
            (true, BlameReason::Censorship(lane)) if !self.has_valid_complaint(lane) => None,
            _ => Some(duty),
        }
    }

    /// Returns when T has passed since `start`. A commit may need this validator's votes, so its slow syncs
    /// extend that. The leader's blame ends the view by itself, so it leaves the verdict to the others first.
    fn get_commit_deadline(&self, start: Duration) -> Duration {
        self.get_deadline(start, self.timeouts.get_commit_timeout())
            + self
                .wal
                .get_stalled_time(start, self.settings.hop, &self.clock)
            + 2 * self.settings.delta * u32::from(self.leads_view())
    }

    /// Returns the arrival of the first leader signature whose round is not committed. The header need
    /// not have arrived: a peer that has accepted the block relies on this instead of complaining.
    fn find_uncommitted_signature(&self) -> Option<Duration> {
        let start = self.find_oldest_signature(self.finality.get_committed_block().round + 1)?;
        Some(match self.settings.is_removed(RemovedRule::FinalityBound) {
            true => start.max(self.finality.progressed_at),
            false => start,
        })
    }

    /// Returns the number of live validators that do not abstain, this one included.
    fn count_voters(&self) -> usize {
        self.peers
            .get_live()
            .subtract(&self.view.abstaining_peers)
            .len()
            + usize::from(self.get_phase() != Phase::Abstaining)
    }

    pub(super) fn count_abstainers(&self) -> usize {
        self.peers.get_live().len() + 1 - self.count_voters()
    }

    /// Returns when `timeout` has passed since `start`, with a live quorum. Own stalls extend it.
    fn get_deadline(&self, start: Duration, timeout: Duration) -> Duration {
        let start = start.max(self.monitors_restarted_at);
        start + timeout + self.clock.get_stalled_time(start)
    }

    pub(super) fn has_timed_out(&mut self, start: Duration, timeout: Duration) -> bool {
        let deadline = self.get_deadline(start, timeout);
        self.clock.has_expired(deadline)
    }
}
