//! The payments of a file, and the checks that refuse it whole.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow};
use foldhash::HashMap;
use vatrena_payment_file::{
    Message, PaymentFile, Problems, ReasonCode, Refusal, SETTLEMENT_DATE_ATTRIBUTE,
    is_equivalent_text,
};
use vatrena_types::{
    AccountId, BusinessDateError, Claim, Day, Digest, Directory, Genesis, Rules, SettlementReceipt,
    ValidatorIndex,
};

use crate::payment::{MESSAGE_SOURCE_PREFIX, find_stated_date, normalize_id};
use crate::row::describe_holder;
use crate::{PlannedRow, Rejection, RowStatus, Status, legacy};

/// What the sender states about a file.
#[derive(Debug, Clone, Default)]
pub struct FileOptions {
    pub batch_id: Option<String>,
    /// The business date of the rows that have none.
    pub business_date: Option<Day>,
    /// Whether a batch whose rows have ids may change its title between runs.
    pub ignores_title: bool,
    /// Whether no release before 0.6.0 has paid a row of the file.
    pub is_unpaid_before_upgrade: bool,
}

#[derive(Debug)]
pub struct Plan {
    /// In file order.
    pub rows: Vec<PlannedRow>,
    /// The pacs.008 messages, whose transactions are the rows. Empty for a CSV file.
    pub messages: Vec<Message>,
    pub(crate) options: FileOptions,
    /// The digests of the title and of the ignored cells.
    pub(crate) annotation_digests: [Option<Digest>; 2],
}

impl Plan {
    /// Dates the `rows` of `file`, and applies the checks that need no lookup. `genesis` must be in its current
    /// epoch, and `now_ms` is the Unix time.
    pub fn new(
        file: PaymentFile,
        rows: Vec<PlannedRow>,
        options: FileOptions,
        genesis: &Genesis,
        now_ms: u64,
    ) -> Result<Self> {
        let mut plan = Self {
            rows,
            messages: file.messages,
            options,
            annotation_digests: [file.title_digest, file.ignored_cells_digest],
        };
        plan.assign_dates(genesis.get_rules().compute_horizon(now_ms));
        plan.assign_message_sources();
        let mut problems = plan.list_repeated_claims();
        // Such a row cannot be compared with an earlier outcome.
        let has_unparsable_row = plan.rows.iter().any(|row| row.payment.transfer.is_none());
        if plan.is_csv() && (has_unparsable_row || !problems.is_empty()) {
            plan.add_refusals(&mut problems, |_, _| false);
        }
        problems.into_result()?;
        plan.check_dates(genesis.get_rules(), now_ms)?;
        if !plan.options.is_unpaid_before_upgrade {
            legacy::check_undated_rows(&plan, genesis)?;
            legacy::check_accepted_dates(&plan, genesis, now_ms)?;
        }
        Ok(plan)
    }

    pub fn is_csv(&self) -> bool {
        self.messages.is_empty()
    }

    /// Iterates over the message of each row, and then over `None` without end.
    pub(crate) fn iter_row_messages(&self) -> impl Iterator<Item = Option<&Message>> {
        let messages = self.messages.iter();
        messages
            .flat_map(|message| std::iter::repeat_n(Some(message), message.transfers.len()))
            .chain(std::iter::repeat(None))
    }

    /// The date never defaults to today, since a rerun after the window would then pay again.
    fn assign_dates(&mut self, horizon: Day) {
        let may_be_forgotten = !self.is_csv() && horizon > Day::MIN;
        for row in &mut self.rows {
            // A malformed date may stand for one before the horizon, for which a `Void` would prove nothing.
            if may_be_forgotten
                && row
                    .refusals
                    .iter()
                    .any(|refusal| refusal.code == ReasonCode::InvalidDate)
            {
                (row.signer, row.has_member) = (None, false);
            }
            let details = &mut row.payment.details;
            // A transaction with a sequence has no field for the date, so an attribute records it.
            if let Some(date) = self.options.business_date
                && row.payment.sequence.is_some()
                && find_stated_date(details).is_none()
            {
                details
                    .attributes
                    .push((SETTLEMENT_DATE_ATTRIBUTE.to_owned(), date.to_string()));
            }
            details.business_date = find_stated_date(details).or(self.options.business_date);
        }
    }

    fn assign_message_sources(&mut self) {
        let mut rows = self.rows.iter_mut();
        for message in &self.messages {
            let created_at = message.created_at.map(|time| format!(" {time}"));
            let source = format!(
                "{MESSAGE_SOURCE_PREFIX}{}{}",
                message.id,
                created_at.unwrap_or_default()
            );
            for row in rows.by_ref().take(message.transfers.len()) {
                row.payment.set_source(source.clone());
            }
        }
    }

