//! One transaction from its first copy to its settlement.
//!
//! Any number of copies is safe, because the ledger executes a (payer, sequence) at most once.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::future::{BoxFuture, OptionFuture};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};
use vatrena_types::{Outcome, Transaction, TransactionError, ValidatorIndex};

use crate::{
    Client, Committed, NodeError, ReadError, Settled, SubmitError,
    backlog::join_backlog,
    connection::{Connection, Event, Inbox, TransactionCopy},
    context::GroupContext,
    error::Denials,
    failover::{Hedge, HedgeTimer, Stage},
    probe::start_due_probe,
    proto::{Refusal, RefusalCause},
    reads::Answer,
};

/// This many failed copies are replaced at once. Later ones wait for an exponential back-off.
const IMMEDIATE_RETRY_COUNT: u32 = 3;
const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
/// The back-off grows to this, or to an eighth of the submission's age if that is more.
const BACKOFF_LIMIT: Duration = Duration::from_millis(250);

/// A transaction on its way. Both waits are cancel-safe, and can be repeated after
/// [`Submission::set_deadline`]. Dropping the handle stops the retries but revokes nothing.
pub struct Submission {
    client: Client,
    inbox: Arc<Inbox>,
    history: SubmissionHistory,
    deadline: Instant,
    /// The copies that a validator may still answer, oldest first.
    copies: Vec<LiveCopy>,
    hedge_timer: HedgeTimer,
    /// When to replace a failed copy.
    retry_at: Option<Instant>,
    /// Set while the submission waits in the group's backlog.
    backlog_release: Option<oneshot::Receiver<()>>,
    failure_count: u32,
    last_error: (ValidatorIndex, NodeError),
    invalidity: Option<TransactionError>,
    denials: Denials,
    committed: Option<Box<Committed>>,
    settled: Option<Box<Settled>>,
    reported_outcome: Option<Outcome>,
}

/// What a submission has done so far.
#[derive(Clone, Copy, Debug)]
pub struct SubmissionHistory {
    pub started_at: Instant,
    /// The validator that got the first copy.
    pub first_validator: Option<ValidatorIndex>,
    pub copy_count: u32,
    /// When the copy that was committed first was sent.
    pub committed_copy_sent_at: Option<Instant>,
}

struct LiveCopy {
    copy: TransactionCopy,
    sent_at: Instant,
    /// The number of hedges that were sent while this copy was unanswered.
    hedge_count: u32,
    is_scored: bool,
    is_committed: bool,
}

type Lookup = BoxFuture<'static, Result<Answer<Settled>, ReadError>>;

impl Submission {
    pub(crate) fn start(client: Client, transaction: Transaction, now: Instant) -> Self {
        let context = &client.get_group().context;
        let hedge_timer = context.hedge_policy.lock().start_timer(Stage::Commit, now);
        let mut submission = Self {
            invalidity: transaction
                .check_network(context.committee.get_chain_id())
                .err(),
            inbox: Inbox::new(transaction),
            denials: Denials::default(),
            history: SubmissionHistory {
                started_at: now,
                first_validator: None,
                copy_count: 0,
                committed_copy_sent_at: None,
            },
            deadline: now + client.get_timeout(),
            copies: Vec::with_capacity(1),
            hedge_timer,
            retry_at: None,
            backlog_release: None,
            failure_count: 0,
            last_error: (client.get_preferred_validator(), NodeError::NoAnswer),
            committed: None,
            settled: None,
            reported_outcome: None,
            client,
        };
        match (
            &submission.invalidity,
            submission.get_context().backlog.is_active(),
        ) {
            (Some(_), _) => {}
            (None, true) => submission.wait_in_backlog(),
            (None, false) => submission.send_first_copy(now),
        }
        submission
    }

    pub fn get_transaction(&self) -> &Transaction {
        &self.inbox.transaction
    }

    pub fn get_history(&self) -> SubmissionHistory {
        self.history
    }

    /// Replaces the time at which the waits end with [`SubmitError::Unknown`].
    pub fn set_deadline(&mut self, deadline: Instant) {
        self.deadline = deadline;
    }

    /// Sends a further copy to a member of the committee, unless it has one already.
    pub fn send_copy_to(&mut self, validator_index: ValidatorIndex) {
        if self.invalidity.is_none() && self.find_copy(validator_index).is_none() {
            let now = Instant::now();
            self.send_copy(
                self.client
                    .get_group()
                    .get_shared_connection(validator_index, now),
                now,
            );
        }
    }

