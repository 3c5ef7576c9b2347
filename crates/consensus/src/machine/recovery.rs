//! The wait for the peers' states: at start-up from an intact, old or empty disk (C7), and after an
//! interruption of the input (S4).

use std::{sync::Arc, time::Duration};

use vatrena_types::{CommitCertificate, ValidatorIndex, ValidatorSet};

use super::{Consensus, epoch_entry::precedes_round, short_stalls::ShortStalls};
use crate::{
    BarrierToken, BlameReason, DiskCheck, Event, Message, StateSource, Urgency, WalRecord,
    config::RemovedRule,
    ledger_clock::{LedgerClock, ORDINARY_OUTAGE_MS},
};

/// A validator that may have missed messages signs nothing about blocks until this ends.
#[derive(Debug)]
pub(super) struct Recovery {
    /// Whether the validator has also lost its memory.
    is_startup: bool,
    follows_interruption: bool,
    /// Whether this is the start-up of a validator that has entered the epoch while it was correct, and so still is.
    pub follows_entry: bool,
    pub nonce: u64,
    started_at: Duration,
    /// Since then, no own stalls have kept a running peer from reconnecting.
    pub reachable_since: Duration,
    /// The total length of the [`ShortStalls`] since `started_at`.
    pub stalled_time: Duration,
    /// By then, a connection that is still open has delivered what waited in its sender's kernel.
    drained_at: Duration,
    next_request_at: Duration,
    /// The peers that may have signed something since the interruption began.
    expected_peers: ValidatorSet,
    /// The peers whose connections have been open since before the interruption.
    intact_peers: ValidatorSet,
    /// The expected peers whose messages were lost before a running validator entered the epoch, or since. It was
    /// correct meanwhile, so its start-up waits for them as S4 does.
    lost_peers: ValidatorSet,
    /// The peers whose connections this validator has closed although they were running.
    pub dropped_peers: ValidatorSet,
    /// The peers of whose echoes before the entry into the epoch only the highest was kept.
    pub overflowed_peers: ValidatorSet,
    responders: ValidatorSet,
    /// The responders with [`StateSource::Stored`] or better.
    stored_responders: ValidatorSet,
    /// The responders with [`StateSource::Current`].
    current_responders: ValidatorSet,
    /// The first barrier after the answers became sufficient.
    informed_barrier: Option<BarrierToken>,
    has_reported_clock: bool,
}

impl Recovery {
    pub fn new(is_startup: bool, nonce: u64, expected_peers: ValidatorSet, now: Duration) -> Self {
        Self {
            is_startup,
            follows_interruption: false,
            follows_entry: false,
            nonce,
            started_at: now,
            reachable_since: now,
            stalled_time: Duration::ZERO,
            drained_at: now,
            next_request_at: Duration::ZERO,
            expected_peers,
            intact_peers: ValidatorSet::default(),
            lost_peers: ValidatorSet::default(),
            dropped_peers: ValidatorSet::default(),
            overflowed_peers: ValidatorSet::default(),
            responders: ValidatorSet::default(),
            stored_responders: ValidatorSet::default(),
            current_responders: ValidatorSet::default(),
            informed_barrier: None,
            has_reported_clock: false,
        }
    }

    pub fn set_lost_peers(&mut self, peers: ValidatorSet) {
        self.lost_peers = peers;
        self.expected_peers = self.expected_peers.union(&peers);
    }

    /// Returns the peers whose messages of a later epoch this validator may have lost while it was correct.
    pub fn list_lost_peers(&self) -> ValidatorSet {
        match self.is_startup {
            true => self.lost_peers,
            false => self.expected_peers,
        }
    }

    pub fn record_disconnection(&mut self, peer: ValidatorIndex) {
        self.intact_peers.remove(peer);
    }

    /// Returns the peers whose messages may be lost, and that have not answered.
    fn get_missing_peers(&self) -> ValidatorSet {
        (self.expected_peers.subtract(&self.responders)).subtract(&self.intact_peers)
    }
}

impl Consensus {
    pub(super) fn is_starting(&self) -> bool {
        (self.recovery.as_ref()).is_some_and(|recovery| recovery.is_startup)
    }

