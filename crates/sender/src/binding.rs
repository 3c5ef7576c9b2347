//! Sends and looks up the `Void`s that name a CSV file: its binding, its markers and their key records.

use anyhow::{Context, Result};
use futures_util::future::{try_join, try_join_all};
use vatrena_client::Settled;
use vatrena_keys::SigningKey;
use vatrena_payments::{Attempt, Binding, BindingState, MarkerConflict, Payment, Plan, RowsMarker};
use vatrena_types::{AccountId, Day, ReasonCode, Transaction, TransactionError, ValidatorIndex};

use crate::accounts::AccountReader;
use crate::{KeySource, SendError, Sender};

type Signer<'a> = (AccountId, &'a SigningKey);

impl Sender {
    /// Binds at one member after the other, so that the first decides between two concurrent files.
    pub(crate) async fn bind_file(
        &self,
        binding: &mut Binding<'_>,
        plan: &mut Plan,
        reader: &mut AccountReader<'_, impl KeySource>,
        is_read_only: bool,
    ) -> Result<()> {
        let mut signers = plan.list_member_signers();
        // A client may sign for several members. Binding at a fixed one too keeps a batch id unique when an
        // edit moves its rows to a payer at another member.
        if binding.has_batch_id() {
            for (&member, signer) in &mut signers {
                if !self.client.get_group().can_read_member(member) {
                    *signer = reader.assume_settlement_signer(member).await?.or(*signer);
                }
            }
            signers.extend(
                reader
                    .find_settlement_signer()
                    .await?
                    .map(|(member, name)| (member, Some(name))),
            );
        }
        let date = plan.select_binding_date(
            self.get_genesis().get_rules(),
            self.client.get_ledger_time_ms(),
        );
        for (member, signer) in signers {
            let signer = signer.map(|signer| (signer, &reader.keys[&signer]));
            let payment = binding.create_payment(member, date)?;
            let mut answer = None;
            // A further `Void` would renew the id beyond its holder.
            if !is_read_only && date.is_some() && !binding.derives_ids() {
                answer = match self.look_up_void(&payment, signer).await {
                    Err(SendError::Read(error)) if error.is_outside_scope() => None,
                    result => result?,
                };
            }
            if answer.is_none() {
                answer = match signer.filter(|_| !is_read_only) {
                    Some(signer) => Some(self.claim_name(&payment, signer).await?),
                    None => self.look_up_void(&payment, signer).await?,
                };
            }
            let state = answer.as_ref().map_or(BindingState::Unbound, |settled| {
                BindingState::from_answer(&settled.receipt, &settled.holders)
            });
            binding.record_state(member, state, &mut plan.rows)?;
        }
        if is_read_only {
            return Ok(());
        }
        self.claim_markers(binding, plan, reader, date).await
    }

    /// Renews the binding and the markers of a batch whose rows are all dated before the horizon. The rows derive
    /// their ids from the binding, so it must last as long as they do.
    pub(crate) async fn renew_binding(
        &self,
        binding: &Binding<'_>,
        plan: &Plan,
        reader: &AccountReader<'_, impl KeySource>,
    ) -> Result<()> {
        let date = Some(self.compute_first_date());
        for (member, signer) in plan.list_member_signers() {
            if let Some(signer) = signer {
                let payment = binding.create_payment(member, date)?;
                (self.claim_name(&payment, (signer, &reader.keys[&signer]))).await?;
            }
        }
        self.claim_markers(binding, plan, reader, date).await
    }

    async fn claim_markers(
        &self,
        binding: &Binding<'_>,
        plan: &Plan,
        reader: &AccountReader<'_, impl KeySource>,
        date: Option<Day>,
    ) -> Result<()> {
        let markers = binding.list_markers(plan);
        let (mut claims, mut record_claims) = (Vec::new(), Vec::new());
        for (member, signer) in plan.list_member_signers() {
            let Some(signer) = signer else { continue };
            for marker in &markers {
                let payment = marker.create_payment(binding, member, date)?;
                let signer = (signer, &reader.keys[&signer]);
                claims.push(async move { self.claim_name(&payment, signer).await });
                if let Some(key) = binding.select_digest_key(member)? {
                    let fingerprint = key.compute_fingerprint();
                    record_claims.push(self.claim_key_record(
                        *marker,
                        fingerprint,
                        member,
                        date,
                        signer,
                    ));
                }
            }
        }
        try_join(try_join_all(claims), try_join_all(record_claims)).await?;
        Ok(())
    }

