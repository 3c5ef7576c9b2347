//! Verified lookups of a sequence, of a payment id, and of the answer to a submitted transaction.

use parking_lot::Mutex;
use vatrena_load_control::Stage;
use vatrena_types::{
    AbsenceNonce, AccountId, Claim, Day, Height, Predicate, ProofError, SettlementReceipt,
    Transaction, decode,
};

use crate::{
    Client, NodeError, NodeIndex, ReadError, Scope, Settled,
    connection::Inbox,
    proto::{GetSettlementRequest, get_settlement_response},
    reads::{Answer, Freshness, Purpose, require_result},
    receipts::check_settlement,
    transport::RpcClient,
    witnesses::Witnesses,
};

pub(crate) struct Query<'a> {
    pub claim: &'a Claim,
    pub business_date: Option<Day>,
    pub freshness: Freshness<'a>,
    /// A transaction with `claim`, as proof of the payer's key.
    pub transaction: Option<&'a Transaction>,
    /// That of the submission of `transaction`. A node can order what a lookup gives it, so that counts as sending.
    pub inbox: Option<&'a Inbox>,
    /// Whether the result must be the answer to `transaction`.
    pub answers_transaction: bool,
    /// Whether the node waits briefly for a settlement.
    pub waits: bool,
}

/// The answers that lack a holder or an own receipt. No proof shows that nothing was omitted, so such an
/// answer is the result only once a correct node must have given one.
#[derive(Default)]
struct PartialAnswers {
    nodes: Witnesses,
    best: Option<Settled>,
}

impl Client {
    /// Returns the outcome of the transaction that consumed `sequence` of `payer`, or `None` if none
    /// has done so up to a height that [`Self::get_head_height`] would have returned.
    pub async fn get_settlement(
        &self,
        payer: AccountId,
        sequence: u64,
    ) -> Result<Option<Settled>, ReadError> {
        self.get_settlement_by_claim(Claim::Sequence { payer, sequence })
            .await
    }

    /// Like [`Self::get_settlement`], also for a payment id. That has the receipt of the executed transaction
    /// whose claim is in force. If only duplicates claim the id, it has the first of those, with its holders.
    /// An instant payment has its resolution, and the outcome `reserved` only if it is proven to have none yet.
    pub async fn get_settlement_by_claim(
        &self,
        claim: Claim,
    ) -> Result<Option<Settled>, ReadError> {
        let settled = match self.look_up_claim(&claim, None, None).await {
            Ok(Some(settled)) if self.is_in_force_under_any_window(&settled.receipt) => {
                return Ok(Some(settled));
            }
            Err(error) if error.is_outside_scope() => None,
            result => result?,
        };
        // The one correct node behind an absence or a denial may not have executed the newest block yet, and the
        // node behind a receipt may hide a change after which its id was forgotten.
        self.raise_to_current_height().await?;
        match settled.filter(|settled| self.check_in_force(&claim, &settled.receipt).is_ok()) {
            Some(settled) => Ok(Some(settled)),
            None => self.look_up_claim(&claim, None, None).await,
        }
    }

    /// Like [`Self::get_settlement_by_claim`]. If transaction versions below 6 have executed the id several
    /// times, a correct node returns the last use up to `business_date`. It asks for no head proof, so an
    /// absence holds up to a recent block at or above the high-water mark. After one [`Self::get_head_height`],
    /// any number of these lookups include what was finalized before that call.
    pub async fn get_dated_settlement(
        &self,
        claim: Claim,
        business_date: Option<Day>,
    ) -> Result<Option<Settled>, ReadError> {
        self.look_up_claim(&claim, business_date, None).await
    }

    /// Like [`Self::get_dated_settlement`], with `transaction`, which has `claim`, as proof of the payer's key.
    /// A credential with only the scope `submit` is then denied only if another payer has used `claim`, or
    /// the ledger does not accept the business date of `transaction`.
    ///
    /// A faulty node can order `transaction`. For a payment that must not be sent, pass its expired cancellation.
    pub async fn get_settlement_as_payer(
        &self,
        claim: Claim,
        business_date: Option<Day>,
        transaction: &Transaction,
    ) -> Result<Option<Settled>, ReadError> {
        self.look_up_claim(&claim, business_date, Some(transaction))
            .await
    }

