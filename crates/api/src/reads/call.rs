//! The unary reads, within the scope of their principal.
//!
//! A subject outside the scope takes the same steps as one that does not exist, and both get the
//! same denial.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout_at},
};
use tonic::{Code, Status};
use vatrena_execution::LookupError;
use vatrena_proto::{self as proto, Scope, get_account_response, get_settlement_response};
use vatrena_runtime::get_unix_time_ms;
use vatrena_types::{
    AccountId, Claim, Day, Height, NameError, SettlementReceipt, Transaction, encode,
};

use crate::{
    access::principal::Principal,
    reads::receipts::{encode_with_holders, find_readable_receipt},
    refusals::to_unavailable,
    state::ApiState,
};

/// How long a read waits for heights in all.
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a lookup that asks for it waits for a settlement.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// Far longer than a lookup of a receipt takes.
const DENIAL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until the next multiple of [`DENIAL_INTERVAL`] after `started_at`, so that the time of a denial
/// does not show whether its lookup found a receipt.
pub(crate) async fn delay_denial(started_at: Instant) {
    let interval_count = started_at.elapsed().as_nanos() / DENIAL_INTERVAL.as_nanos() + 1;
    sleep_until(started_at + DENIAL_INTERVAL * interval_count as u32).await;
}

/// One call, from its arrival.
pub(crate) struct Read<'a> {
    pub api: &'a ApiState,
    pub principal: &'a Arc<Principal>,
    deadline: Instant,
    /// The finalized height on arrival.
    head_height: Height,
}

impl<'a> Read<'a> {
    /// Fails unless the credential is valid, and the node is current and has capacity.
    pub fn admit_call(api: &'a ApiState, principal: &'a Arc<Principal>) -> Result<Self, Status> {
        api.check_access(principal)?;
        api.read_pool.check_capacity(principal)?;
        Ok(Self {
            api,
            principal,
            deadline: Instant::now() + HEIGHT_TIMEOUT,
            head_height: api.recent_blocks.get_head_height(),
        })
    }

    pub async fn read_settlement(
        &self,
        request: &proto::GetSettlementRequest,
    ) -> Result<get_settlement_response::Result, Status> {
        use get_settlement_response::Result::{Absence, Settlement};
        let claim = request.parse_claim().map_err(Status::invalid_argument)?;
        let business_date = (u16::try_from(request.business_date).map(Day)).map_err(|_| {
            Status::invalid_argument(format!(
                "business_date is {}, expected at most {}",
                request.business_date,
                Day::MAX.0
            ))
        })?;
        let business_date = Some(business_date).filter(|&date| date > Day::MIN);
        let look_up = |reports_absence: bool| {
            let (claim, request, head_height) = (claim.clone(), request.clone(), self.head_height);
            self.api
                .read_pool
                .run_read(self.principal, move |api, principal| {
                    // The height is read first, so that the lookup covers at least the blocks up to it.
                    let height = api.settlements.get_certified_height();
                    match find_visible_settlement(api, principal, &request, &claim, business_date) {
                        Some(Ok(Finding::Settlement(settlement))) => {
                            Ok(Some(Settlement(settlement)))
                        }
                        Some(Err(LookupError::Uncertified(_))) => Ok(None),
                        Some(Err(error)) => Err(to_unavailable(error)),
                        _ if !reports_absence => Ok(None),
                        Some(Ok(Finding::Unused)) => Ok(Some(Absence(build_absence(api, height)?))),
                        Some(Ok(Finding::NoOwnReceipt)) => Err(Status::not_found(format!(
                            "{claim} is used, but the transaction has no own receipt"
                        ))),
                        None => {
                            check_credits_readable(api, principal, height, head_height)?;
                            Err(principal.deny_read(claim))
                        }
                    }
                })
        };
        let mut heights = self.api.settlements.subscribe_height();
        let wait_deadline = Instant::now() + SETTLEMENT_TIMEOUT;
        loop {
            if let Some(result) = look_up(false).await? {
                return Ok(result);
            }
            if !request.waits
                || !matches!(
                    timeout_at(wait_deadline, heights.changed()).await,
                    Ok(Ok(()))
                )
                || Instant::now() >= wait_deadline
            {
                break;
            }
        }
        self.wait_for_certification(Height(request.minimum_height))
            .await?;
        loop {
            let result = look_up(true).await;
            if (result.as_ref()).is_err_and(|status| status.code() == Code::PermissionDenied) {
                delay_denial(self.deadline - HEIGHT_TIMEOUT).await;
            }
            if let Some(result) = result? {
                return Ok(result);
            }
            let Ok(Ok(())) = timeout_at(self.deadline, heights.changed()).await else {
                return Err(Status::unavailable(format!(
                    "the outcome of {claim} is not certified yet"
                )));
            };
        }
    }

