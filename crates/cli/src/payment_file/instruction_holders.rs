//! Keeps two equal transfers with one `InstrId` from both being paid, whatever their other ids.
//!
//! The reservation of an `InstrId` within a payee and an amount names the ids of its holder, and only a
//! transaction with the first of them is sent. So the ledger executes at most one. If that id can never pay
//! the transfer, or if the holder has another payer, a successor reservation decides in the same way.
//!
//! Version 0.4.0 continues if the first reservation exists, and leaves no other trace within the transfer. So a
//! transaction that has the id as its reference only reads that one. Every transaction reserves the successor that
//! is derived from its payer's name, which decides between concurrent runs. On a network that forgets ids, that
//! successor also remains if another payer takes the lapsed first reservation.

use anyhow::{Result, bail};
use vatrena_client::SubmitError;
use vatrena_keys::SigningKey;
use vatrena_payment_file::INSTRUCTION_ID_ATTRIBUTE;
use vatrena_types::{
    AccountId, Claim, Operation, PaymentDetails, PaymentId, Reference, SettlementReceipt,
    Transaction, TransactionBody, encode,
};

use super::identity::{derive_reference, submit_reservation};
use super::lookups::{IdUse, create_withheld_status, find_use};
use super::payment::{Duplication, Payment, Status, get_attribute};
use super::send::LOOKUP_PERMITS;
use crate::added_ids::{AddedIds, format_id_attribute, iter_named_ids, parse_original_id};
use crate::payment_versions::IdState;
use crate::session::{Instruction, Session};
use crate::uuid_aliases::OwnIds;

/// The remittances of the two kinds of reservation. They are stored on the ledger.
const SOLE_ID_KIND: &[u8] = b"transactions with only an InstrId";
const OTHER_ID_KIND: &[u8] = b"transactions with a UETR or a TxId";
/// A transfer that was rejected this often needs another `InstrId`.
const MAX_HOLDER_COUNT: usize = 32;

/// The transaction for which an `InstrId` is reserved.
#[derive(Clone)]
pub struct Holder {
    pub payer: AccountId,
    pub is_sole_id: bool,
    /// Empty if a version before 0.5.0 made the reservation.
    pub ids: Vec<PaymentId>,
    /// Whether this is the marker of the previous holder's id, so that `ids` has the id for which that is withheld.
    is_marker: bool,
}

/// Returns whether the `InstrId` is the only id of a transaction.
pub fn has_sole_id(details: &PaymentDetails) -> bool {
    get_attribute(details, INSTRUCTION_ID_ATTRIBUTE).is_some()
}

/// Returns the reference that reserves `instruction_id` within the payee and the amount of `payment`.
pub fn derive_transfer_reference(payment: Instruction, instruction_id: &Reference) -> Reference {
    derive_reference(
        "instrid-transfer",
        &encode(&(instruction_id, payment.operation)),
    )
}

/// Returns the reference that `payer` reserves after `reference`.
pub fn derive_payer_successor(reference: &Reference, payer: AccountId) -> Reference {
    derive_reference("instrid-next", &encode(&(reference, payer)))
}

impl Holder {
    pub fn from_payment(payment: &Payment) -> Self {
        Self {
            payer: payment.payer,
            is_sole_id: has_sole_id(&payment.details),
            ids: match &payment.original_id {
                Some(id) => vec![PaymentId::clone(id)],
                None => payment.details.iter_ids().collect(),
            },
            is_marker: false,
        }
    }

    fn from_reservation(reservation: &Transaction) -> Self {
        Self {
            payer: reservation.get_body().payer,
            is_sole_id: reservation.get_remittance() == SOLE_ID_KIND,
            ids: iter_named_ids(reservation).collect(),
            is_marker: parse_original_id(reservation).is_some(),
        }
    }

    /// Returns whether the reservation may stand for a transaction of `payer`. Before 0.5.0, all payers shared one.
    fn binds_payer(&self, payer: AccountId) -> bool {
        self.payer == payer || self.ids.is_empty()
    }

    /// Returns the id that every transaction has which is sent under the reservation.
    fn get_required_id(&self, instruction_id: &Reference) -> Option<PaymentId> {
        match self.is_sole_id {
            true => Some(PaymentId::Reference(instruction_id.clone())),
            false => self.ids.first().cloned(),
        }
    }

