//! Everything that precedes the first payment of a file: its accounts, its ids, and the checks that refuse it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use futures_util::{TryStreamExt, stream};
use tokio::task::JoinSet;
use vatrena_client::Settled;
use vatrena_keys::SigningKey;
use vatrena_payment_file::{PaymentFile, Problems, ReasonCode};
use vatrena_payments::{
    Accounts, Binding, FileOptions, NamedRows, Payment, Plan, PlannedRow, RowStatus, RowsMarker,
    Transfer, legacy,
};
use vatrena_types::{AccountId, Claim};

use crate::accounts::AccountReader;
use crate::row_lookups::LookupPurpose;
use crate::sender::MAX_READS_IN_FLIGHT;
use crate::window::SubmissionWindow;
use crate::{KeySource, SendError, Sender};

/// Each lookup of a sequence verifies a signature, so it is a task. The client queues reads beyond 4,096.
const MAX_LOOKUP_TASKS: usize = 2_048;
/// The window of those lookups grows up to a queueing delay of an eighth of this. Slower reads would be hedged.
const LOOKUP_WINDOW_TIMEOUT: Duration = Duration::from_millis(400);

/// A file that has passed every check. [`Sender::send_rows`] pays it.
pub struct PreparedFile {
    pub plan: Plan,
    pub(crate) keys: HashMap<AccountId, SigningKey>,
}

impl Sender {
    /// Checks `file` against the ledger, and binds its batch id. It moves no money, so an error refuses the
    /// whole file. With `is_dry_run`, it sends nothing, and looks up the status of every row instead.
    ///
    /// The client must know the current epoch, as it does after [`vatrena_client::Client::get_head_height`].
    pub async fn prepare_file(
        &self,
        mut file: PaymentFile,
        options: FileOptions,
        key_source: &impl KeySource,
        is_dry_run: bool,
    ) -> Result<PreparedFile> {
        let genesis = self.get_genesis();
        if let Err(deferral) = self.check_due_date("--business-date", options.business_date) {
            for row in &mut file.rows {
                row.refusals.push(deferral.clone());
            }
        }
        let has_agents = file
            .rows
            .iter()
            .flat_map(|row| &row.transfer)
            .any(|transfer| transfer.agents.is_some());
        let directory = match has_agents || legacy::is_first_release_network(genesis) {
            true => self.client.get_directory().await?,
            false => None,
        };
        let rows = NamedRows::new(std::mem::take(&mut file.rows), genesis, directory.as_ref());
        let mut reader = AccountReader::new(&self.client, key_source);
        reader.read_payers(&rows).await?;
        if file.messages.is_empty() {
            reader.read_payees(&rows).await?;
        }
        let has_only_unknown_debtors = rows.has_only_unknown_debtors(&reader.accounts);
        let genesis = self.get_genesis();
        let rows = rows.resolve_rows(genesis, &reader.accounts, reader.find_own_member());
        let mut plan = Plan::new(
            file,
            rows,
            options,
            genesis,
            self.client.get_ledger_time_ms(),
        )?;
        self.check_legacy_names(&plan, &reader.accounts).await?;
        if plan.is_csv() {
            self.identify_csv_rows(&mut plan, &mut reader, is_dry_run)
                .await?;
        } else {
            for member in plan.list_members_without_signer() {
                if let Some(signer) = reader.find_signer(member).await? {
                    plan.assign_void_signer(member, signer);
                }
            }
            // The rejection of such rows would use up their ids.
            ensure!(
                !has_only_unknown_debtors || !plan.rows.iter().any(PlannedRow::is_sendable),
                "no DbtrAcct of the file is an account of this member on the ledger; to pay from the settlement \
                 account of DbtrAgt, pass --settle-between agents; nothing was sent"
            );
            self.defer_reserved_instruction_ids(&mut plan, &reader.keys)
                .await?;
        }
        // A client with the key may have paid a row that this one cannot sign.
        let is_selected = |row: &PlannedRow| is_dry_run || !row.is_sendable();
        (self.decide_unsent_rows(&mut plan, &mut reader, is_dry_run, is_selected)).await?;
        plan.check_deferred_rows().map_err(SendError::Deferred)?;
        match &directory {
            Some(directory) => plan.assign_settling_agents(genesis, directory),
            None => ensure!(
                !has_agents || !self.has_current_rows(&plan),
                "the file names banks, which cannot be checked until the network has a directory of \
                 routing ids (vatrena member approve); nothing was sent"
            ),
        }
        self.prepare_encryption(&mut plan).await?;
        Ok(PreparedFile {
            plan,
            keys: reader.keys,
        })
    }