    /// Returns whether the validator may vote, confirm and commit-vote.
    pub(super) fn may_sign_blocks(&self) -> bool {
        self.view.is_open() && self.recovery.is_none()
    }

    pub(super) fn get_state_source(&self) -> StateSource {
        match self.recovery {
            _ if self.may_lack_data() => StateSource::Lost,
            Some(_) => StateSource::Stored,
            None => StateSource::Current,
        }
    }

    fn may_lack_data(&self) -> bool {
        self.has_lost_data || self.disk_check != DiskCheck::Passed
    }

    pub(super) fn handle_disk_check(&mut self, check: DiskCheck) {
        let is_open = check == DiskCheck::Pending || self.disk_check != DiskCheck::Passed;
        if !self.is_starting() || !is_open {
            return;
        }
        self.disk_check = check;
        if check == DiskCheck::Outdated && !std::mem::replace(&mut self.has_lost_data, true) {
            self.append_record(WalRecord::DataLost);
            self.report_event(Event::DataLost);
        }
    }

    /// C7: shows the peers that the log continues above the own disk, and perhaps above theirs.
    pub(super) fn publish_stored_certificate(&mut self, certificate: Arc<CommitCertificate>) {
        if certificate.verify_quorum(&self.committee).is_err() {
            self.stored_certificate = Some(certificate);
        } else if (self.handle_commit_certificate(self.index, certificate.clone())).is_ok() {
            self.broadcast_message(Message::CommitCertificate(certificate));
        }
    }

    /// Returns whether a block is committed above the lock. Each of its first q signers has synced a lock on it, so that
    /// signer has not answered, or lies, or has an old disk.
    fn lacks_committed_lock(&self) -> bool {
        self.finality
            .get_highest_certificate()
            .is_some_and(|certificate| {
                (self.get_locked_block())
                    .is_none_or(|locked| precedes_round(locked, certificate.statement.0))
            })
    }

    /// C7: returns whether the answers make up for whatever the own disk may lack.
    fn has_stored_answers(&mut self) -> bool {
        let Some(recovery) = &self.recovery else {
            return false;
        };
        let stored_count = recovery.stored_responders.len();
        // Every quorum that this validator was part of has another member among f + 1 peers.
        if !self.may_lack_data() || stored_count > self.settings.fault_limit {
            return true;
        }
        // One store that is down must not stop a network in which f validators are down.
        self.disk_check == DiskCheck::Failed
            && !self.has_lost_data
            && stored_count + 1 >= self.settings.quorum
            && !self.lacks_committed_lock()
            // Another responder's store may be about to yield such a certificate.
            && (stored_count == recovery.responders.len()
                || (self.clock).has_expired(recovery.started_at + self.settings.startup_timeout))
    }

    /// S4: asks again for the peers' states. The input was complete until `interrupted_at`.
    pub(super) fn handle_interruption(&mut self, interrupted_at: Duration, suspension: Duration) {
        let (settings, now) = (self.settings, self.clock.now);
        let recent_start = now.saturating_sub(settings.long_stall);
        let stall = self.clock.sum_recent_stalls(recent_start) + suspension;
        let drain_time = (4 * settings.delta + 4 * stall).min(settings.get_max_drain_time());
        let expected_peers = self.peers.renew_presence(interrupted_at, now);
        self.short_stalls = ShortStalls::default();
        self.restart_recovery(interrupted_at, expected_peers, drain_time);
    }

    /// S4: `peer` may take the closed connection for a crash, and then waits for this validator in no recovery.
    pub(super) fn handle_output_overflow(&mut self, peer: ValidatorIndex) {
        if let Some(recovery) = &mut self.recovery {
            recovery.dropped_peers.insert(peer);
        }
    }