    /// Returns whether the ledger executes at most one of `payment` and the holder.
    pub fn shares_claim(&self, payment: Instruction, instruction_id: &Reference) -> bool {
        (self.get_required_id(instruction_id))
            .is_some_and(|required_id| payment.iter_ids().any(|id| id == required_id))
    }

    /// Returns whether `reservation` is held by `payment`, or by a transaction that shares a claim with it.
    fn is_own_holder(
        reservation: &Transaction,
        payment: Instruction,
        instruction_id: &Reference,
    ) -> bool {
        let holder = Self::from_reservation(reservation);
        holder.payer == payment.payer && holder.shares_claim(payment, instruction_id)
    }

    /// Returns the ids of `payment` that the holder, which may be about to be sent, does not need.
    pub fn list_added_ids(&self, payment: Instruction, instruction_id: &Reference) -> AddedIds {
        let original_id = (self.get_required_id(instruction_id))
            .filter(|_| self.payer == payment.payer)
            .unwrap_or_else(|| PaymentId::Reference(instruction_id.clone()));
        let ids = payment.iter_ids();
        AddedIds {
            ids: ids.filter(|id| !self.ids.contains(id)).collect(),
            original_id,
            is_lapsed: false,
        }
    }

    /// Returns the earlier holder of the reference in `details`. If there is none, this becomes the holder,
    /// provided that there is a `key`.
    pub async fn reserve_reference(
        &self,
        session: &Session,
        mut details: PaymentDetails,
        key: Option<&SigningKey>,
    ) -> Result<Option<Self>> {
        let first = match (key, details.iter_ids().next()) {
            (None, Some(id)) => {
                let member = details.member;
                (session.find_settlement(Claim::Payment { member, id }, &details)).await?
            }
            (None, None) => None,
            (Some(key), _) => {
                details.attributes = self.ids.iter().map(format_id_attribute).collect();
                let instruction = Instruction {
                    payer: self.payer,
                    operation: Operation::ReserveId,
                    details: Some(&details),
                    remittance: match self.is_sole_id {
                        true => SOLE_ID_KIND,
                        false => OTHER_ID_KIND,
                    },
                };
                submit_reservation(session, instruction, 0, key, "InstrId").await?
            }
        };
        Ok(first.map(|receipt| Self::from_reservation(&receipt.transaction)))
    }
}