    /// Looks up the deferred rows of `plan`, and applies [`Plan::check_deferred_rows`]. The credential must be able to
    /// read the rows' member. The rows stay undecided until [`Self::send_row`].
    pub async fn check_deferred_rows(&self, plan: &mut Plan) -> Result<(), SendError> {
        Box::pin(self.defer_reserved_instruction_ids(plan, &HashMap::default())).await?;
        if plan.rows.iter().any(PlannedRow::is_deferred) {
            self.client.get_head_height().await?;
            let (keys, purpose) = (HashMap::default(), &LookupPurpose::Check);
            Box::pin(self.look_up_rows(plan, &keys, purpose, PlannedRow::is_deferred)).await?;
        }
        let result = plan.check_deferrals(|_| true);
        (plan.rows.iter_mut()).for_each(|row| row.status = RowStatus::NotSent);
        result.map_err(SendError::Deferred)
    }

    /// Defers each row whose ids are unused, although an earlier release has sent its `InstrId` with its payee and amount.
    async fn defer_reserved_instruction_ids(
        &self,
        plan: &mut Plan,
        keys: &HashMap<AccountId, SigningKey>,
    ) -> Result<(), SendError> {
        let rows = plan.rows.iter_mut().filter(|row| {
            legacy::find_instruction_reservation(&row.payment, self.get_genesis()).is_some()
                && row.is_sendable()
                && !self.is_before_horizon(&row.payment)
        });
        stream::iter(Vec::from_iter(rows.map(Ok)))
            .try_for_each_concurrent(MAX_READS_IN_FLIGHT, |row| {
                self.defer_reserved_row(row, keys)
            })
            .await
    }

    async fn defer_reserved_row(
        &self,
        row: &mut PlannedRow,
        keys: &HashMap<AccountId, SigningKey>,
    ) -> Result<(), SendError> {
        let signer = row.signer.and_then(|name| Some((name, keys.get(&name)?)));
        if let Some(reservation) =
            legacy::find_instruction_reservation(&row.payment, self.get_genesis())
            && self.look_up_void(&reservation, signer).await?.is_some()
            && (self
                .look_up_recent_payment(&row.payment, signer.map(|(_, key)| key))
                .await?)
                .is_none()
        {
            row.refusals.push(ReasonCode::TransactionNotSupported.with_message(
                "a release before 0.6.0 has sent this InstrId, payee and amount under another id, and may have paid \
                 it; resend it with that id, or give it a new InstrId if it is a new payment",
            ));
        }
        Ok(())
    }

    fn has_current_rows(&self, plan: &Plan) -> bool {
        plan.has_current_rows(
            self.get_genesis().get_rules(),
            self.client.get_ledger_time_ms(),
        )
    }

    async fn check_legacy_names(&self, plan: &Plan, accounts: &Accounts) -> Result<()> {
        for sequences in legacy::list_named_sequences(plan, accounts, self.get_genesis()) {
            let first = self
                .client
                .get_settlement(sequences.payer, sequences.range.first)
                .await?;
            sequences.check_unpaid(first.as_ref().map(|settled| settled.get_transaction()))?;
        }
        Ok(())
    }

    /// Binds the file, completes the ids of its rows, and fails if an undecided row is invalid.
    async fn identify_csv_rows(
        &self,
        plan: &mut Plan,
        reader: &mut AccountReader<'_, impl KeySource>,
        is_dry_run: bool,
    ) -> Result<()> {
        let mut binding = match Binding::select_binding(
            plan,
            self.client.get_group().get_keyring(),
            self.get_genesis(),
        ) {
            Ok(binding) => binding,
            Err(error) => {
                return Err(plan
                    .check_csv_rows(false)
                    .map_or_else(Into::into, |()| error));
            }
        };
        let markers = RowsMarker::list_conflicting(plan);
        if let Some(conflict) = self.find_marker_conflict(&markers, plan, reader).await? {
            conflict.defer_rows(plan);
        }
        if let Some(binding) = &mut binding {
            // An invalid file must not bind its batch id, which its correction needs.
            if binding.check_batch_id().is_err() {
                self.bind_file(binding, plan, reader, true).await?;
                binding.check_batch_id()?;
            }
            let is_read_only =
                is_dry_run || plan.has_invalid_rows() || !self.has_current_rows(plan);
            self.bind_file(binding, plan, reader, is_read_only).await?;
            if !is_dry_run && binding.has_bound_rows() && !self.has_current_rows(plan) {
                self.renew_binding(binding, plan, reader).await?;
            }
            binding.identify_rows(plan)?;
        }
        self.look_up_used_sequences(plan, reader, binding.as_ref())
            .await?;
        let is_invalid = |row: &PlannedRow| !row.refusals.is_empty() && row.payment.has_ids();
        (self.decide_unsent_rows(plan, reader, is_dry_run, is_invalid)).await?;
        plan.check_csv_rows(binding.as_ref().is_some_and(Binding::has_bound_rows))?;
        if let Some(binding) = binding
            .as_mut()
            .filter(|_| plan.has_invalid_rows() && !is_dry_run && self.has_current_rows(plan))
        {
            self.bind_file(binding, plan, reader, false).await?;
            binding.assign_sources(plan);
        }
        Ok(())
    }

