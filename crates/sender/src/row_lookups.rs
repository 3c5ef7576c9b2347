//! The statuses of the rows of a file that are looked up instead of sent.

use std::collections::BTreeMap;

use anyhow::Result;
use foldhash::HashMap;
use futures_util::{TryStreamExt, stream};
use vatrena_keys::SigningKey;
use vatrena_payments::{Plan, PlannedRow};
use vatrena_types::{AccountId, ValidatorIndex};

use crate::accounts::AccountReader;
use crate::rows::MAX_PAYMENTS_IN_FLIGHT;
use crate::sender::MAX_READS_IN_FLIGHT;
use crate::{KeySource, SendError, Sender};

pub(crate) enum LookupPurpose {
    /// The statuses only decide whether a message is refused, and are not reported.
    Check,
    /// The statuses are reported as those of a run that sends nothing.
    DryRun,
    /// The statuses are reported as those of a sending. This has the account that renews the ids of each member's rows.
    Sending(BTreeMap<ValidatorIndex, Option<AccountId>>),
}

impl Sender {
    /// Looks up the status of each undecided row that `is_selected`, and renews its ids unless `is_dry_run`.
    pub(crate) async fn decide_unsent_rows(
        &self,
        plan: &mut Plan,
        reader: &mut AccountReader<'_, impl KeySource>,
        is_dry_run: bool,
        is_selected: impl Fn(&PlannedRow) -> bool,
    ) -> Result<()> {
        let mut purpose = LookupPurpose::DryRun;
        if !is_dry_run {
            let mut signers = plan.list_member_signers();
            for (&member, signer) in &mut signers {
                if signer.is_none() && self.get_genesis().get_rules().id_window_days.is_some() {
                    *signer = reader.find_signer(member).await?;
                }
            }
            purpose = LookupPurpose::Sending(signers);
        }
        Ok((self.look_up_rows(plan, &reader.keys, &purpose, is_selected)).await?)
    }

    /// A row stays undecided if the credential cannot read it, or if no key can renew its ids.
    pub(crate) async fn look_up_rows(
        &self,
        plan: &mut Plan,
        keys: &HashMap<AccountId, SigningKey>,
        purpose: &LookupPurpose,
        is_selected: impl Fn(&PlannedRow) -> bool,
    ) -> Result<(), SendError> {
        let rows = Vec::from_iter(
            plan.rows
                .iter_mut()
                .filter(|row| row.is_undecided() && is_selected(row) && row.has_claims())
                .map(Ok),
        );
        // A renewal waits for a block, which takes far longer than a lookup.
        let max_row_count = match (purpose, self.get_genesis().get_rules().id_window_days) {
            (LookupPurpose::Sending(_), Some(_)) => MAX_PAYMENTS_IN_FLIGHT,
            _ => MAX_READS_IN_FLIGHT,
        };
        stream::iter(rows)
            .try_for_each_concurrent(max_row_count, |row| self.look_up_row(row, keys, purpose))
            .await
    }

    async fn look_up_row(
        &self,
        row: &mut PlannedRow,
        keys: &HashMap<AccountId, SigningKey>,
        purpose: &LookupPurpose,
    ) -> Result<(), SendError> {
        let (payment, key) = (&row.payment, row.signer.and_then(|name| keys.get(&name)));
        let decision = match self.look_up_recent_payment(payment, key).await {
            Ok(Some(decision)) => decision,
            Err(SendError::Read(error)) if error.is_outside_scope() => return Ok(()),
            result => return result.map(drop),
        };
        let decision = match purpose {
            LookupPurpose::DryRun if row.signer.is_some() && !row.is_deferred() => decision,
            // A prediction holds only once the row is sent.
            _ if decision.is_predicted => return Ok(()),
            LookupPurpose::Sending(signers) if self.needs_renewal(payment, &decision) => {
                let Some(signer) = row.signer.or(signers[&payment.details.member]) else {
                    return Ok(());
                };
                (self.confirm_lookup(payment, decision, (signer, &keys[&signer]))).await?
            }
            _ => decision,
        };
        row.record_decision(&decision, self.get_genesis());
        Ok(())
    }
}
