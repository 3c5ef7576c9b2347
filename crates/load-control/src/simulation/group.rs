//! A client group without connections or proofs, which drives the policy in virtual time.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, HashMap},
    time::Duration,
};

use crate::{Action, Attempts, Backlog, FailoverPolicy, NodeIndex, RELEASE_INTERVAL, Route, Stage};

/// The number of payments that the group had submitted before.
pub type PaymentIndex = usize;

/// What the group asks of a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Submit(NodeIndex),
    /// Any validator that has settled the payment answers with [`SimulatedGroup::handle_lookup`].
    LookUp,
}

/// How a validator answers one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Committed,
    Settled,
    Refused { retry_after: Duration },
    ConnectionFailed,
}

/// When one payment reached each stage.
#[derive(Clone, Copy, Debug)]
pub struct PaymentRecord {
    pub started_at: Duration,
    pub committed_at: Option<Duration>,
    pub settled_at: Option<Duration>,
}

struct PendingCopy {
    stage: Stage,
    stage_started_at: Duration,
    sent_at: Duration,
    is_probe: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Attempts(PaymentIndex),
    Probe(PaymentIndex, NodeIndex, Stage),
    Release,
}

pub struct SimulatedGroup {
    policy: FailoverPolicy,
    pub records: Vec<PaymentRecord>,
    /// The caller takes and delivers them.
    pub requests: Vec<(PaymentIndex, Request)>,
    /// `None` once the payment is settled.
    attempts: Vec<Option<Attempts>>,
    copies: HashMap<(PaymentIndex, NodeIndex), PendingCopy>,
    backlog: Backlog<PaymentIndex>,
    timers: BinaryHeap<Reverse<(Duration, Timer)>>,
}

impl SimulatedGroup {
    pub fn new(policy: FailoverPolicy) -> Self {
        Self {
            policy,
            records: Vec::new(),
            requests: Vec::new(),
            attempts: Vec::new(),
            copies: HashMap::new(),
            backlog: Backlog::default(),
            timers: BinaryHeap::new(),
        }
    }

    pub fn submit_payment(&mut self, route: &mut Route, now: Duration) {
        let payment = self.records.len();
        self.records.push(PaymentRecord {
            started_at: now,
            committed_at: None,
            settled_at: None,
        });
        self.attempts.push(Some(Attempts::new(now)));
        let choice = (self.backlog.is_empty()).then(|| self.policy.choose_route(route, now));
        let Some(index) = choice.flatten() else {
            return self.apply_action(payment, Some(Action::JoinBacklog), now);
        };
        self.apply_action(payment, Some(Action::Retry(index)), now);
    }

    pub fn handle_answer(
        &mut self,
        payment: PaymentIndex,
        index: NodeIndex,
        answer: Answer,
        now: Duration,
    ) {
        let Some(mut copy) = self.copies.remove(&(payment, index)) else {
            return;
        };
        let (is_probe, was_committed) = (copy.is_probe, copy.stage == Stage::Settlement);
        if !is_probe && self.attempts[payment].is_none() {
            return;
        }
        match answer {
            Answer::Committed | Answer::Settled => {
                (self.policy).record_completion(index, copy.stage, copy.stage_started_at, now);
            }
            Answer::Refused { retry_after } => self.policy.record_busy(index, retry_after, now),
            Answer::ConnectionFailed => self.policy.record_connection_failure(index, now),
        }
        if answer == Answer::Committed {
            (copy.stage, copy.stage_started_at) = (Stage::Settlement, now);
            self.copies.insert((payment, index), copy);
            if is_probe {
                self.start_probe_timer(payment, index, Stage::Settlement, now);
            }
        }
        let Some(attempts) = self.attempts[payment].as_mut().filter(|_| !is_probe) else {
            return;
        };
        match answer {
            Answer::Settled => return self.finish_payment(payment, now),
            Answer::Committed if self.records[payment].committed_at.is_some() => return,
            Answer::Committed => {
                self.records[payment].committed_at = Some(now);
                attempts.record_commit(&mut self.policy, index, now);
            }
            _ => attempts.record_failure(&mut self.policy, index, now),
        }
        self.apply_action(payment, was_committed.then_some(Action::LookUp), now);
    }

    pub fn handle_lookup(&mut self, payment: PaymentIndex, now: Duration) {
        if let Some(attempts) = &mut self.attempts[payment] {
            attempts.record_lookup_result(&mut self.policy, now);
            self.finish_payment(payment, now);
        }
    }