    pub async fn read_account(
        &self,
        request: &proto::GetAccountRequest,
    ) -> Result<get_account_response::Result, Status> {
        use get_account_response::Result::{Absence, Proof};
        let name: AccountId = request
            .name
            .parse()
            .map_err(|error: NameError| Status::invalid_argument(error.to_string()))?;
        let with_sequences = request.with_sequences;
        let known_certificates = request.known_certificates.unwrap_or_default();
        let (mut minimum_height, mut reports_absence) =
            (Height(request.minimum_height.max(1)), false);
        loop {
            let heights = self.api.settlements.subscribe_state_height();
            let state_height = self
                .wait_for_height(heights, minimum_height, "state")
                .await?;
            let look_up = move |api: &ApiState, principal: &Principal| {
                let height = api.settlements.get_certified_height();
                let (index, is_visible) = api.settlements.read_ledger(|ledger| {
                    let index = ledger.find_account(&name).map(|(index, _)| index);
                    (
                        index,
                        principal.can_read_account(ledger, &name, with_sequences),
                    )
                });
                match index {
                    Some(index) if is_visible => {
                        let proof = api.settlements.prove_account(index, with_sequences);
                        proof
                            .map(|mut proof| {
                                api.freshness
                                    .check_height(proof.certificate.statement.height)?;
                                let height = proof.certificate.statement.height;
                                known_certificates.omit_signatures(height, &mut proof.certificate);
                                Ok(Proof(encode(&proof).into()))
                            })
                            .transpose()
                    }
                    _ if !reports_absence => Ok(None),
                    None if is_visible => Ok(Some(Absence(build_absence(api, height)?))),
                    _ => Err(principal.deny_read(format_args!("account {name}"))),
                }
            };
            if let Some(result) = self.api.read_pool.run_read(self.principal, look_up).await? {
                return Ok(result);
            }
            if reports_absence {
                // The account was opened after the last checkpoint.
                minimum_height = state_height + 1;
            } else {
                self.wait_for_certification(minimum_height).await?;
                reports_absence = true;
            }
        }
    }

    /// Precedes the report of an absence, so that it covers what was finalized before the call. A
    /// node whose execution lags longer than the timeout reports the height that it has reached.
    pub async fn wait_for_certification(&self, minimum_height: Height) -> Result<(), Status> {
        let subscribe_height = || self.api.settlements.subscribe_height();
        _ = self
            .wait_for_height(subscribe_height(), self.head_height, "settled")
            .await;
        self.wait_for_height(subscribe_height(), minimum_height, "settled")
            .await
            .map(drop)
    }

    /// Returns the height once it is at least `minimum_height`.
    pub async fn wait_for_height(
        &self,
        mut heights: watch::Receiver<Height>,
        minimum_height: Height,
        height_name: &str,
    ) -> Result<Height, Status> {
        _ = timeout_at(
            self.deadline,
            heights.wait_for(|height| *height >= minimum_height),
        )
        .await;
        let height = *heights.borrow();
        if height < minimum_height {
            return Err(Status::unavailable(format!(
                "the {height_name} height is {height}, below minimum_height {minimum_height}"
            )));
        }
        Ok(height)
    }
}

enum Finding {
    Settlement(proto::Settlement),
    Unused,
    NoOwnReceipt,
}

/// Fails if the node may have missed a payment to the principal's member, which a denial would report as none of its
/// own. It does not depend on the claim, so it shows nothing about that.
fn check_credits_readable(
    api: &ApiState,
    principal: &Principal,
    certified_height: Height,
    head_height: Height,
) -> Result<(), Status> {
    if !principal.has_scope(Scope::ReadOwn) {
        return Ok(());
    }
    if certified_height < head_height {
        return Err(Status::unavailable(format!(
            "the settled height is {certified_height}, below the finalized height {head_height}"
        )));
    }
    let log = &api.context.log;
    if log.get_evicted_cursor().height > Height(0)
        && (log.get_sealed_log()).is_some_and(|sealed_log| sealed_log.is_store_unavailable())
    {
        return Err(to_unavailable(LookupError::Unavailable("archive")));
    }
    Ok(())
}