    async fn look_up_claim(
        &self,
        claim: &Claim,
        business_date: Option<Day>,
        transaction: Option<&Transaction>,
    ) -> Result<Option<Settled>, ReadError> {
        let query = Query {
            claim,
            // A sequence is consumed for every date.
            business_date: business_date.filter(|_| matches!(claim, Claim::Payment { .. })),
            freshness: self.get_freshness(self.get_high_water_mark()),
            transaction,
            inbox: None,
            answers_transaction: false,
            waits: false,
        };
        let purpose = transaction.map_or(Purpose::Query, |_| Purpose::Submission {
            late_validator: None,
        });
        match self
            .run_query(&query, purpose)
            .await?
            .into_option()
            .flatten()
        {
            Some(settled) => Box::pin(self.resolve_reservation(settled)).await.map(Some),
            None => Ok(None),
        }
    }

    /// Returns the answer to the transaction of `inbox`, or the absence of `claim`, which it has. `Proven(None)` means
    /// that `claim` is used, but that a quorum reports no own receipt.
    pub(crate) async fn find_answer(
        &self,
        inbox: &Inbox,
        claim: &Claim,
        freshness: Freshness<'_>,
        late_validator: Option<NodeIndex>,
    ) -> Result<Answer<Option<Settled>>, ReadError> {
        let query = Query {
            claim,
            business_date: inbox.transaction.get_business_date(),
            freshness,
            transaction: Some(&inbox.transaction),
            inbox: Some(inbox),
            answers_transaction: true,
            waits: false,
        };
        self.run_query(&query, Purpose::Submission { late_validator })
            .await
    }

    pub(crate) async fn run_query(
        &self,
        query: &Query<'_>,
        purpose: Purpose,
    ) -> Result<Answer<Option<Settled>>, ReadError> {
        let group = self.get_group();
        let hedge_delay = group.context.policy.lock().get_timeout(Stage::Settlement);
        let partial_answers = &Mutex::new(PartialAnswers::default());
        let may_lack_own_receipt =
            query.answers_transaction && query.transaction.is_some_and(Transaction::is_version_6);
        let ask_node = |node_index, rpc_client| async move {
            let settled = match self.query_node(query, node_index, rpc_client).await {
                Ok(Answer::Absent { timestamp_ms }) => return Ok(Answer::Absent { timestamp_ms }),
                Ok(Answer::Proven(settled)) if settled.count_missing_holders() == 0 => {
                    return Ok(Answer::Proven(Some(settled)));
                }
                Ok(Answer::Proven(settled)) => Some(settled),
                Err(NodeError::Call {
                    code: tonic::Code::NotFound,
                    ..
                }) if may_lack_own_receipt => None,
                Err(error) => return Err(error),
            };
            let mut partial = partial_answers.lock();
            partial.nodes.add_node(group, node_index);
            let candidates = partial.best.take().into_iter().chain(settled);
            partial.best = candidates.min_by_key(Settled::count_missing_holders);
            match partial.nodes.has_quorum(group) {
                true => Ok(Answer::Proven(partial.best.take())),
                false => Err(NodeError::Inconclusive(format!(
                    "{} is used, and the answer lacks the receipt that shows how",
                    query.claim
                ))),
            }
        };
        self.ask_nodes(self.compute_deadline(), hedge_delay, purpose, ask_node)
            .await
    }

