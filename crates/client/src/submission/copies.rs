//! The copies of one transaction: where they are sent, and what their answers say about a validator.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tokio::time::Instant;
use vatrena_load_control::{Action, Attempts, FailoverPolicy, Stage};
use vatrena_types::{Outcome, ValidatorIndex};

use super::{LiveCopy, Submission};
use crate::{
    NodeError, NodeIndex, SubmitError,
    backlog::join_backlog,
    connection::{Connection, Event, Inbox},
    probe::start_probe,
    proto::{Refusal, RefusalCause},
    witnesses::Witnesses,
};

impl Submission {
    /// A refusal is final only if the client can confirm its cause.
    pub(super) fn handle_refusal(
        &mut self,
        validator_index: NodeIndex,
        refusal: &Refusal,
        now: Instant,
    ) {
        let context = &self.client.get_group().context;
        context.counters.refusals.fetch_add(1, Ordering::Relaxed);
        let cause = refusal.cause();
        if cause == RefusalCause::ExpectedRejection {
            self.quota_refusers
                .add_node(self.client.get_group(), validator_index);
            return;
        }
        let is_temporary = matches!(cause, RefusalCause::Overloaded | RefusalCause::Unavailable);
        if !is_temporary {
            self.invalidity = self
                .inbox
                .transaction
                .verify_signature(context.chain_id)
                .err();
        }
        if self.invalidity.is_none() {
            let (mut policy, now) = (context.policy.lock(), context.get_time(now));
            let retry_after = Duration::from_millis(refusal.retry_after_ms.into());
            policy.record_busy(validator_index, retry_after, now);
            if !is_temporary {
                policy.record_fault(validator_index, now);
            }
        }
    }

    /// Returns the error once a correct validator must be among those that object in one way.
    pub(super) fn find_objection(&self) -> Option<SubmitError> {
        let group = self.client.get_group();
        match &self.last_error {
            (_, NodeError::Refused(refusal))
                if self.quota_refusers.has_quorum(group) && self.copies.is_empty() =>
            {
                Some(SubmitError::QuotaExceeded(refusal.message.clone()))
            }
            _ => None,
        }
    }

    /// Sends a copy to each validator that has not reported, since the lookup has ended with `denial`.
    pub(super) fn request_reports(&mut self, denial: NodeError) {
        self.lookup_denial = Some(denial);
        let group = self.client.get_group().clone();
        let reporters = self.wrong_key_reporters.get_nodes(&group);
        for index in group
            .iter_nodes()
            .filter(|&index| group.context.get_endpoint(index).is_ok())
        {
            if !reporters.contains(ValidatorIndex(index)) {
                self.send_copy_to(ValidatorIndex(index));
            }
        }
    }

    /// After [`Self::request_reports`], returns the error once a quorum reports `wrong_key`, or no quorum can agree.
    pub(super) fn conclude_reports(&mut self) -> Option<SubmitError> {
        self.lookup_denial.as_ref()?;
        if self.has_wrong_key() {
            self.lookup_denial = None;
            return Some(SubmitError::NoEffect {
                reported_outcome: Some(Outcome::WrongKey),
                is_expired: false,
            });
        }
        let group = self.client.get_group();
        let report_count = self.wrong_key_reporters.get_nodes(group).len();
        let is_undecidable = report_count + self.copies.len() < group.get_witness_count();
        (self.lookup_denial.take_if(|_| is_undecidable)).map(SubmitError::AccessDenied)
    }

    /// Sends the transaction to every validator, and returns whether a quorum reports that its sequence is
    /// unusable. It serves a credential that cannot read the payer's account.
    pub async fn confirm_unusable_sequence(&self) -> bool {
        let (group, now) = (self.client.get_group(), Instant::now());
        let inbox = Inbox::new(self.inbox.transaction.clone());
        let send_copy = |index| {
            group
                .get_shared_connection(index, now)
                .send_copy(&inbox, now)
        };
        let _copies = Vec::from_iter(group.iter_nodes().map(send_copy));
        let collect_reports = async {
            let mut reporters = Witnesses::default();
            while !reporters.has_quorum(group) {
                if let (index, Event::NotFinal(Outcome::SequenceUsed | Outcome::SequenceRetired)) =
                    inbox.receive_event().await
                {
                    reporters.add_node(group, index);
                }
            }
        };
        tokio::time::timeout(self.client.get_timeout(), collect_reports)
            .await
            .is_ok()
    }

