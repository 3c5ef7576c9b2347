//! Verified reads, hedged over the validators.
//!
//! A read asks for a state at or above the client's high-water mark and the current height, and of a
//! bounded age. One proof settles it. That of an absence is the signatures of q validators on a nonce
//! of the client.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use vatrena_load_control::Stage;
use vatrena_types::{
    AbsenceNonce, AccountId, AccountProof, Assertion, Certificate, Committee, Directory,
    FormerRoutingIds, Height, Predicate, ValidatorIndex, ValidatorSet, decode,
};

use crate::{
    Client, NodeError, NodeIndex, ReadError,
    connection::Connection,
    error::Denials,
    proto::{
        Absence, GetAccountRequest, GetStatusRequest, GetStatusResponse, get_account_response,
    },
    transport::RpcClient,
};

/// The handshakes of many clients that start together may take this long.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(600);
/// The pause after as many failures as the committee has validators.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const MAX_FAN_OUT: usize = 8;

pub(crate) enum Answer<T> {
    Proven(T),
    /// Absent from every block up to one with this timestamp.
    Absent {
        timestamp_ms: u64,
    },
}

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// A read that the application asked for.
    Query,
    /// Only establishes the client's own connection.
    Connect,
    /// A query that starts a feed.
    FirstPage,
    /// A query that continues a feed: at a node that is not avoided, and first at that of the previous page.
    NextPage {
        previous_node: NodeIndex,
        avoided_nodes: ValidatorSet,
    },
    /// The lookup of a submitted transaction, which does not wait behind queries.
    Submission {
        /// The validator whose settlement is overdue.
        late_validator: Option<NodeIndex>,
    },
}

/// The oldest block that an answer may rest on. A settlement receipt is final, so it is exempt.
#[derive(Clone, Copy)]
pub(crate) struct Freshness<'a> {
    /// The bounds follow its latest epoch, of which it may learn during the read.
    pub client: &'a Client,
    pub minimum_height: u64,
    pub started_at_ms: u64,
    /// Replaces the bound that follows from `started_at_ms` and the client's maximum age.
    pub minimum_timestamp_ms: Option<u64>,
}

impl Freshness<'_> {
    pub fn get_minimum_height(self) -> u64 {
        // Retired keys can put any timestamp on a block of their epoch.
        let first_height = self.client.get_group().get_committee().get_first_height();
        self.minimum_height.max(first_height.into())
    }

    pub fn check_block(self, height: Height, timestamp_ms: u64) -> Result<(), NodeError> {
        let minimum_height = self.get_minimum_height();
        let minimum_timestamp_ms = self.minimum_timestamp_ms.unwrap_or_else(|| {
            (self.started_at_ms).saturating_sub(self.client.get_max_answer_age_ms())
        });
        if height < minimum_height {
            return Err(NodeError::Stale {
                height: u64::from(height),
                minimum_height,
            });
        }
        if timestamp_ms < minimum_timestamp_ms {
            return Err(NodeError::Outdated {
                timestamp_ms,
                minimum_timestamp_ms,
            });
        }
        Ok(())
    }
}

impl<T> Answer<T> {
    pub fn verify_absence(
        absence: Absence,
        predicate: Predicate,
        freshness: Freshness<'_>,
        committee: &Committee,
    ) -> Result<Self, NodeError> {
        let (height, timestamp_ms) = (Height(absence.height), absence.timestamp_ms);
        freshness.check_block(height, timestamp_ms)?;
        let certificate = Certificate {
            statement: Assertion {
                height,
                timestamp_ms,
                predicate,
            },
            signatures: decode(&absence.signatures)?,
        };
        certificate.verify_quorum(committee)?;
        freshness.client.record_timestamp(timestamp_ms);
        Ok(Self::Absent { timestamp_ms })
    }

    pub fn into_option(self) -> Option<T> {
        match self {
            Self::Proven(value) => Some(value),
            Self::Absent { .. } => None,
        }
    }
}

pub(crate) fn require_result<T>(result: Option<T>) -> Result<T, NodeError> {
    result.ok_or_else(|| NodeError::create_invalid_answer("the response has no result"))
}

impl Client {
    /// Connects ahead of the first call, to the preferred validator if it is usable.
    pub async fn connect(&self) -> Result<(), ReadError> {
        // The first connection may reveal that the validator is down or slow; the second avoids it.
        for _ in 0..2 {
            self.migrate_immediately(Instant::now());
            self.ask_nodes(
                self.compute_deadline(),
                CONNECT_HEDGE_DELAY,
                Purpose::Connect,
                |_, _| async { Ok(Answer::Proven(())) },
            )
            .await?;
        }
        Ok(())
    }

    /// Returns the verified state of an account, or `None` if it does not exist. The state includes every
    /// block up to a height that [`Self::get_head_height`] would have returned.
    pub async fn get_account(&self, name: AccountId) -> Result<Option<AccountProof>, ReadError> {
        self.find_current_account(name, false).await
    }