/// Returns the result of the lookup, or `None` if it is outside the principal's scope. An error needs the same scope
/// as an absence, unless the unreadable payment may be a credit to the principal's member.
fn find_visible_settlement(
    api: &ApiState,
    principal: &Principal,
    request: &proto::GetSettlementRequest,
    claim: &Claim,
    business_date: Option<Day>,
) -> Option<Result<Finding, LookupError>> {
    if let Claim::FollowUp { transaction_id, .. } = *claim {
        return can_read_follow_ups(api, principal, request, transaction_id)
            .then(|| find_follow_up(api, request, claim));
    }
    let submitted = verify_submission(api, principal, request.transaction.clone(), claim);
    let answered = submitted
        .as_ref()
        .filter(|submitted| request.answers_transaction && submitted.is_version_6());
    // The payee's member also holds a settled transaction. Once its ids can have been used again, its
    // signature therefore authorizes nothing but its own receipt.
    let rules = api.context.membership.get_value().genesis.get_rules();
    let authorization = submitted.as_ref().filter(|submitted| {
        rules
            .check_business_date(submitted, get_unix_time_ms())
            .is_ok()
    });
    let can_read_receipt = |receipt: &SettlementReceipt| {
        let (transaction, concerns_target) = (
            &receipt.transaction,
            receipt.proof.outcome.concerns_target(),
        );
        api.settlements.read_ledger(|ledger| {
            principal.can_read_transaction(ledger, transaction, concerns_target)
                || (principal.has_scope(Scope::Submit)
                    && request.transaction_id == transaction.get_id().0[..])
                || authorization.is_some_and(|submitted| {
                    principal.can_learn_conflict(ledger, submitted, receipt)
                })
        })
    };
    let encode_finding = |mut receipt: SettlementReceipt| {
        let known_certificates = request.known_certificates.unwrap_or_default();
        known_certificates.omit_signatures(receipt.proof.header.height, &mut receipt.certificate);
        encode_with_holders(api, principal, authorization, &receipt).map(Finding::Settlement)
    };
    let find_result = || {
        if let Some(submitted) = answered
            && let Some(own) = find_readable_receipt(api, principal, submitted)?
        {
            return encode_finding(own).map(Some);
        }
        match api
            .settlements
            .find_dated_settlement(claim, business_date)?
        {
            None => Ok(Some(Finding::Unused)),
            Some(_) if answered.is_some() => Ok(Some(Finding::NoOwnReceipt)),
            Some(receipt) => can_read_receipt(&receipt)
                .then(|| encode_finding(receipt))
                .transpose(),
        }
    };
    find_result().transpose().filter(|result| {
        let is_failure = matches!(
            result,
            Err(LookupError::Unavailable(_) | LookupError::Internal(_))
        );
        matches!(result, Ok(Finding::Settlement(_)))
            || (is_failure && principal.has_scope(Scope::ReadOwn))
            || api.settlements.read_ledger(|ledger| {
                can_read_absence(ledger, principal, claim, authorization)
                    || authorization
                        .is_some_and(|submitted| is_payers_claim(ledger, claim, submitted))
            })
    })
}

/// The follow-ups of a payment concern both of its accounts. The scope `submit` reads only
/// the resolution, which has no other transaction than the one in `request`.
fn can_read_follow_ups(
    api: &ApiState,
    principal: &Principal,
    request: &proto::GetSettlementRequest,
    transaction_id: vatrena_types::Digest,
) -> bool {
    let is_resolution = request.follow_up == Some(vatrena_types::FollowUp::Resolution as u32);
    let can_read_payment = |payment: Transaction| {
        payment.get_id() == transaction_id
            && (is_resolution && principal.has_scope(Scope::Submit)
                || api
                    .settlements
                    .read_ledger(|ledger| principal.can_read_transaction(ledger, &payment, true)))
    };
    principal.has_scope(Scope::ReadAll)
        || Transaction::decode(request.transaction.clone()).is_ok_and(can_read_payment)
}