    /// Sets the status of each row whose sequence is used. Fails if a different transfer has used one.
    async fn look_up_used_sequences(
        &self,
        plan: &mut Plan,
        reader: &AccountReader<'_, impl KeySource>,
        binding: Option<&Binding<'_>>,
    ) -> Result<()> {
        let group = self.client.get_group();
        let candidates = Vec::from_iter(plan.rows.iter().enumerate().filter_map(|(index, row)| {
            let (transfer, sequence) = (row.payment.transfer?, row.payment.sequence?);
            let payer = reader.accounts.find_payer(transfer.payer)?;
            // The used sequences of an unreadable payer are unknown, so each is looked up with its key.
            let key =
                (reader.keys.get(&transfer.payer)).filter(|_| !group.can_read_member(payer.member));
            (key.is_some() || payer.used_sequences.contains_sequence(sequence))
                .then_some((index, transfer, sequence, key))
        }));
        let window = Arc::new(SubmissionWindow::new(LOOKUP_WINDOW_TIMEOUT));
        let mut lookups = candidates
            .into_iter()
            .map(|(index, transfer, sequence, key)| {
                let (sender, window, key) = (self.clone(), window.clone(), key.cloned());
                async move {
                    let permit = window.acquire_permit().await;
                    let result = sender
                        .look_up_sequence(transfer, sequence, key.as_ref())
                        .await;
                    // A failure ends all lookups, so the window need not refuse the waiting ones.
                    (permit.expect("the window has recorded no timeout")).record_completion(true);
                    (index, key.is_none(), result)
                }
            });
        let mut tasks = JoinSet::new();
        let (genesis, mut problems) = (self.get_genesis(), Problems::default());
        loop {
            tasks.extend(lookups.by_ref().take(MAX_LOOKUP_TASKS - tasks.len()));
            let Some(joined) = tasks.join_next().await else {
                break;
            };
            let (index, is_used, result) = joined?;
            let row: &mut PlannedRow = &mut plan.rows[index];
            let settled = result?;
            if settled.is_none() && !is_used {
                continue;
            }
            if let Err(error) =
                row.check_sequence_holder(settled.as_ref().map(|settled| &settled.receipt), genesis)
            {
                problems.add_problem(row.line, error);
            } else if let Some(settled) = settled {
                if let Some(binding) = binding {
                    binding.adopt_source(&mut row.payment, &settled.receipt.transaction);
                }
                row.record_decision(&self.decide_payment(&row.payment, &settled, None)?, genesis);
            }
        }
        problems
            .into_result()
            .context("a sequence identifies one payment for ever")
    }

    /// Looks up `sequence` of the payer of `transfer`. Its `key` authorizes that, if the credential does not.
    async fn look_up_sequence(
        &self,
        transfer: Transfer,
        sequence: u64,
        key: Option<&SigningKey>,
    ) -> Result<Option<Settled>, SendError> {
        let payer = transfer.payer;
        let Some(key) = key else {
            return Ok(self.client.get_settlement(payer, sequence).await?);
        };
        let cancellation = Payment {
            transfer: Some(Transfer {
                payee: payer,
                amount: 0,
                ..transfer
            }),
            sequence: Some(sequence),
            ..Payment::default()
        };
        // It has expired, so it can have no effect.
        let key_proof = cancellation.sign_payment(self.create_attempt(0), key)?;
        let claim = Claim::Sequence { payer, sequence };
        Ok(self.look_up_claim(claim, None, Some(&key_proof)).await?)
    }
}