    /// Two rows with one id would race for it, and the status of each would depend on the other.
    fn list_repeated_claims(&self) -> Problems {
        let (mut problems, mut first_indexes) = (Problems::default(), HashMap::default());
        for (index, row) in self
            .rows
            .iter()
            .enumerate()
            .filter(|(_, row)| row.has_member)
        {
            for claim in row.payment.iter_claims() {
                let canonical_claim = match &claim {
                    Claim::Payment { member, id } => Claim::Payment {
                        member: *member,
                        id: normalize_id(id),
                    },
                    _ => claim.clone(),
                };
                let first_index = *first_indexes.entry(canonical_claim).or_insert(index);
                if first_index != index {
                    let first_line = self.rows[first_index].line;
                    let numbers = match self.is_csv() {
                        true => String::new(),
                        false => format!(" (transactions {} and {})", first_index + 1, index + 1),
                    };
                    problems.add_problem(
                        row.line,
                        format_args!("{claim} is also on line {first_line}{numbers}"),
                    );
                }
            }
        }
        problems
    }

    /// Fails if a date is missing or in the future. A row that is dated before the horizon is looked up.
    fn check_dates(&self, rules: Rules, now_ms: u64) -> Result<()> {
        let is_signed = |row: &&PlannedRow| {
            row.payment.sequence.is_none() && (row.refusals.is_empty() || !self.is_csv())
        };
        for row in self.rows.iter().filter(is_signed) {
            let error = match rules.check_date(row.payment.details.business_date, now_ms) {
                Ok(()) | Err(BusinessDateError::TooOld { .. }) => continue,
                Err(error @ BusinessDateError::Missing(_)) => {
                    anyhow!("{error}; pass --business-date, and keep it in a rerun")
                }
                Err(error) => row
                    .find_deferral()
                    .map_or_else(|| error.into(), |deferral| deferral.clone().into()),
            };
            return Err(error.context(format!("nothing was sent: line {}", row.line)));
        }
        Ok(())
    }

    /// A title or an option defers every row, so an equal deferral is added only once.
    fn add_refusals(
        &self,
        problems: &mut Problems,
        is_excused: impl Fn(&PlannedRow, &Refusal) -> bool,
    ) {
        let mut last_deferral = None;
        for row in &self.rows {
            for refusal in row
                .refusals
                .iter()
                .filter(|refusal| !is_excused(row, refusal))
            {
                if !refusal.is_deferral() || last_deferral.replace(refusal) != Some(refusal) {
                    problems.add_problem(row.line, refusal);
                }
            }
        }
    }

    /// Fails if rows are deferred, and their lookups show no outcome of an earlier run. Otherwise the file gets a
    /// report, in which the deferred rows without a status are not sent.
    pub fn check_deferred_rows(&self) -> Result<(), Refusal> {
        // Such a row of a file stops no other.
        self.check_deferrals(|deferral| deferral.code != ReasonCode::IllegibleId)
    }

    /// Like [`Self::check_deferred_rows`], for the deferrals that `is_selected`.
    pub fn check_deferrals(&self, is_selected: impl Fn(&Refusal) -> bool) -> Result<(), Refusal> {
        let deferred_rows = self.rows.iter().filter(|row| row.is_deferred());
        let has_outcome = deferred_rows.clone().any(
            |row| matches!(row.status, RowStatus::Decided { status, .. } if status.is_own_outcome()),
        );
        let mut deferrals = deferred_rows.filter_map(|row| Some((row.line, row.find_deferral()?)));
        match (deferrals.find(|(_, deferral)| is_selected(deferral))).filter(|_| !has_outcome) {
            Some((line, deferral)) => Err(deferral
                .code
                .with_message(format_args!("line {line}: {deferral}"))),
            None => Ok(()),
        }
    }

    pub fn has_invalid_rows(&self) -> bool {
        self.rows.iter().any(|row| !row.refusals.is_empty())
    }