impl Session {
    /// Returns the ids that `payment`, which is from no file, must reserve if its reference is the `InstrId` of
    /// an equal transfer. Unlike a row, it is withheld even if the ledger has rejected that transfer.
    ///
    /// The ledger may have forgotten a reservation that leads to a paid row, so this also reads that row's markers.
    pub async fn find_instruction_holder(
        &self,
        payment: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<Option<AddedIds>> {
        let (holder_ids, marker_ids) = tokio::try_join!(
            Box::pin(self.find_reservation_holder(payment, key)),
            Box::pin(self.find_marked_transfer(payment, key))
        )?;
        Ok(holder_ids.or(marker_ids))
    }

    /// Like [`Self::find_instruction_holder`], without the markers.
    async fn find_reservation_holder(
        &self,
        payment: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<Option<AddedIds>> {
        let find_state = async |reference| {
            (self.find_id_state(payment, PaymentId::Reference(reference), key)).await
        };
        let Some(instruction_id) = payment.details.and_then(|own| own.reference.as_ref()) else {
            return Ok(None);
        };
        let reference = derive_transfer_reference(payment, instruction_id);
        let (first, added_ids, lapsed_added_ids) = tokio::try_join!(
            find_state(reference.clone()),
            self.follow_reservations(payment, &find_state),
            self.follow_lapsed_reservations(payment, instruction_id, key)
        )?;
        let holder =
            (first.into_receipt()).map(|first| Holder::from_reservation(&first.transaction));
        let Some(holder) = holder.filter(|holder| {
            holder.binds_payer(payment.payer) && !holder.shares_claim(payment, instruction_id)
        }) else {
            return Ok(added_ids.or(lapsed_added_ids));
        };
        // An unpaid holder is withheld for `payment` if that has the payer's successor.
        if let Some(id) = holder
            .get_required_id(instruction_id)
            .filter(|_| !holder.ids.is_empty())
            && let IdState::Used(successor) =
                find_state(derive_payer_successor(&reference, payment.payer)).await?
            && Holder::is_own_holder(&successor.transaction, payment, instruction_id)
            && (self.find_id_state(payment, id, key).await?.into_receipt()).is_none_or(|receipt| {
                OwnIds::from_payment(payment, None)
                    .is_own_reservation(payment, &receipt.transaction)
            })
        {
            return Ok(None);
        }
        Ok(Some(holder.list_added_ids(payment, instruction_id)))
    }

    /// Like [`Self::find_instruction_holder`], through reservations that have lapsed. A row cannot renew one that
    /// is in force, so its payment or its successor reservation may outlast those that lead to it.
    async fn follow_lapsed_reservations(
        &self,
        payment: Instruction<'_>,
        instruction_id: &Reference,
        key: &SigningKey,
    ) -> Result<Option<AddedIds>> {
        if self.genesis.parameters.id_retention_days.is_unlimited() {
            return Ok(None);
        }
        let find_current_use =
            async |id| anyhow::Ok(self.find_id_state(payment, id, key).await?.into_receipt());
        let first = derive_transfer_reference(payment, instruction_id);
        let mut reference = derive_payer_successor(&first, payment.payer);
        for _ in 0..=MAX_HOLDER_COUNT {
            let id = PaymentId::Reference(reference.clone());
            let state = self
                .find_dated_id_state(payment, id.clone(), None, key)
                .await?;
            if matches!(state, IdState::Unused) {
                break;
            }
            let holder = (state.into_receipt())
                .map(|receipt| Holder::from_reservation(&receipt.transaction))
                .filter(|holder| holder.payer == payment.payer);
            let required_id =
                (holder.as_ref()).and_then(|holder| holder.get_required_id(instruction_id));
            let Some((holder, required_id)) = holder.zip(required_id) else {
                reference = derive_payer_successor(&reference, payment.payer);
                continue;
            };
            reference = payment.derive_marker(&required_id);
            // A rejected attempt of `payment` has successors like any other holder.
            if holder.shares_claim(payment, instruction_id) {
                continue;
            }
            if find_current_use(id).await?.is_some()
                || (find_current_use(required_id).await?).is_some_and(|receipt| {
                    payment.may_be_version(&receipt.transaction, receipt.proof.outcome)
                })
            {
                return Ok(Some(holder.list_added_ids(payment, instruction_id)));
            }
        }
        // No row is sent after more than `MAX_HOLDER_COUNT` other holders.
        Ok(None)
    }

    /// Reserves the reference of `payment`, which is from no file, like an `InstrId`. Returns whether an equal
    /// transfer holds that reservation, so that `payment` must be withheld.
    pub async fn reserve_payment_reference(
        &self,
        payment: Instruction<'_>,
        key: &SigningKey,
        deadline_ms: Option<u64>,
    ) -> Result<bool> {
        let Some(own) = payment.details else {
            return Ok(false);
        };
        // The reference is the required id, as it is for a row.
        let mut ids = Vec::from_iter(own.iter_ids());
        ids.sort_by_key(|id| matches!(id, PaymentId::Uetr(_)));
        let reserve_reference = async |reference| {
            let details = PaymentDetails {
                member: own.member,
                reference: Some(reference),
                business_date: self.get_business_date(own),
                attributes: ids.iter().map(format_id_attribute).collect(),
                ..PaymentDetails::default()
            };
            let reservation = Instruction {
                payer: payment.payer,
                operation: Operation::ReserveId,
                details: Some(&details),
                remittance: OTHER_ID_KIND,
            };
            (self.consume_id(reservation, key, deadline_ms)).await
        };
        let holder = self.follow_reservations(payment, reserve_reference).await?;
        Ok(holder.is_some())
    }

    /// Submits `reservation`, and returns the state of its id afterwards. The id stays unused only if the log
    /// has passed `deadline_ms`, so that no payment with that deadline can take effect either.
    pub(super) async fn consume_id(
        &self,
        reservation: Instruction<'_>,
        key: &SigningKey,
        deadline_ms: Option<u64>,
    ) -> Result<IdState> {
        let body = TransactionBody {
            expires_at_ms: deadline_ms.unwrap_or(self.compute_default_expiry_ms()?),
            ..reservation.create_body(self.chain_id, key, 0)
        };
        let (details, remittance) = (reservation.details, reservation.remittance);
        let transaction =
            Transaction::sign_with_nonce(body, details, rand::random(), remittance, key)?;
        let mut submission = self.get_reader().submit(transaction);
        let result = match deadline_ms {
            Some(_) => submission.wait_for_final_outcome().await.cloned(),
            None => submission.wait_for_settlement().await.cloned(),
        };
        match result {
            Ok(settled) => Ok(IdState::Used(settled.receipt.into())),
            Err(SubmitError::IdUsed) => Ok(IdState::Unreadable),
            Err(SubmitError::NoEffect {
                is_expired: true, ..
            }) if deadline_ms.is_some() => Ok(IdState::Unused),
            Err(error) => bail!("cannot reserve the reference: {error}"),
        }
    }

    /// Like [`Self::find_instruction_holder`] from the payer's successor on, given the state of each reservation.
    async fn follow_reservations(
        &self,
        payment: Instruction<'_>,
        resolve_state: impl AsyncFn(Reference) -> Result<IdState>,
    ) -> Result<Option<AddedIds>> {
        let Some(instruction_id) = payment.details.and_then(|own| own.reference.as_ref()) else {
            return Ok(None);
        };
        let mut reference = derive_transfer_reference(payment, instruction_id);
        for _ in 0..MAX_HOLDER_COUNT {
            reference = derive_payer_successor(&reference, payment.payer);
            let holder = match resolve_state(reference.clone()).await? {
                IdState::Unused => return Ok(None),
                IdState::Unreadable => continue,
                IdState::Used(receipt) => Holder::from_reservation(&receipt.transaction),
            };
            if holder.binds_payer(payment.payer) && !holder.shares_claim(payment, instruction_id) {
                return Ok(Some(holder.list_added_ids(payment, instruction_id)));
            }
            if holder.payer == payment.payer {
                return Ok(None);
            }
        }
        bail!("{MAX_HOLDER_COUNT} other payers hold reservations of the InstrId {instruction_id}")
    }
}

/// A payment's reservation of its `InstrId` within its payee and amount.
pub struct TransferReservation<'a> {
    pub payment: &'a Payment,
    pub instruction_id: &'a Reference,
    pub reference: &'a Reference,
}

impl TransferReservation<'_> {
    /// Withholds the payment if its payer's reservation has lapsed for its date, and its holder may be paid. A
    /// new reservation would hide that.
    pub async fn find_lapsed_holder(&self, session: &Session) -> Result<Option<Status>> {
        let (payment, genesis) = (self.payment, &session.genesis);
        let successor = derive_payer_successor(self.reference, payment.payer);
        for reference in [self.reference.clone(), successor] {
            let id = PaymentId::Reference(reference);
            if let Some(used) = find_use(session, &payment.details, id).await?
                && used.is_lapsed
                && Holder::from_reservation(&used.receipt.transaction).binds_payer(payment.payer)
                && !self
                    .are_holders_unpaid(session, used.receipt.clone())
                    .await?
            {
                let subject = "an equal transaction with an earlier date has its InstrId, and may be this one";
                return Ok(Some(create_withheld_status(
                    genesis, payment, &used, subject,
                )));
            }
        }
        Ok(None)
    }