    /// Like [`Self::get_account`] in one call to one node, which may omit later blocks than the high-water
    /// mark, for up to [`crate::ClientOptions::max_answer_age`] by their timestamps. After one
    /// [`Self::get_head_height`], any number of these reads include what was finalized before that call.
    pub async fn get_recent_account(
        &self,
        name: AccountId,
    ) -> Result<Option<AccountProof>, ReadError> {
        let freshness = self.get_freshness(self.get_high_water_mark());
        self.find_account(name, false, freshness, self.compute_deadline())
            .await
    }

    /// Like [`Self::get_account`], with the account's consumed sequences in the proof.
    pub async fn get_account_with_sequences(
        &self,
        name: AccountId,
    ) -> Result<Option<AccountProof>, ReadError> {
        self.find_current_account(name, true).await
    }

    /// Returns the verified directory of members, or `None` if the network has adopted none.
    pub async fn get_directory(&self) -> Result<Option<Directory>, ReadError> {
        let proof = self
            .get_account(self.get_group().context.directory_holder)
            .await?;
        Ok(proof.and_then(|proof| proof.account.status.get_member_record()?.directory.clone()))
    }

    /// Returns the routing ids whose loss the ledger has recorded.
    pub async fn get_former_routing_ids(&self) -> Result<FormerRoutingIds, ReadError> {
        let validators = &self.get_group().get_genesis().validators;
        let proof = match validators.get(usize::from(FormerRoutingIds::HOLDER)) {
            Some(holder) => self.get_account(holder.name).await?,
            None => None,
        };
        let record = (proof.as_ref()).and_then(|proof| proof.account.status.get_member_record());
        Ok(FormerRoutingIds::from_record(record))
    }

    /// Returns what one member of the committee reports about itself. Nothing in it is verified.
    pub async fn get_status(
        &self,
        validator_index: impl Into<ValidatorIndex>,
    ) -> Result<GetStatusResponse, NodeError> {
        let validator_index = NodeIndex::from(validator_index.into());
        self.get_group().context.get_endpoint(validator_index)?;
        let connection = self
            .get_group()
            .get_shared_connection(validator_index, Instant::now());
        let call = async {
            Ok(connection
                .get_rpc_client()
                .await?
                .get_status(GetStatusRequest {})
                .await?
                .into_inner())
        };
        timeout(self.get_timeout(), call)
            .await
            .unwrap_or(Err(NodeError::NoAnswer))
    }

    async fn find_current_account(
        &self,
        name: AccountId,
        with_sequences: bool,
    ) -> Result<Option<AccountProof>, ReadError> {
        let (mut freshness, deadline) = (self.get_freshness(0), self.compute_deadline());
        freshness.minimum_height = self.find_current_height(deadline).await?;
        self.find_account(name, with_sequences, freshness, deadline)
            .await
    }

    async fn find_account(
        &self,
        name: AccountId,
        with_sequences: bool,
        freshness: Freshness<'_>,
        deadline: Instant,
    ) -> Result<Option<AccountProof>, ReadError> {
        let context = &self.get_group().context;
        // A correct validator may wait for its next checkpoint to be certified.
        let checkpoint_window =
            Duration::from_millis(context.get_genesis().get_checkpoint_window_ms());
        let hedge_delay = checkpoint_window + context.policy.lock().get_timeout(Stage::Settlement);
        let ask_validator = |_, mut rpc_client: RpcClient| async move {
            let nonce: AbsenceNonce = rand::random();
            let request = GetAccountRequest {
                nonce: nonce.to_vec().into(),
                name: name.to_string(),
                minimum_height: freshness.get_minimum_height(),
                with_sequences,
                known_certificates: context.state_certificates.list_known_certificates(),
            };
            let mut proof: AccountProof =
                match require_result(rpc_client.get_account(request).await?.into_inner().result)? {
                    get_account_response::Result::Proof(encoded) => decode(&encoded)?,
                    get_account_response::Result::Absence(absence) => {
                        let predicate = Predicate::AccountAbsent { nonce, name };
                        return Answer::verify_absence(
                            absence,
                            predicate,
                            freshness,
                            context.get_committee(),
                        );
                    }
                };
            if proof.account.id != name {
                return Err(NodeError::create_invalid_answer(format!(
                    "proof of account {}, expected {name}",
                    proof.account.id
                )));
            }
            if with_sequences && proof.sequences.is_none() {
                return Err(NodeError::create_invalid_answer(
                    "the proof lacks the requested sequences",
                ));
            }
            let height = proof.certificate.statement.height;
            freshness.check_block(height, proof.certificate.statement.timestamp_ms)?;
            proof.check_account()?;
            proof.certificate = context
                .state_certificates
                .restore_certificate(proof.certificate)?;
            self.raise_high_water_mark(height);
            self.record_timestamp(proof.certificate.statement.timestamp_ms);
            Ok(Answer::Proven(proof))
        };
        Ok(self
            .ask_nodes(deadline, hedge_delay, Purpose::Query, ask_validator)
            .await?
            .into_option())
    }