    pub(super) fn restart_recovery(
        &mut self,
        interrupted_at: Duration,
        expected_peers: ValidatorSet,
        drain_time: Duration,
    ) {
        let now = self.clock.now;
        // Of three validators, a stalled one has no third correct peer whose answer could end its recovery (Lemma 6).
        let departure_time = match self.committee.get_voters().len() {
            3 if self.committee.has_version_3() => Duration::ZERO,
            _ => self.settings.get_stall_window(),
        };
        (self.peers).classify_departed_peers(interrupted_at, departure_time);
        self.nonce = self.nonce.wrapping_add(1);
        let mut recovery = Recovery {
            follows_interruption: true,
            drained_at: now + drain_time,
            intact_peers: self.peers.get_connected(),
            ..Recovery::new(self.is_starting(), self.nonce, expected_peers, now)
        };
        if let Some(earlier) = &self.recovery {
            recovery.drained_at = recovery.drained_at.max(earlier.drained_at);
            recovery.intact_peers = earlier.intact_peers;
            recovery.follows_entry = earlier.follows_entry;
            recovery.lost_peers = match earlier.follows_entry {
                true => earlier.lost_peers.union(&expected_peers),
                false => earlier.lost_peers,
            };
            recovery.overflowed_peers = earlier.overflowed_peers;
            recovery.dropped_peers = earlier.dropped_peers.subtract(&earlier.responders);
            // An input backlog interrupts repeatedly. Answers would add to it, and each interruption
            // invalidates them.
            if earlier.follows_interruption {
                recovery.next_request_at =
                    (earlier.next_request_at).max(now + 2 * self.settings.delta);
            }
            recovery.expected_peers = expected_peers.union(&earlier.expected_peers);
        }
        self.recovery = Some(recovery);
        self.report_event(Event::RecoveryStarted);
    }

    pub(super) fn handle_state_end(
        &mut self,
        sender: ValidatorIndex,
        nonce: u64,
        source: StateSource,
    ) {
        if let Some(recovery) = &mut self.recovery
            && recovery.nonce == nonce
        {
            recovery.responders.insert(sender);
            if source >= StateSource::Stored {
                recovery.stored_responders.insert(sender);
            }
            if source == StateSource::Current {
                recovery.current_responders.insert(sender);
            }
        }
    }

    fn has_sufficient_answers(&mut self) -> bool {
        let is_joining = self.is_joining();
        let (settings, clock) = (&self.settings, &mut self.clock);
        let Some(recovery) = &self.recovery else {
            return false;
        };
        if recovery.responders.len() + 1 < settings.quorum {
            return false;
        }
        if recovery.responders.contains_all(&recovery.expected_peers) {
            return true;
        }
        let has_correct_answer = recovery.current_responders.len() > settings.fault_limit;
        if recovery.is_startup && recovery.responders.contains_all(&recovery.lost_peers) {
            return (has_correct_answer && !is_joining)
                || clock.has_expired(recovery.started_at + settings.startup_timeout);
        }
        // Either a current responder is correct, or no stalled peer can have ended its recovery (Lemma 6).
        let lacks_only_stalled_peers = (self.peers.get_stalled())
            .union(&recovery.current_responders)
            .contains_all(&recovery.expected_peers.union(&recovery.responders));
        clock.has_expired(if recovery.get_missing_peers().is_empty() {
            // A suspended host delivers nothing, so a silent connection gets the time to close.
            let unanswered = recovery.expected_peers.subtract(&recovery.responders);
            match self.peers.were_heard_since(unanswered, recovery.drained_at) {
                true => recovery.drained_at,
                false => recovery.started_at + settings.get_max_drain_time(),
            }
        } else if (has_correct_answer && recovery.responders.contains_all(&recovery.dropped_peers))
            || lacks_only_stalled_peers
            || settings.is_removed(RemovedRule::StallTimeout)
        {
            // A missing peer that is correct is in a long stall by then, and will recover as well.
            recovery.started_at + settings.get_reconnection_timeout() + recovery.stalled_time
        } else {
            recovery.reachable_since + settings.get_absence_timeout()
        })
    }