    /// Returns whether lookups prove that no holder of `reservation` or of its successors is paid, and that none
    /// can be paid in addition to the payment.
    async fn are_holders_unpaid(
        &self,
        session: &Session,
        mut reservation: SettlementReceipt,
    ) -> Result<bool> {
        let (details, instruction) = (&self.payment.details, self.payment.get_instruction());
        let retention = session.genesis.parameters.id_retention_days;
        for _ in 0..MAX_HOLDER_COUNT {
            let holder = Holder::from_reservation(&reservation.transaction);
            let Some(id) = holder.get_required_id(self.instruction_id).filter(|_| {
                holder.payer == instruction.payer
                    && reservation.transaction.get_remittance() == OTHER_ID_KIND
            }) else {
                break;
            };
            let is_unpaid = match find_use(session, details, id.clone()).await? {
                // A use under a date that the reservation does not cover may hide the holder's payment.
                Some(used) => {
                    let date = used.receipt.transaction.get_business_date();
                    !used.may_be_version(instruction)
                        && retention.is_receipt_in_force(&reservation, date)
                        // An earlier use lapses before the reservation does, and an attempt may be valid since.
                        && (!used.is_lapsed
                            || used.receipt.proof.header.height > reservation.proof.header.height
                            || holder.shares_claim(instruction, self.instruction_id))
                }
                // An attempt under the last date that the reservation covers may still be valid.
                None => holder.shares_claim(instruction, self.instruction_id),
            };
            if !is_unpaid {
                break;
            }
            let successor = PaymentId::Reference(instruction.derive_marker(&id));
            match find_use(session, details, successor).await? {
                Some(used) => reservation = used.receipt,
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Returns the status of a payment whose reference is the reserved id, if a reservation withholds it. With
    /// `key`, the payment otherwise takes its payer's successor, unless it shares a claim with that one's holder.
    pub async fn resolve_status(
        &self,
        session: &Session,
        key: Option<&SigningKey>,
        is_unpaid_before_upgrade: bool,
    ) -> Result<Option<Status>> {
        match self
            .resolve_holder(session, self.reference, None, false)
            .await?
        {
            Some(holder) => {
                (self.follow_holders(session, holder, key, is_unpaid_before_upgrade)).await
            }
            None => (self.follow_payer_successor(session, key, is_unpaid_before_upgrade)).await,
        }
    }

    /// Withholds the payment if an equal one, settled or withheld, has the `InstrId` as its reference, or
    /// has reserved the marker of that reference. Versions before 0.5.0 did not reserve an `InstrId` that equals the `TxId`.
    pub async fn find_unreserved_payment(&self, session: &Session) -> Result<Option<Status>> {
        let (payment, id) = (
            self.payment,
            PaymentId::Reference(self.instruction_id.clone()),
        );
        if payment.details.iter_ids().any(|own| own == id) {
            return Ok(None);
        }
        let instruction = payment.get_instruction();
        let marker = PaymentId::Reference(instruction.derive_marker(&id));
        // A transaction that was withheld in favor of this one does not withhold it.
        let has_other_original = |used: &IdUse| {
            parse_original_id(&used.receipt.transaction)
                .is_none_or(|id| instruction.iter_ids().all(|own| own != id))
        };
        let mut used = find_use(session, &payment.details, id).await?;
        // A marker is reserved only while another transfer has the id, but it may outlast that use.
        let may_have_marker =
            used.is_some() || !session.genesis.parameters.id_retention_days.is_unlimited();
        used = used.filter(|used| used.may_be_version(instruction) && has_other_original(used));
        if used.is_none() && may_have_marker {
            used = (find_use(session, &payment.details, marker).await?).filter(|used| {
                // A successor reservation has the same reference, and `follow_holders` decides by it.
                let reservation = &used.receipt.transaction;
                reservation.get_body().payer == payment.payer
                    && ![SOLE_ID_KIND, OTHER_ID_KIND].contains(&reservation.get_remittance())
                    && has_other_original(used)
            });
        }
        let subject = "an equal payment has its InstrId, and may be this one";
        Ok(used.map(|used| create_withheld_status(&session.genesis, payment, &used, subject)))
    }

    /// Follows the reservations from `holder` on. Returns the payment's status if it must not be sent. With
    /// `key`, the payment takes the first successor that is free.
    pub async fn follow_holders(
        &self,
        session: &Session,
        holder: Holder,
        key: Option<&SigningKey>,
        is_unpaid_before_upgrade: bool,
    ) -> Result<Option<Status>> {
        let (has_own_payer, reference) =
            (holder.payer == self.payment.payer, self.reference.clone());
        let chain = self.follow_chain(session, reference, holder, key, is_unpaid_before_upgrade);
        match chain.await? {
            None if has_own_payer => {
                (self.follow_payer_successor(session, key, is_unpaid_before_upgrade)).await
            }
            status => Ok(status),
        }
    }

    /// Like [`Self::follow_holders`], from the successor of the payment's payer.
    pub async fn follow_payer_successor(
        &self,
        session: &Session,
        key: Option<&SigningKey>,
        is_unpaid_before_upgrade: bool,
    ) -> Result<Option<Status>> {
        let reference = derive_payer_successor(self.reference, self.payment.payer);
        if let Some(holder) = self.resolve_holder(session, &reference, key, false).await? {
            return (self.follow_chain(session, reference, holder, key, is_unpaid_before_upgrade))
                .await;
        }
        Ok(None)
    }

    /// Returns the earlier holder of `reference`. If there is none, the payment reserves it with `key`.
    /// Without `includes_lapsed`, a lookup omits a lapsed reservation, which [`Self::find_lapsed_holder`] checks.
    async fn resolve_holder(
        &self,
        session: &Session,
        reference: &Reference,
        key: Option<&SigningKey>,
        includes_lapsed: bool,
    ) -> Result<Option<Holder>> {
        let details = PaymentDetails {
            member: self.payment.details.member,
            reference: Some(reference.clone()),
            business_date: session.get_business_date(&self.payment.details),
            ..PaymentDetails::default()
        };
        if key.is_some() {
            // If the reserved id is the payment's reference, it is the required id, so that a version with
            // that reference and another UETR or none shares the claim.
            let mut holder = Holder::from_payment(self.payment);
            let reserved_id = PaymentId::Reference(self.instruction_id.clone());
            holder.ids.sort_by_key(|id| *id != reserved_id);
            return holder.reserve_reference(session, details, key).await;
        }
        let _permit = LOOKUP_PERMITS.acquire().await?;
        let used = find_use(session, &details, PaymentId::Reference(reference.clone())).await?;
        let used = used.filter(|used| includes_lapsed || !used.is_lapsed);
        Ok(used.map(|used| Holder::from_reservation(&used.receipt.transaction)))
    }

    /// Returns whether a holder whose required id has the use `used` is unpaid, and is withheld because the
    /// payment has its payer's successor.
    async fn is_holder_withheld(&self, session: &Session, used: Option<&IdUse>) -> Result<bool> {
        let (payment, instruction) = (self.payment, self.payment.get_instruction());
        let own_ids = OwnIds::from_payment(instruction, None);
        if used
            .is_some_and(|used| !own_ids.is_own_reservation(instruction, &used.receipt.transaction))
        {
            return Ok(false);
        }
        let id = PaymentId::Reference(derive_payer_successor(self.reference, payment.payer));
        let successor = find_use(session, &payment.details, id).await?;
        Ok(successor.is_some_and(|successor| {
            !successor.is_lapsed
                && Holder::is_own_holder(
                    &successor.receipt.transaction,
                    instruction,
                    self.instruction_id,
                )
        }))
    }

    /// Follows the successors of `reference`, which `holder` has.
    async fn follow_chain(
        &self,
        session: &Session,
        mut reference: Reference,
        mut holder: Holder,
        key: Option<&SigningKey>,
        is_unpaid_before_upgrade: bool,
    ) -> Result<Option<Status>> {
        let (payment, instruction) = (self.payment, self.payment.get_instruction());
        for _ in 0..MAX_HOLDER_COUNT {
            reference = match holder.get_required_id(self.instruction_id) {
                Some(id) if holder.payer == payment.payer => {
                    if holder.shares_claim(instruction, self.instruction_id) {
                        return Ok(None);
                    }
                    let _permit = LOOKUP_PERMITS.acquire().await?;
                    let used = find_use(session, &payment.details, id.clone()).await?;
                    if self.is_holder_withheld(session, used.as_ref()).await? {
                        return Ok(None);
                    }
                    let Some(used) = used else { break };
                    if used.may_be_version(instruction) {
                        let subject = "an equal payment has its InstrId, and may be this one";
                        let genesis = &session.genesis;
                        return Ok(Some(create_withheld_status(
                            genesis, payment, &used, subject,
                        )));
                    }
                    // A marker may name an `InstrId`, whose use by another transfer proves no rejection.
                    if used.is_lapsed
                        || holder.is_marker && !payment.has_same_transfer(&used.receipt.transaction)
                    {
                        break;
                    }
                    instruction.derive_marker(&id)
                }
                None if !is_unpaid_before_upgrade => {
                    let description = "a version before 0.5.0 has sent a transaction with its \
                        InstrId, payee and amount; if `vatrena statement` shows that this one is not \
                        paid, pass --unpaid-before-upgrade";
                    return Ok(Some(Status::Duplicate(
                        Duplication::Possible,
                        description.into(),
                    )));
                }
                _ => derive_payer_successor(&reference, payment.payer),
            };
            match self.resolve_holder(session, &reference, key, true).await? {
                Some(successor) => holder = successor,
                None => return Ok(None),
            }
        }
        let added_ids = holder.list_added_ids(instruction, self.instruction_id);
        let subject = format!(
            "an equal transaction with {} has its InstrId, and may be this one; rerun that file to \
             see its outcome",
            added_ids.original_id
        );
        Ok(Some(Status::from_version(Some(added_ids), subject)))
    }
}