    async fn query_node(
        &self,
        query: &Query<'_>,
        node_index: NodeIndex,
        mut rpc_client: RpcClient,
    ) -> Result<Answer<Settled>, NodeError> {
        if query.inbox.is_some_and(|inbox| !inbox.claim_for_sending()) {
            return Err(NodeError::NoAnswer);
        }
        let context = &self.get_group().context;
        let nonce: AbsenceNonce = rand::random();
        let response = rpc_client
            .get_settlement(self.build_request(query, nonce))
            .await?;
        let settlement = match require_result(response.into_inner().result)? {
            get_settlement_response::Result::Settlement(settlement) => settlement,
            get_settlement_response::Result::Absence(absence) => {
                let predicate = Predicate::ClaimUnused {
                    nonce,
                    claim: query.claim.clone(),
                    business_date: query.business_date.unwrap_or(Day::MIN),
                };
                return Answer::verify_absence(
                    absence,
                    predicate,
                    query.freshness,
                    context.get_committee(),
                );
            }
        };
        let transaction = context.decode_settled_transaction(&settlement.transaction)?;
        let proof = check_settlement(
            &settlement.proof,
            &transaction,
            [query.claim.clone()].into_iter(),
        )?;
        let certificate = context
            .result_certificates
            .restore_certificate(decode(&settlement.certificate)?)?;
        if certificate.statement != proof.header {
            return Err(ProofError::StatementMismatch.into());
        }
        self.raise_high_water_mark(proof.header.height);
        let receipt = SettlementReceipt {
            transaction,
            proof,
            certificate,
        };
        let submitted = query.transaction.filter(|_| query.answers_transaction);
        let mut settled =
            Settled::verify_answer(context, node_index, submitted, receipt, &settlement)?;
        if submitted.is_none() && !matches!(query.claim, Claim::FollowUp { .. }) {
            // The node has answered with a duplicate, although an executed transaction has the id.
            if let Some(index) = settled
                .holders
                .iter()
                .position(|holder| holder.transaction.has_claim(query.claim))
                && self
                    .check_in_force(query.claim, &settled.holders[index])
                    .is_ok()
            {
                settled.receipt = std::mem::take(&mut settled.holders).swap_remove(index);
            }
            self.check_in_force(query.claim, &settled.receipt)?;
        }
        Ok(Answer::Proven(settled))
    }

    fn build_request(&self, query: &Query<'_>, nonce: AbsenceNonce) -> GetSettlementRequest {
        let group = self.get_group();
        // Without `read-all`, only the payer's signature may let the credential learn an absence.
        let attached = query
            .transaction
            .filter(|transaction| transaction.is_version_6() || !group.has_scope(Scope::ReadAll));
        GetSettlementRequest {
            nonce: nonce.to_vec().into(),
            transaction_id: query
                .transaction
                .map_or_else(Default::default, |own| own.get_id().0.to_vec().into()),
            transaction: attached.map_or_else(Default::default, |own| own.get_bytes().clone()),
            answers_transaction: query.answers_transaction,
            waits: query.waits,
            business_date: query.business_date.map_or(0, |date| date.0.into()),
            known_certificates: group.context.result_certificates.list_known_certificates(),
            ..GetSettlementRequest::from_claim(query.claim, query.freshness.get_minimum_height())
        }
    }

    fn compute_claim_date(&self, receipt: &SettlementReceipt) -> Day {
        let (genesis, header) = (self.get_group().get_genesis(), &receipt.proof.header);
        let rules = genesis.find_epoch(header.height).get_rules();
        rules.compute_claim_date(&receipt.transaction, header.timestamp_ms)
    }

    /// Returns whether no change, known or not, can have ended the claims of `receipt`.
    fn is_in_force_under_any_window(&self, receipt: &SettlementReceipt) -> bool {
        !receipt.transaction.has_ids()
            || self.compute_claim_date(receipt) >= Day::from_timestamp_ms(self.get_ledger_time_ms())
    }

    /// Fails if the claims of `receipt` have expired, so that a later payment may have executed with its id.
    fn check_in_force(&self, claim: &Claim, receipt: &SettlementReceipt) -> Result<(), NodeError> {
        let (genesis, claim_date) = (
            self.get_group().get_genesis(),
            self.compute_claim_date(receipt),
        );
        let horizon = genesis.find_horizon(Height::MAX, self.get_ledger_time_ms());
        match claim_date >= horizon {
            true => Ok(()),
            false => Err(NodeError::Inconclusive(format!(
                "the receipt of {claim} has the claim date {claim_date}, which is before the horizon {horizon}"
            ))),
        }
    }
}