    /// Asks the group's nodes until one proves an answer. A failed call is replaced at once, and each
    /// `hedge_delay` without a result adds more calls.
    pub(crate) async fn ask_nodes<T, Call: Future<Output = Result<Answer<T>, NodeError>>>(
        &self,
        deadline: Instant,
        hedge_delay: Duration,
        purpose: Purpose,
        ask_validator: impl Fn(NodeIndex, RpcClient) -> Call,
    ) -> Result<Answer<T>, ReadError> {
        let (group, started_at) = (self.get_group(), Instant::now());
        let limiter = &group.read_queue.limiter;
        let mut last_error = (self.get_preferred_validator(), NodeError::NoAnswer);
        let create_error = |(validator_index, last_error)| ReadError {
            timeout: self.get_timeout(),
            validator_index,
            last_error,
        };
        let _permit = match purpose {
            Purpose::Submission { .. } => None,
            _ => match timeout_at(deadline, limiter.admit_read()).await {
                Ok(Ok(permit)) => Some(permit),
                Ok(Err(error)) => return Err(create_error((last_error.0, error))),
                Err(_) => return Err(create_error(last_error)),
            },
        };
        let ask_validator = &ask_validator;
        let start_call = |connection: Arc<Connection>| async move {
            let validator_index = connection.validator_index;
            let call =
                async { ask_validator(validator_index, connection.get_rpc_client().await?).await };
            (validator_index, call.await)
        };

        let mut calls = FuturesUnordered::new();
        // Validators whose call is in flight, and those whose call has failed.
        let (mut asked, mut failed) = (ValidatorSet::default(), ValidatorSet::default());
        let first_connection = match purpose {
            Purpose::NextPage {
                previous_node,
                avoided_nodes,
            } => {
                failed = avoided_nodes;
                (!avoided_nodes.contains(ValidatorIndex(previous_node)))
                    .then(|| group.get_read_connection(previous_node, started_at))
            }
            // A late settlement is looked up at a validator whose execution is known to be current.
            Purpose::Submission {
                late_validator: Some(avoided),
                ..
            } => {
                failed.insert(ValidatorIndex(avoided));
                None
            }
            Purpose::Query | Purpose::FirstPage => self.select_read_connection(started_at),
            _ => self.select_connection(started_at),
        };
        let first_index = (first_connection.as_ref()).map(|connection| connection.validator_index);
        if let Some(connection) = first_connection {
            asked.insert(ValidatorIndex(connection.validator_index));
            calls.push(start_call(connection));
        }
        let mut denials = Denials::default();
        let (mut hedge_count, mut hedge_at) = (0, Instant::now() + hedge_delay);
        let mut call_count = calls.len();
        loop {
            let now = Instant::now();
            let required_call_count = denials.count_required_calls(group);
            while calls.len() <= hedge_count || call_count < required_call_count {
                let is_excluded = |index| {
                    let validator = ValidatorIndex(index);
                    asked.contains(validator) || failed.contains(validator)
                };
                let is_extra = call_count >= required_call_count;
                // A second denial of one node adds nothing to the quorum, so the other nodes come first.
                let denying_nodes = denials.get_nodes(group);
                let has_denied = |index| denying_nodes.contains(ValidatorIndex(index));
                let choice = {
                    let mut policy = group.context.policy.lock();
                    (policy.choose_reader(|index| is_excluded(index) || has_denied(index)))
                        .or_else(|| policy.choose_reader(is_excluded))
                };
                let Some(index) = choice.filter(|_| !is_extra || limiter.admit_extra_call(now))
                else {
                    if calls.is_empty() {
                        hedge_at = hedge_at.min(now + RETRY_PAUSE);
                    }
                    break;
                };
                call_count += 1;
                asked.insert(ValidatorIndex(index));
                calls.push(start_call(match purpose {
                    Purpose::Query | Purpose::FirstPage | Purpose::NextPage { .. } => {
                        group.get_read_connection(index, now)
                    }
                    _ => group.get_shared_connection(index, now),
                }));
            }
            tokio::select! {
                Some((validator_index, result)) = calls.next() => match result {
                    Ok(answer) => {
                        if matches!(purpose, Purpose::Query)
                            && first_index.is_some_and(|index| index != validator_index)
                        {
                            self.divert_reads(validator_index);
                        }
                        return Ok(answer);
                    }
                    Err(error) => {
                        if let Some(last_error) = denials.record_error(group, validator_index, &error) {
                            return Err(create_error((validator_index, last_error)));
                        }
                        group.context.record_error(validator_index, &error);
                        asked.remove(ValidatorIndex(validator_index));
                        failed.insert(ValidatorIndex(validator_index));
                        last_error = (validator_index, error);
                    }
                },
                () = sleep_until(hedge_at.min(deadline)) => {
                    if hedge_at >= deadline {
                        return Err(create_error(last_error));
                    }
                    failed = ValidatorSet::default();
                    hedge_count += match purpose {
                        // Pages are large, and share the client's link.
                        Purpose::FirstPage | Purpose::NextPage { .. } => 1,
                        _ => (hedge_count + 1).min(MAX_FAN_OUT),
                    };
                    hedge_at = Instant::now() + hedge_delay;
                }
            }
        }
    }
}