    /// Counts each objection as a lost copy, after the transaction has moved money.
    pub(super) fn score_false_objections(&self) {
        for ValidatorIndex(index) in self
            .quota_refusers
            .get_nodes(self.client.get_group())
            .iter()
        {
            let context = self.get_context();
            let [started_at, now] =
                [self.history.started_at, Instant::now()].map(|time| context.get_time(time));
            context
                .policy
                .lock()
                .record_loss(index, Stage::Commit, started_at, now);
        }
    }

    pub(super) fn send_first_copy(&mut self, now: Instant) {
        let group = self.client.get_group();
        let has_backlog = group.context.backlog.is_active();
        let connection = (!has_backlog).then(|| self.client.select_connection(now));
        let Some(connection) = connection.flatten() else {
            return self.wait_in_backlog();
        };
        self.send_copy(connection, now);
        self.start_due_probe(now);
    }

    fn start_due_probe(&self, now: Instant) {
        let group = self.client.get_group();
        let probed_index =
            (group.context.policy.lock()).take_due_probe(group.context.get_time(now));
        if let Some(index) = probed_index.filter(|index| self.find_copy(*index).is_none()) {
            start_probe(group, index, &self.inbox, now);
        }
    }

    /// Calls `update` with the policy, the policy's time, and the validators that must get no copy.
    pub(super) fn update_attempts<T>(
        &mut self,
        now: Instant,
        update: impl FnOnce(
            &mut Attempts,
            &mut FailoverPolicy,
            &dyn Fn(NodeIndex) -> bool,
            Duration,
        ) -> T,
    ) -> T {
        let group = self.client.get_group();
        let context = &group.context;
        let objectors = self.quota_refusers.get_nodes(group);
        let answerers = (self.unrenewed_answerers).map(|answerers| answerers.get_nodes(group));
        let is_excluded = |index| {
            objectors.contains(ValidatorIndex(index))
                || answerers.is_some_and(|nodes| nodes.contains(ValidatorIndex(index)))
        };
        let mut policy = context.policy.lock();
        let result = update(
            &mut self.attempts,
            &mut policy,
            &is_excluded,
            context.get_time(now),
        );
        while let Some(index) = policy.take_demotion() {
            context.demotions.get_signal(index).notify_waiters();
        }
        result
    }

    /// Returns whether the action is a lookup, which the caller runs.
    pub(super) fn apply_action(&mut self, action: Option<Action>, now: Instant) -> bool {
        let group = self.client.get_group().clone();
        let counters = &group.context.counters;
        let (indexes, counter) = match action {
            None => return false,
            Some(Action::LookUp) => return true,
            Some(Action::JoinBacklog) => {
                self.wait_in_backlog();
                return false;
            }
            Some(Action::Hedge(indexes)) => (indexes, &counters.hedges),
            Some(Action::Retry(index)) if self.history.copy_count == 0 => {
                (vec![index], &counters.shared_first_attempts)
            }
            Some(Action::Retry(index)) => (vec![index], &counters.retries),
        };
        counter.fetch_add(indexes.len() as u64, Ordering::Relaxed);
        for index in indexes {
            self.send_copy(group.get_shared_connection(index, now), now);
        }
        self.start_due_probe(now);
        false
    }

    pub(super) fn wait_in_backlog(&mut self) {
        let mut cause = self.client.get_group().context.backlog_cause.lock();
        match (&self.last_error, &*cause) {
            ((_, NodeError::NoAnswer), Some(cause)) => self.last_error = cause.clone(),
            ((_, NodeError::NoAnswer), None) => {}
            (own_cause, _) => *cause = Some(own_cause.clone()),
        }
        drop(cause);
        self.backlog_release = Some(join_backlog(
            &self.client.get_group().context,
            &self.inbox.transaction,
            self.history.started_at,
        ));
    }

    pub(super) fn send_copy(&mut self, connection: Arc<Connection>, now: Instant) {
        let index = connection.validator_index;
        self.history.first_validator.get_or_insert(index);
        self.history.copy_count += 1;
        self.update_attempts(now, |attempts, policy, _, now| {
            attempts.record_copy(policy, index, now)
        });
        self.copies.push(LiveCopy {
            copy: connection.send_copy(&self.inbox, now),
            sent_at: now,
            is_committed: false,
        });
    }

    pub(super) fn find_copy(&self, validator_index: NodeIndex) -> Option<usize> {
        self.copies
            .iter()
            .position(|live| live.copy.get_validator_index() == validator_index)
    }
}