    pub(super) fn advance_recovery(&mut self) {
        let Some(informed_barrier) = (self.recovery.as_ref()).map(|state| state.informed_barrier)
        else {
            return;
        };
        // The check of the disk, or a certificate, can invalidate the answers during the last wait.
        let barrier = match self.has_stored_answers() {
            true => informed_barrier
                .or_else(|| (self.has_sufficient_answers()).then(|| self.clock.request_barrier())),
            false => None,
        };
        if let Some(recovery) = &mut self.recovery {
            recovery.informed_barrier = barrier;
        }
        let Some(barrier) = barrier else {
            return self.request_states();
        };
        if (self.clock).has_waited(barrier, self.settings.get_view_change_wait())
            && self.has_credible_clock()
        {
            self.finish_recovery();
        }
    }

    /// Asks the peers that have not answered, or whose next answer may have a better source.
    fn request_states(&mut self) {
        let Some(recovery) = &mut self.recovery else {
            return;
        };
        if self.clock.has_passed(recovery.next_request_at) {
            recovery.next_request_at = self.clock.now + 4 * self.settings.delta;
            let informed = (recovery.responders.subtract(&self.peers.get_live())).iter();
            let informed = informed.chain(recovery.current_responders.iter()).collect();
            let recipients = self.peers.get_connected().subtract(&informed);
            let nonce = recovery.nonce;
            self.multicast_message(recipients, Message::StateRequest { nonce }, Urgency::Urgent);
        }
    }

    /// C7: a starting validator cannot tell a long outage from a wall clock that is ahead.
    fn has_credible_clock(&mut self) -> bool {
        if !self.is_starting() {
            return true;
        }
        let locked = (self.get_locked_block()).and_then(|block| self.find_header(&block.hash));
        let known_time_ms =
            (locked.map_or(0, |header| header.timestamp_ms)).max(self.finality.tip.timestamp_ms);
        if known_time_ms == 0 {
            return true;
        }
        let gap_ms = (self.clock.wall_ms).saturating_sub(known_time_ms.max(self.confirmed_time_ms));
        let wait = LedgerClock::get_confirmation_time(gap_ms.saturating_sub(ORDINARY_OUTAGE_MS));
        let is_credible = self.clock.has_passed(self.started_at + wait);
        if !is_credible
            && let Some(recovery) = &mut self.recovery
            && !std::mem::replace(&mut recovery.has_reported_clock, true)
        {
            self.report_event(Event::ClockUnconfirmed { gap_ms, wait });
        }
        is_credible
    }

    fn finish_recovery(&mut self) {
        let Some(recovery) = self.recovery.take() else {
            return;
        };
        let buffer_end = self.get_buffer_end();
        // A Byzantine peer can provoke a recovery, so one restarts no blame timer.
        if !recovery.is_startup {
            // A missing peer may have voted on a leader signature that no responder has repeated.
            if !recovery.get_missing_peers().is_empty() {
                self.view.skip_rounds(buffer_end);
                self.record_recovered_block(recovery.responders);
                self.history.lost_peers =
                    self.history.lost_peers.union(&recovery.get_missing_peers());
            }
            self.report_event(Event::RecoveryFinished);
            return;
        }
        self.disk_check = DiskCheck::Passed;
        if std::mem::take(&mut self.has_lost_data) {
            self.append_record(WalRecord::Joined);
        }
        self.ledger_clock = LedgerClock::new(self.clock.uptime, self.clock.wall_ms);
        self.trust_finalized_time();
        self.finality.record_startup_bound(self.get_locked_block());
        self.monitors_restarted_at = self.clock.now;
        // An earlier instance voted at most W past its lock, and some responder's lock is at most W
        // behind that one.
        self.history.lost_peers = recovery.lost_peers.subtract(&recovery.responders);
        if self.history.recovered_block.is_none() || !recovery.get_missing_peers().is_empty() {
            self.view.first_votable_round = self.view.first_votable_round.max(buffer_end);
        }
        if !recovery.responders.contains_all(&recovery.overflowed_peers)
            && let Some(&round) = self.view.rounds.keys().next_back()
        {
            self.view.skip_rounds(round + 1);
        }
        self.record_recovered_block(recovery.responders);
        self.record_forgotten_votes();
        self.report_event(Event::StartupFinished {
            view: self.view.number,
            first_votable_round: self.view.first_votable_round,
        });
        if self.leads_view() {
            self.blame_leader(BlameReason::Restart);
        }
    }
}