fn find_follow_up(
    api: &ApiState,
    request: &proto::GetSettlementRequest,
    claim: &Claim,
) -> Result<Finding, LookupError> {
    let Some(mut receipt) = api.settlements.find_settlement(claim)? else {
        return Ok(Finding::Unused);
    };
    let known_certificates = request.known_certificates.unwrap_or_default();
    known_certificates.omit_signatures(receipt.proof.header.height, &mut receipt.certificate);
    Ok(Finding::Settlement(
        crate::reads::receipts::encode_settlement(&receipt),
    ))
}

/// Returns the transaction in `bytes` if the principal may submit it, and it is validly signed and has `claim`.
fn verify_submission(
    api: &ApiState,
    principal: &Principal,
    bytes: Bytes,
    claim: &Claim,
) -> Option<Transaction> {
    if bytes.is_empty() || !principal.has_scope(Scope::Submit) {
        return None;
    }
    let chain_id = api.context.membership.get_value().committee.get_chain_id();
    (Transaction::decode(bytes).ok()).filter(|submitted| {
        submitted.has_claim(claim) && submitted.verify_signature(chain_id).is_ok()
    })
}

/// A submitter needs the absence of a claim to conclude that its payment has expired. Without the
/// payer's key, it could test which sequences and ids are used.
fn can_read_absence(
    ledger: &vatrena_ledger::Ledger,
    principal: &Principal,
    claim: &Claim,
    submitted: Option<&Transaction>,
) -> bool {
    let is_own_submission = submitted.is_some_and(|submitted| {
        principal.owns_account(ledger, &submitted.get_body().payer)
            && principal.can_learn_outcome(ledger, submitted)
    });
    let has_scope = principal.has_scope(Scope::ReadOwn) || is_own_submission;
    principal.has_scope(Scope::ReadAll) || (has_scope && principal.owns_claim(ledger, claim))
}

/// Returns whether `submitted` is signed with its payer's key, and `claim`, which it has, belongs to that
/// payer or its member. The holder of that key can submit, and learn the outcome, with any member's credential.
fn is_payers_claim(
    ledger: &vatrena_ledger::Ledger,
    claim: &Claim,
    submitted: &Transaction,
) -> bool {
    let body = submitted.get_body();
    ledger.find_account(&body.payer).is_some_and(|(_, payer)| {
        payer.key == body.key
            && (matches!(claim, Claim::Sequence { .. })
                || submitted
                    .get_payment_header()
                    .is_some_and(|header| ledger.owns_ids(payer, header)))
    })
}

/// May read the disk.
fn build_absence(api: &ApiState, height: Height) -> Result<proto::Absence, Status> {
    let block = api.settlements.get_block(height).map_err(to_unavailable)?;
    let timestamp_ms = block.map_or(0, |block| block.get_certificate().statement.timestamp_ms);
    api.freshness.check_height(height)?;
    Ok(proto::Absence {
        height: u64::from(height),
        timestamp_ms,
        ..Default::default()
    })
}

/// A certificate holds no member's data and never changes, so any node serves it to any credential.
pub(crate) async fn read_certificate(
    api: &ApiState,
    principal: &Arc<Principal>,
    request: proto::GetCertificateRequest,
) -> Result<proto::GetCertificateResponse, Status> {
    let (kind, height) = (request.kind(), Height(request.height));
    let read_encoding = move |api: &ApiState, _: &Principal| match kind {
        proto::CertificateKind::Commit => {
            let block = api.get_block(height).map_err(to_unavailable)?;
            let certificate = block.and_then(|block| block.certificate);
            Ok(certificate.map(|certificate| encode(&certificate)))
        }
        proto::CertificateKind::Result => {
            let results = api.settlements.get_block(height).map_err(to_unavailable)?;
            Ok(results.map(|results| encode(results.get_certificate())))
        }
        proto::CertificateKind::Unspecified => Err(Status::invalid_argument("kind is not set")),
    };
    api.read_pool.check_capacity(principal)?;
    let certificate = api.read_pool.run_read(principal, read_encoding).await?;
    let certificate = certificate
        .ok_or_else(|| Status::not_found(format!("no {kind:?} certificate at height {height}")))?;
    Ok(proto::GetCertificateResponse {
        certificate: certificate.into(),
    })
}
