//! Everything that precedes the first payment of a file: its accounts, its binding, and the checks that refuse it.

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatrena_client::Settled;
use vatrena_keys::SigningKey;
use vatrena_payment_file::{PaymentFile, Problems};
use vatrena_payments::{
    Accounts, Binding, BindingState, FileOptions, NamedRows, Payment, Plan, PlannedRow, RowsMarker,
    legacy,
};
use vatrena_types::{AccountId, ReasonCode};

use crate::accounts::AccountReader;
use crate::sender::MAX_READS_IN_FLIGHT;
use crate::{KeySource, SendError, Sender};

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
        }
        // A client with the key may have paid a row that this one cannot sign.
        self.look_up_rows(&mut plan, &reader.keys, |row| {
            is_dry_run || !row.is_sendable()
        })
        .await?;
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
    /// read the rows' member.
    pub async fn check_deferred_rows(&self, plan: &mut Plan) -> Result<(), SendError> {
        if plan.rows.iter().any(PlannedRow::is_deferred) {
            self.client.get_head_height().await?;
            Box::pin(self.look_up_rows(plan, &HashMap::default(), PlannedRow::is_deferred)).await?;
        }
        plan.check_deferred_rows().map_err(SendError::Deferred)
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
        if let Some(marker) = RowsMarker::from_unnamed_file(plan)
            && self.is_marker_used(marker, plan, reader).await?
        {
            RowsMarker::defer_rows(plan);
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
            binding.identify_rows(plan)?;
        }
        self.look_up_used_sequences(plan, &reader.accounts).await?;
        let is_invalid = |row: &PlannedRow| !row.refusals.is_empty() && row.payment.has_ids();
        self.look_up_rows(plan, &reader.keys, is_invalid).await?;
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

    /// Binds at one member after the other, so that the first decides between two concurrent files.
    async fn bind_file(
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
            let answer = self.request_binding(&payment, signer, is_read_only).await?;
            let state = answer.as_ref().map_or(BindingState::Unbound, |settled| {
                BindingState::from_answer(&settled.receipt, &settled.holders)
            });
            binding.record_state(member, state, &mut plan.rows)?;
        }
        if let Some(marker) = binding.find_marker(plan).filter(|_| !is_read_only) {
            for (member, signer) in plan.list_member_signers() {
                let signer = signer.map(|signer| (signer, &reader.keys[&signer]));
                let payment = marker.create_payment(binding, member, date)?;
                self.request_binding(&payment, signer, false).await?;
            }
        }
        Ok(())
    }

    /// Looks `marker` up at each member at which a row can be paid.
    async fn is_marker_used(
        &self,
        marker: RowsMarker,
        plan: &Plan,
        reader: &AccountReader<'_, impl KeySource>,
    ) -> Result<bool> {
        let date = plan.select_binding_date(
            self.get_genesis().get_rules(),
            self.client.get_ledger_time_ms(),
        );
        for (member, signer) in plan.list_member_signers() {
            let signer = signer.map(|signer| (signer, &reader.keys[&signer]));
            let keyring = self.client.get_group().get_keyring();
            let payments = marker.list_payments(keyring, member, date);
            let lookups =
                (payments.iter()).map(|payment| self.request_binding(payment, signer, true));
            if signer.is_some() && try_join_all(lookups).await?.iter().any(Option::is_some) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Sends the `Void` of a binding or a marker or, if `is_read_only` or without a `signer`, looks it up.
    async fn request_binding(
        &self,
        payment: &Payment,
        signer: Option<(AccountId, &SigningKey)>,
        is_read_only: bool,
    ) -> Result<Option<Settled>> {
        let sign_void = |(signer, key), attempt| {
            payment.sign_void(
                signer,
                (ReasonCode::NARRATIVE, &payment.remittance),
                attempt,
                key,
            )
        };
        if let Some(signer) = signer.filter(|_| !is_read_only) {
            let result = self
                .submit_transaction(|attempt| sign_void(signer, attempt))
                .await;
            return Ok(Some(result.context("cannot bind the file to its name")?.1));
        }
        let signer = signer.filter(|_| {
            !self
                .client
                .get_group()
                .can_read_member(payment.details.member)
        });
        let key_proof = signer
            .map(|signer| sign_void(signer, self.create_attempt(0)))
            .transpose()?;
        let claim = payment
            .iter_claims()
            .next()
            .context("the binding has no id")?;
        Ok(self.look_up_claim(claim, None, key_proof.as_ref()).await?)
    }

    /// Sets the status of each row whose sequence is used. Fails if a different transfer has used one.
    async fn look_up_used_sequences(&self, plan: &mut Plan, accounts: &Accounts) -> Result<()> {
        let used_sequences =
            Vec::from_iter(plan.rows.iter().enumerate().filter_map(|(index, row)| {
                let (payer, sequence) = (row.payment.transfer?.payer, row.payment.sequence?);
                accounts
                    .find_payer(payer)?
                    .used_sequences
                    .contains_sequence(sequence)
                    .then_some((index, payer, sequence))
            }));
        let look_up_sequence = |(index, payer, sequence)| async move {
            (index, self.client.get_settlement(payer, sequence).await)
        };
        let mut lookups = stream::iter(used_sequences)
            .map(look_up_sequence)
            .buffer_unordered(MAX_READS_IN_FLIGHT);
        let (genesis, mut problems) = (self.get_genesis(), Problems::default());
        while let Some((index, result)) = lookups.next().await {
            let row: &mut PlannedRow = &mut plan.rows[index];
            let settled = result?;
            if let Err(error) =
                row.check_sequence_holder(settled.as_ref().map(|settled| &settled.receipt), genesis)
            {
                problems.add_problem(row.line, error);
            } else if let Some(settled) = settled {
                row.record_decision(&self.decide_payment(&row.payment, &settled, None)?, genesis);
            }
        }
        problems
            .into_result()
            .context("a sequence identifies one payment for ever")
    }

    /// Looks up the status of each undecided row that `is_selected`. A row that the credential cannot read stays undecided.
    async fn look_up_rows(
        &self,
        plan: &mut Plan,
        keys: &HashMap<AccountId, SigningKey>,
        is_selected: impl Fn(&PlannedRow) -> bool,
    ) -> Result<(), SendError> {
        let rows = Vec::from_iter(
            plan.rows
                .iter_mut()
                .filter(|row| row.is_undecided() && is_selected(row) && row.has_claims())
                .map(Ok),
        );
        stream::iter(rows)
            .try_for_each_concurrent(MAX_READS_IN_FLIGHT, |row| self.look_up_row(row, keys))
            .await
    }

    async fn look_up_row(
        &self,
        row: &mut PlannedRow,
        keys: &HashMap<AccountId, SigningKey>,
    ) -> Result<(), SendError> {
        match self
            .look_up_recent_payment(
                &row.payment,
                row.signer.and_then(|signer| keys.get(&signer)),
            )
            .await
        {
            // The unused ids of a row that this run cannot sign stay payable, so no prediction is final.
            Ok(Some(decision))
                if decision.is_predicted && (row.signer.is_none() || row.is_deferred()) => {}
            Ok(Some(decision)) => row.record_decision(&decision, self.get_genesis()),
            Ok(None) => {}
            Err(SendError::Read(error)) if error.is_access_denied() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
