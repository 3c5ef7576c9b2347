//! The encryption of payments, and the recognition of encrypted ones.

use std::borrow::Cow;
use std::collections::BTreeSet;

use anyhow::{Context, Result};
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::{EncryptionError, MAX_ACCOUNT_MEMBER_NAMES, Settled};
use vatrena_payments::{Payment, Plan};
use vatrena_types::{AccountId, Transaction, ValidatorIndex};

use crate::{SendError, Sender};

const MAX_MEMBER_READS_IN_FLIGHT: usize = 4;

impl Sender {
    /// Returns the payment to sign in place of `payment`: one whose payload only the members of its two accounts can read.
    pub async fn encrypt_payment<'a>(
        &self,
        payment: &'a Payment,
    ) -> Result<Cow<'a, Payment>, SendError> {
        let Some(transfer) = payment.transfer else {
            return Ok(Cow::Borrowed(payment));
        };
        let payee = (transfer.payee, payment.payee_member);
        let details = self
            .client
            .encrypt_payload(transfer.payer, payee, payment.get_payload())
            .await?;
        Ok(details.map_or(Cow::Borrowed(payment), |details| {
            Cow::Owned(payment.replace_payload(details))
        }))
    }

    /// Attaches the payload of `payment` to each transaction of `settled` that is known to have it.
    pub(crate) fn recognize_payloads(
        &self,
        payment: &Payment,
        settled: &Settled,
        submitted: Option<&Transaction>,
    ) {
        let (own, payload) = (&settled.receipt.transaction, payment.get_payload());
        if own.has_unreadable_payload()
            && submitted.is_some_and(|submitted| submitted.get_id() == own.get_id())
        {
            own.attach_plaintext(payload.to_plaintext());
        }
        let keyring = self.client.get_group().get_keyring();
        for receipt in settled.holders.iter().chain([&settled.receipt]) {
            keyring.recognize_transaction(&receipt.transaction, payload);
        }
    }

    /// Gives each row that will be encrypted its payee's member. Fails if a key for one of them is missing.
    pub(crate) async fn prepare_encryption(&self, plan: &mut Plan) -> Result<()> {
        if !self.get_genesis().get_rules().has_payment_ids() {
            return Ok(());
        }
        let rows = plan
            .rows
            .iter_mut()
            .filter(|row| row.is_sendable() && row.refusals.is_empty());
        let mut payments = Vec::from_iter(rows.map(|row| &mut row.payment));
        payments.retain(|payment| {
            !payment.get_payload().is_empty() && !self.is_before_horizon(payment)
        });
        let get_unknown_payee = |payment: &Payment| {
            payment
                .transfer
                .map(|transfer| transfer.payee)
                .filter(|_| payment.payee_member.is_none())
        };
        let payees = BTreeSet::from_iter(
            payments
                .iter()
                .filter_map(|payment| get_unknown_payee(payment)),
        );
        let members = self.read_members(&Vec::from_iter(payees)).await?;
        let mut pairs = BTreeSet::new();
        for payment in payments {
            let member = payment.details.member;
            // The account is absent. If another member opens it now, the ledger still rejects this payload.
            let found_member = get_unknown_payee(payment)
                .and_then(|payee| members[&payee])
                .unwrap_or(member);
            pairs.insert((member, *payment.payee_member.get_or_insert(found_member)));
        }
        for (member, payee_member) in pairs {
            let encryptor = self.client.create_encryptor(member, payee_member);
            encryptor
                .map_err(EncryptionError::Payload)
                .context("nothing was sent")?;
        }
        Ok(())
    }

    async fn read_members(
        &self,
        names: &[AccountId],
    ) -> Result<HashMap<AccountId, Option<ValidatorIndex>>> {
        let reads = Vec::from_iter(
            names
                .chunks(MAX_ACCOUNT_MEMBER_NAMES)
                .map(|chunk| self.client.list_account_members(chunk)),
        );
        let members = stream::iter(reads)
            .buffered(MAX_MEMBER_READS_IN_FLIGHT)
            .try_concat()
            .await;
        let members = members
            .map_err(EncryptionError::Read)
            .context("nothing was sent")?;
        Ok(names.iter().copied().zip(members).collect())
    }
}