    /// Fails with the errors of a CSV file, which is paid whole or not at all. A row that has become invalid
    /// since its outcome is no error. With `has_bound_rows`, neither is an outdated agent: the row cannot be
    /// corrected under its batch id, so it is voided.
    pub fn check_csv_rows(&self, has_bound_rows: bool) -> Result<(), Problems> {
        use ReasonCode::{
            CreditorBankNotRegistered, DebtorBankNotRegistered, IncorrectBankIdentifier,
        };
        let has_earlier_status = |row: &PlannedRow| matches!(row.status, RowStatus::Decided { status, .. } if status != Status::Rejected(Rejection::Duplicate));
        let has_only_agent_errors = |row: &PlannedRow| {
            row.refusals.iter().all(|refusal| {
                refusal.is_deferral()
                    || matches!(
                        refusal.code,
                        DebtorBankNotRegistered
                            | CreditorBankNotRegistered
                            | IncorrectBankIdentifier
                    )
            })
        };
        let (mut problems, is_rerun) = (Problems::default(), self.check_deferred_rows().is_ok());
        self.add_refusals(&mut problems, |row, refusal| match refusal.is_deferral() {
            true => is_rerun,
            false => {
                !self.is_csv()
                    || has_earlier_status(row)
                    || has_bound_rows && has_only_agent_errors(row)
            }
        });
        problems.into_result()
    }

    /// Returns the members of the rows, each with the first of its payers that the client can sign for.
    /// That choice does not depend on the order of the rows.
    pub fn list_member_signers(&self) -> BTreeMap<ValidatorIndex, Option<AccountId>> {
        let mut signers = BTreeMap::<_, Option<AccountId>>::new();
        for row in self.rows.iter().filter(|row| row.has_member) {
            let signer = signers.entry(row.payment.details.member).or_default();
            *signer = signer.iter().copied().chain(row.signer).min();
        }
        signers
    }

    /// Lists the members at which a row [needs another signer](PlannedRow::needs_other_signer).
    pub fn list_members_without_signer(&self) -> BTreeSet<ValidatorIndex> {
        let rows = self.rows.iter().filter(|row| row.needs_other_signer());
        rows.map(|row| row.payment.details.member).collect()
    }

    /// Lets `signer`, a customer of `member`, void the rows of that member whose payers are invalid.
    pub fn assign_void_signer(&mut self, member: ValidatorIndex, signer: AccountId) {
        for row in &mut self.rows {
            if row.needs_other_signer() && row.payment.details.member == member {
                row.signer = Some(signer);
            }
        }
    }

    /// Applies [`legacy::find_settling_agent`]. Call it after the ids are derived, which must not depend on it.
    pub fn assign_settling_agents(&mut self, genesis: &Genesis, directory: &Directory) {
        for PlannedRow { payment, .. } in &mut self.rows {
            if let (Some(transfer), agent @ None) =
                (payment.transfer, &mut payment.details.creditor_agent)
            {
                *agent = legacy::find_settling_agent(genesis, directory, transfer.payee);
            }
        }
    }

    /// Returns whether the ledger accepts the date of any row.
    pub fn has_current_rows(&self, rules: Rules, now_ms: u64) -> bool {
        self.rows.iter().any(|PlannedRow { payment, .. }| {
            payment.sequence.is_some()
                || rules
                    .check_date(payment.details.business_date, now_ms)
                    .is_ok()
        })
    }

    /// Returns the business date of the file's binding, which has none while ids are never forgotten.
    pub fn select_binding_date(&self, rules: Rules, now_ms: u64) -> Option<Day> {
        rules.check_date(None, now_ms).err()?;
        let rows = self
            .rows
            .iter()
            .filter(|row| row.payment.sequence.is_none() && !row.is_deferred());
        let dates = rows.filter_map(|row| row.payment.details.business_date);
        dates
            .chain([
                Day::from_timestamp_ms(now_ms),
                rules.compute_horizon(now_ms),
            ])
            .max()
    }
}

impl PlannedRow {
    /// Fails if `receipt`, which a lookup of the row's used sequence has returned, has another transfer or
    /// remittance. Such a file numbers its rows wrongly, so it is refused.
    pub fn check_sequence_holder(
        &self,
        receipt: Option<&SettlementReceipt>,
        genesis: &Genesis,
    ) -> Result<()> {
        let claim = self
            .payment
            .iter_claims()
            .next()
            .context("the row has no sequence")?;
        let receipt = receipt.with_context(|| format!("{claim} is retired"))?;
        let (own, other) = (
            self.payment.remittance.as_bytes(),
            receipt.transaction.get_remittance(),
        );
        // An unreadable remittance is empty.
        let may_be_equal = own.is_empty() || other.is_empty() || is_equivalent_text(own, other);
        anyhow::ensure!(
            self.payment.has_same_transfer(&receipt.transaction) && may_be_equal
                || receipt.transaction.is_cancellation(),
            "already used by another payment: {}",
            describe_holder(receipt, genesis)
        );
        Ok(())
    }
}