    pub fn handle_timers(&mut self, now: Duration) {
        while let Some(&Reverse((time, timer))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            match timer {
                Timer::Attempts(payment) => {
                    let Some(attempts) = (self.attempts[payment].as_mut())
                        .filter(|attempts| attempts.get_deadline() == Some(time))
                    else {
                        continue;
                    };
                    let has_backlog = !self.backlog.is_empty();
                    let is_used = |index| self.copies.contains_key(&(payment, index));
                    let action =
                        attempts.handle_deadline(&mut self.policy, has_backlog, is_used, now);
                    self.apply_action(payment, action, now);
                }
                Timer::Probe(payment, index, stage) => {
                    let key = (payment, index);
                    let copy = self.copies.get(&key);
                    if let Some(copy) = copy.filter(|copy| copy.is_probe && copy.stage == stage) {
                        self.policy.record_loss(index, stage, copy.sent_at, now);
                        self.copies.remove(&key);
                    }
                }
                Timer::Release => self.release_backlog(now),
            }
        }
        while let Some(index) = self.policy.take_demotion() {
            self.handle_demotion(index, now);
        }
    }

    fn handle_demotion(&mut self, index: NodeIndex, now: Duration) {
        let keys = self.copies.keys().filter(|key| key.1 == index);
        for payment in BTreeSet::from_iter(keys.map(|key| key.0)) {
            let has_backlog = !self.backlog.is_empty();
            let is_used = |index| self.copies.contains_key(&(payment, index));
            let action = self.attempts[payment].as_mut().and_then(|attempts| {
                attempts.record_demotion(&mut self.policy, index, has_backlog, is_used, now)
            });
            if action.is_some() {
                self.apply_action(payment, action, now);
            }
        }
    }

    fn release_backlog(&mut self, now: Duration) {
        let is_obsolete = |payment: &PaymentIndex| self.records[*payment].committed_at.is_some();
        let released =
            (self.backlog).release_entries(&mut self.policy, RELEASE_INTERVAL, now, is_obsolete);
        if !self.backlog.is_empty() {
            (self.timers).push(Reverse((now + RELEASE_INTERVAL, Timer::Release)));
        }
        for payment in released {
            let is_used = |index| self.copies.contains_key(&(payment, index));
            let action = (self.attempts[payment].as_mut())
                .and_then(|attempts| attempts.handle_release(&mut self.policy, is_used, now));
            self.apply_action(payment, action, now);
        }
    }

    fn apply_action(&mut self, payment: PaymentIndex, action: Option<Action>, now: Duration) {
        match action {
            Some(Action::Retry(index)) => {
                self.send_copy(payment, index, false, now);
                if let Some(probed_index) = self.policy.take_due_probe(now) {
                    self.send_copy(payment, probed_index, true, now);
                    self.start_probe_timer(payment, probed_index, Stage::Commit, now);
                }
            }
            Some(Action::Hedge(indexes)) => {
                (indexes.into_iter()).for_each(|index| self.send_copy(payment, index, false, now));
            }
            Some(Action::JoinBacklog) => {
                if self.backlog.is_empty() {
                    (self.timers).push(Reverse((now + RELEASE_INTERVAL, Timer::Release)));
                }
                (self.backlog).push_entry(self.records[payment].started_at, payment);
            }
            // A lookup tries further validators by itself, so the payment needs no further timer.
            Some(Action::LookUp) => return self.requests.push((payment, Request::LookUp)),
            None => {}
        }
        if let Some(deadline) = (self.attempts[payment].as_ref()).and_then(Attempts::get_deadline) {
            (self.timers).push(Reverse((deadline, Timer::Attempts(payment))));
        }
    }

    fn send_copy(
        &mut self,
        payment: PaymentIndex,
        index: NodeIndex,
        is_probe: bool,
        now: Duration,
    ) {
        if let Some(attempts) = self.attempts[payment].as_mut().filter(|_| !is_probe) {
            attempts.record_copy(&self.policy, index, now);
        }
        let copy = PendingCopy {
            stage: Stage::Commit,
            stage_started_at: now,
            sent_at: now,
            is_probe,
        };
        self.copies.entry((payment, index)).or_insert(copy);
        self.requests.push((payment, Request::Submit(index)));
    }

    fn start_probe_timer(
        &mut self,
        payment: PaymentIndex,
        index: NodeIndex,
        stage: Stage,
        now: Duration,
    ) {
        let timer = Timer::Probe(payment, index, stage);
        (self.timers).push(Reverse((now + self.policy.get_timeout(stage), timer)));
    }

    fn finish_payment(&mut self, payment: PaymentIndex, now: Duration) {
        self.attempts[payment] = None;
        self.records[payment].settled_at = Some(now);
    }
}