    /// Claims the first key record of `marker` that names no other key than `fingerprint`.
    async fn claim_key_record(
        &self,
        marker: RowsMarker,
        fingerprint: String,
        member: ValidatorIndex,
        date: Option<Day>,
        signer: Signer<'_>,
    ) -> Result<()> {
        for index in 0.. {
            let mut record = marker.create_key_record(index, member, date);
            record.remittance = fingerprint.as_str().into();
            let settled = self.claim_name(&record, signer).await?;
            let state = BindingState::from_answer(&settled.receipt, &settled.holders);
            // A record without a readable holder is a conflict under any key.
            if (state.find_fingerprint()).is_none_or(|other| other == fingerprint) {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether a key record of `marker` is unreadable, or names a key that the keyring lacks.
    async fn has_unknown_key(
        &self,
        marker: RowsMarker,
        member: ValidatorIndex,
        date: Option<Day>,
        signer: Signer<'_>,
    ) -> Result<bool, SendError> {
        let keyring = self.client.get_group().get_keyring();
        for index in 0.. {
            let record = marker.create_key_record(index, member, date);
            let Some(settled) = self.look_up_void(&record, Some(signer)).await? else {
                break;
            };
            let fingerprint =
                BindingState::from_answer(&settled.receipt, &settled.holders).find_fingerprint();
            let mut keys = keyring.iter_digest_keys();
            if !keys.any(|key| Some(key.compute_fingerprint().as_str()) == fingerprint) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Looks `markers` up at each member at which a row can be paid.
    pub(crate) async fn find_marker_conflict(
        &self,
        markers: &[RowsMarker],
        plan: &Plan,
        reader: &AccountReader<'_, impl KeySource>,
    ) -> Result<Option<MarkerConflict>> {
        let date = plan.select_binding_date(
            self.get_genesis().get_rules(),
            self.client.get_ledger_time_ms(),
        );
        for (member, signer) in plan.list_member_signers() {
            let Some(signer) = signer.filter(|_| !markers.is_empty()) else {
                continue;
            };
            let signer = (signer, &reader.keys[&signer]);
            let keyring = self.client.get_group().get_keyring();
            let payments = Vec::from_iter(
                markers
                    .iter()
                    .flat_map(|marker| marker.list_payments(keyring, member, date)),
            );
            let lookups = (payments.iter()).map(|payment| self.look_up_void(payment, Some(signer)));
            let key_checks =
                (markers.iter()).map(|&marker| self.has_unknown_key(marker, member, date, signer));
            let (answers, key_results) =
                try_join(try_join_all(lookups), try_join_all(key_checks)).await?;
            if answers.iter().any(Option::is_some) {
                return Ok(Some(MarkerConflict::SameRows));
            }
            if key_results.contains(&true) {
                return Ok(Some(MarkerConflict::UnknownKey));
            }
        }
        Ok(None)
    }

    async fn claim_name(&self, payment: &Payment, signer: Signer<'_>) -> Result<Settled> {
        let result = self
            .submit_transaction(|attempt| sign_void(payment, signer, attempt))
            .await;
        Ok(result.context("cannot bind the file to its name")?.1)
    }

    /// Looks up the one id of `payment`, which has no transfer. `signer` authorizes that, if the credential does not.
    pub(crate) async fn look_up_void(
        &self,
        payment: &Payment,
        signer: Option<Signer<'_>>,
    ) -> Result<Option<Settled>, SendError> {
        let group = self.client.get_group();
        let key_proof = signer
            .filter(|_| !group.can_read_member(payment.details.member))
            .map(|signer| sign_void(payment, signer, self.create_attempt(0)))
            .transpose()?;
        let claim = payment.iter_claims().next().expect("a `Void` has an id");
        Ok(self.look_up_claim(claim, None, key_proof.as_ref()).await?)
    }
}

fn sign_void(
    payment: &Payment,
    (signer, key): Signer,
    attempt: Attempt,
) -> Result<Transaction, TransactionError> {
    payment.sign_void(
        signer,
        (ReasonCode::NARRATIVE, &payment.remittance),
        attempt,
        key,
    )
}