    /// Waits for a verified proof that the transaction is in the finalized log.
    pub async fn wait_for_commit(&mut self) -> Result<&Committed, SubmitError> {
        self.run_until(|submission| submission.committed.is_some())
            .await?;
        Ok(self
            .committed
            .as_deref()
            .expect("the wait ends with a commit"))
    }

    /// Waits for the verified, final outcome of the transaction's (payer, sequence).
    pub async fn wait_for_settlement(&mut self) -> Result<&Settled, SubmitError> {
        self.run_until(|submission| submission.settled.is_some())
            .await?;
        Ok(self
            .settled
            .as_deref()
            .expect("the wait ends with a settlement"))
    }

    async fn run_until(&mut self, is_done: fn(&Self) -> bool) -> Result<(), SubmitError> {
        let mut lookup: Option<Lookup> = None;
        let mut timer = pin!(sleep_until(self.deadline));
        while !is_done(self) {
            if let Some(error) = &self.invalidity {
                return Err(error.clone().into());
            }
            if let (_, error @ NodeError::AccessDenied(_)) = &self.last_error
                && self.copies.is_empty()
            {
                return Err(SubmitError::AccessDenied(error.clone()));
            }
            if self.committed.is_some()
                && lookup.is_none()
                && !self.copies.iter().any(|live| live.is_committed)
            {
                lookup = Some(self.start_lookup());
            }
            let hedge_at =
                (lookup.is_none() && !self.copies.is_empty()).then_some(self.hedge_timer.deadline);
            let wake_at = [hedge_at, self.retry_at]
                .into_iter()
                .flatten()
                .fold(self.deadline, Instant::min);
            tokio::select! {
                biased;
                (validator_index, event) = self.inbox.receive_event() => self.handle_event(validator_index, event),
                Some(_) = OptionFuture::from(self.backlog_release.as_mut()) => self.handle_release(),
                Some(result) = OptionFuture::from(lookup.as_mut()) => {
                    lookup = None;
                    self.handle_lookup(result)?;
                }
                () = async { timer.as_mut().reset(wake_at); timer.as_mut().await } => {
                    if self.handle_timer(hedge_at)? {
                        lookup = Some(self.start_lookup());
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns whether the settlement is overdue, and should be looked up.
    fn handle_timer(&mut self, hedge_at: Option<Instant>) -> Result<bool, SubmitError> {
        let now = Instant::now();
        if now >= self.deadline {
            let (validator_index, last_error) = self.last_error.clone();
            return Err(SubmitError::Unknown {
                elapsed: now - self.history.started_at,
                validator_index,
                last_error,
            });
        }
        if self.retry_at.take_if(|time| *time <= now).is_some() {
            self.replace_failed_copy(now);
        } else if hedge_at.is_some_and(|time| time <= now) {
            let context = &self.client.get_group().context;
            if context.is_overloaded() && self.hedge_timer.postpone_for_overload(now) {
                return Ok(false);
            }
            let hedge = context
                .hedge_policy
                .lock()
                .poll_hedge(&mut self.hedge_timer, now);
            match hedge {
                Some(hedge) if self.committed.is_some() => {
                    // Withheld bodies delay the execution of correct validators too. Demoting many
                    // of them would leave no room to demote one that delays commits.
                    let is_late =
                        hedge.is_overtaken && context.scoreboard.lock().has_spare_validator();
                    self.score_copies(now, |live| (is_late && live.is_committed).then_some(true));
                    return Ok(true);
                }
                Some(hedge) => self.send_hedge(hedge, now),
                None => {}
            }
        }
        Ok(false)
    }

    fn handle_event(&mut self, validator_index: ValidatorIndex, event: Event) {
        let now = Instant::now();
        let Some(copy_index) = self.find_copy(validator_index) else {
            return;
        };
        match event {
            Event::Committed(committed) => return self.handle_commit(copy_index, committed, now),
            Event::Settled(settled) => self.accept_settlement(settled),
            Event::NotFinal(outcome) => self.reported_outcome = Some(outcome),
            Event::Failed(error) => {
                if let NodeError::Refused(refusal) = &error {
                    self.handle_refusal(copy_index, refusal, now);
                }
                let quorum = self.client.get_group().get_witness_count();
                let denial = self.denials.record_error(validator_index, &error, quorum);
                self.last_error = (validator_index, denial.unwrap_or(error));
            }
        }
        self.copies.remove(copy_index);
        let is_retry_pending = self.retry_at.is_some() || self.backlog_release.is_some();
        if self.committed.is_some() || self.invalidity.is_some() || is_retry_pending {
            return;
        }
        let context = self.get_context();
        let must_wait =
            context.backlog.is_active() || context.scoreboard.lock().count_healthy() == 0;
        match (must_wait, self.copies.is_empty()) {
            (true, true) => self.wait_in_backlog(),
            // Under overload, a failed hedge is not replaced.
            (true, false) => {}
            (false, _) => self.schedule_retry(now),
        }
    }

    fn handle_release(&mut self) {
        self.backlog_release = None;
        if self.copies.is_empty() {
            let now = Instant::now();
            start_due_probe(self.client.get_group(), self.get_transaction(), now);
            self.restart_hedge_timer(Stage::Commit, now);
            self.send_first_copy(now);
        }
    }

    fn handle_commit(&mut self, copy_index: usize, committed: Box<Committed>, now: Instant) {
        self.copies[copy_index].is_committed = true;
        if self.committed.is_some() {
            return;
        }
        self.history.committed_copy_sent_at = Some(self.copies[copy_index].sent_at);
        // A copy that loses to one sent in a later round is late, even if nothing else showed it.
        let winner_hedge_count = self.copies[copy_index].hedge_count;
        self.score_copies(now, |live| match live.is_committed {
            true => Some(false),
            false => (live.hedge_count > winner_hedge_count).then_some(true),
        });
        self.copies[copy_index].is_scored = false;
        if self.copies[0].hedge_count > winner_hedge_count {
            self.get_context().hedge_policy.lock().record_win();
        }
        self.client.raise_high_water_mark(committed.get_height());
        self.committed = Some(committed);
        (self.retry_at, self.backlog_release) = (None, None);
        self.restart_hedge_timer(Stage::Settlement, now);
    }

    /// A refusal is final only if the client can confirm its cause.
    fn handle_refusal(&mut self, copy_index: usize, refusal: &Refusal, now: Instant) {
        let live = &self.copies[copy_index];
        let validator_index = live.copy.get_validator_index();
        let context = &self.client.get_group().context;
        context.counters.refusals.fetch_add(1, Ordering::Relaxed);
        let cause = refusal.cause();
        if !matches!(cause, RefusalCause::Overloaded | RefusalCause::Unavailable) {
            self.invalidity = self
                .inbox
                .transaction
                .verify_signature(context.committee.get_chain_id())
                .err();
        }
        if self.invalidity.is_none() {
            let typical_latency = context
                .hedge_policy
                .lock()
                .get_typical_latency(Stage::Commit);
            let mut scoreboard = context.scoreboard.lock();
            scoreboard.record_busy(
                validator_index,
                Duration::from_millis(refusal.retry_after_ms.into()),
                now,
            );
            if cause != RefusalCause::Overloaded {
                scoreboard.record_fault(validator_index, now);
            } else if now > live.sent_at + typical_latency / 2 {
                // Refusing just before each hedge would otherwise delay payments with impunity.
                scoreboard.record_receipt(validator_index, true, now);
            }
        }
    }

    fn handle_lookup(
        &mut self,
        result: Result<Answer<Settled>, ReadError>,
    ) -> Result<(), SubmitError> {
        match result {
            Ok(Answer::Proven(mut settled)) => {
                self.get_context().hedge_policy.lock().record_win();
                settled.is_other_transaction =
                    settled.get_transaction().get_id() != self.get_transaction().get_id();
                self.accept_settlement(Box::new(settled));
            }
            Ok(Answer::Absent { timestamp_ms }) => {
                let is_expired = timestamp_ms > self.get_transaction().get_body().expires_at_ms;
                return Err(SubmitError::NoEffect {
                    reported_outcome: self.reported_outcome,
                    is_expired,
                });
            }
            Err(error) => self.last_error = (error.validator_index, error.last_error),
        }
        Ok(())
    }

    fn accept_settlement(&mut self, settled: Box<Settled>) {
        self.client.raise_high_water_mark(settled.get_height());
        self.settled.get_or_insert(settled);
    }

    fn start_lookup(&self) -> Lookup {
        self.get_context()
            .counters
            .settlement_lookups
            .fetch_add(1, Ordering::Relaxed);
        let (client, claim) = (self.client.clone(), self.get_transaction().get_claim());
        let minimum_height = self
            .committed
            .as_ref()
            .map_or(0, |committed| committed.get_height());
        let late_validator = self
            .copies
            .iter()
            .find(|live| live.is_committed)
            .map(|live| live.copy.get_validator_index());
        let submitted_id = Some(self.get_transaction().get_id());
        Box::pin(async move {
            client
                .find_settlement(&claim, minimum_height, late_validator, submitted_id)
                .await
        })
    }

    fn send_hedge(&mut self, hedge: Hedge, now: Instant) {
        self.score_copies(now, |_| hedge.is_overtaken.then_some(true));
        self.copies
            .iter_mut()
            .for_each(|live| live.hedge_count += 1);
        let sent_count = (0..hedge.fan_out)
            .take_while(|_| self.send_to_unused_validator(now))
            .count();
        self.get_context()
            .counters
            .hedges
            .fetch_add(sent_count as u64, Ordering::Relaxed);
    }

    fn send_first_copy(&mut self, now: Instant) {
        match self.client.select_connection(now) {
            Some(connection) => self.send_copy(connection, now),
            None => self.wait_in_backlog(),
        }
    }

    fn replace_failed_copy(&mut self, now: Instant) {
        if self.copies.is_empty() {
            self.restart_hedge_timer(Stage::Commit, now);
        }
        if self.send_to_unused_validator(now) {
            self.get_context()
                .counters
                .retries
                .fetch_add(1, Ordering::Relaxed);
        } else if self.copies.is_empty() {
            self.wait_in_backlog();
        }
    }

    fn wait_in_backlog(&mut self) {
        self.backlog_release = Some(join_backlog(
            &self.client.get_group().context,
            self.history.started_at,
        ));
    }

    fn restart_hedge_timer(&mut self, stage: Stage, now: Instant) {
        self.hedge_timer = self
            .client
            .get_group()
            .context
            .hedge_policy
            .lock()
            .start_timer(stage, now);
    }

    fn schedule_retry(&mut self, now: Instant) {
        self.failure_count += 1;
        let backoff = match self.failure_count.checked_sub(IMMEDIATE_RETRY_COUNT + 1) {
            None => Duration::ZERO,
            Some(exponent) => INITIAL_BACKOFF.saturating_mul(2u32.saturating_pow(exponent)),
        };
        let limit = BACKOFF_LIMIT.max((now - self.history.started_at) / 8);
        self.retry_at = Some(now + backoff.min(limit).mul_f32(rand::random_range(0.5..1.0)));
    }

    /// Returns whether there was a validator to send to.
    fn send_to_unused_validator(&mut self, now: Instant) -> bool {
        let choice = self
            .get_context()
            .scoreboard
            .lock()
            .choose_validator(now, |index| self.find_copy(index).is_some());
        if let Some(validator_index) = choice {
            self.send_copy(
                self.client
                    .get_group()
                    .get_shared_connection(validator_index, now),
                now,
            );
        }
        choice.is_some()
    }

    fn send_copy(&mut self, connection: Arc<Connection>, now: Instant) {
        self.history
            .first_validator
            .get_or_insert(connection.validator_index);
        self.history.copy_count += 1;
        let copy = connection.send_copy(&self.inbox, now);
        self.copies.push(LiveCopy {
            copy,
            sent_at: now,
            hedge_count: 0,
            is_scored: false,
            is_committed: false,
        });
    }

    /// Reports each copy to the scoreboard at most once per stage, as late or timely, if
    /// `judge_lateness` can tell.
    fn score_copies(&mut self, now: Instant, judge_lateness: impl Fn(&LiveCopy) -> Option<bool>) {
        let mut scoreboard = self.client.get_group().context.scoreboard.lock();
        for live in self.copies.iter_mut().filter(|live| !live.is_scored) {
            if let Some(is_late) = judge_lateness(live) {
                live.is_scored = true;
                scoreboard.record_receipt(live.copy.get_validator_index(), is_late, now);
            }
        }
    }

    fn find_copy(&self, validator_index: ValidatorIndex) -> Option<usize> {
        self.copies
            .iter()
            .position(|live| live.copy.get_validator_index() == validator_index)
    }

    fn get_context(&self) -> &GroupContext {
        &self.client.get_group().context
    }
}
