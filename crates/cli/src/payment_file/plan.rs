//! Checks the rows of a file against the ledger, before anything is sent.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use vatrena_client::ReadError;
use vatrena_types::{
    Account, AccountId, AccountProof, CurrencyCode, MAX_TRANSACTION_BYTES, Operation, Outcome,
    Role, SecretKey, SequenceSet, Transaction,
};

use super::PaymentFile;
use super::first_outcomes::find_first_outcomes;
use super::problems::{Problems, quote_cell};
use super::row::Row;
use super::send::MAX_PAYMENTS_IN_FLIGHT;
use super::sequences::{assign_sequences, derive_batch_start};
use crate::output::create_progress_bar;
use crate::session::{Instruction, Session};

pub(super) const MAX_READS_IN_FLIGHT: usize = 128;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Status {
    NotSent,
    /// Sent, without a verified outcome.
    Unknown,
    Final {
        outcome: Outcome,
        height: u64,
        /// Whether an earlier run obtained the outcome.
        is_repeated: bool,
    },
}

/// A row that is ready to be signed.
#[derive(Debug)]
pub struct Payment {
    pub line: u64,
    pub payer: AccountId,
    pub payee: AccountId,
    pub currency: CurrencyCode,
    pub amount: u64,
    pub remittance: Box<str>,
    pub sequence: u64,
    pub status: Status,
}

impl Payment {
    pub fn get_instruction(&self) -> Instruction<'_> {
        let Self {
            payer,
            payee,
            currency,
            amount,
            ..
        } = *self;
        let operation = Operation::Pay {
            payee,
            currency,
            amount,
        };
        Instruction {
            payer,
            operation,
            remittance: self.remittance.as_bytes(),
        }
    }

    /// Returns the key that orders the rows of a batch. Changing it would renumber resumed files.
    pub(super) fn get_content(&self) -> (&[u8], &[u8], u64, &str) {
        (
            self.payer.as_bytes(),
            self.payee.as_bytes(),
            self.amount,
            &self.remittance,
        )
    }
}

pub struct Plan {
    /// In file order.
    pub payments: Vec<Payment>,
    pub(super) payers: HashMap<AccountId, Payer>,
}

pub(super) struct Payer {
    pub(super) key: SecretKey,
    account: Account,
    pub(super) used_sequences: SequenceSet,
}

/// Turns the rows of `file` into payments, with the outcomes of those that an earlier run sent.
///
/// `batch_id` is required unless the rows have sequences. The error names every invalid row.
pub async fn create_plan(
    session: &Session,
    file: &mut PaymentFile,
    batch_id: Option<&str>,
) -> Result<Plan> {
    let (rows, mut problems) = (
        std::mem::take(&mut file.rows),
        std::mem::take(&mut file.problems),
    );
    let has_sequences = rows[0].sequence.is_some();
    // In pacs.008, an unknown creditor is rejected in the status report and spares the other rows.
    let checks_payees = file.message.is_none();
    let mut plan = match resolve_rows(session, rows, checks_payees, &mut problems).await {
        Ok(plan) => plan,
        Err(error) => {
            return Err(problems
                .into_result()
                .map_or_else(Into::into, |()| error.into()));
        }
    };
    if has_sequences {
        check_distinct_sequences(&plan.payments, &mut problems);
    }
    problems.into_result()?;

    let advice = match (has_sequences, batch_id) {
        (true, None) => "give each new payment an unused sequence".to_owned(),
        (false, Some(batch_id)) => {
            let first_sequence = derive_batch_start(batch_id);
            assign_sequences(&mut plan.payments, first_sequence);
            let advice = format!(
                "batch id {batch_id:?} was already used for a file with other rows; \
                 put only the unpaid rows in a file with a new batch id"
            );
            check_batch_length(&plan, first_sequence).context(advice.clone())?;
            advice
        }
        (true, Some(_)) => bail!("the file has a sequence column, so --batch-id does not apply"),
        (false, None) => bail!(
            "nothing identifies these payments, so a rerun could pay them twice; \
             pass --batch-id with a name for this file, such as payroll-2027-01, \
             or add a sequence column"
        ),
    };
    find_first_outcomes(session, &mut plan)
        .await?
        .into_result()
        .context(advice)?;
    Ok(plan)
}

async fn resolve_rows(
    session: &Session,
    rows: Vec<Row>,
    checks_payees: bool,
    problems: &mut Problems,
) -> Result<Plan, ReadError> {
    let payer_names: BTreeSet<_> = rows.iter().map(|row| row.payer).collect();
    let payee_names = rows.iter().map(|row| row.payee).filter(|_| checks_payees);
    let names: BTreeSet<_> = payee_names.chain(payer_names.iter().copied()).collect();
    let (client, progress_bar) = (
        session.get_reader(),
        create_progress_bar(names.len() as u64, "accounts"),
    );
    let read_account = async |name| {
        let result = match payer_names.contains(&name) {
            true => client.get_account_with_sequences(name).await,
            false => client.get_account(name).await,
        };
        (name, result)
    };
    let mut reads = stream::iter(names)
        .map(read_account)
        .buffer_unordered(MAX_READS_IN_FLIGHT);
    let (mut roles, mut payers, mut payer_errors) =
        (HashMap::new(), HashMap::new(), HashMap::new());
    while let Some((name, result)) = reads.next().await {
        let proof = result?;
        roles.extend(proof.as_ref().map(|proof| (name, proof.account.role)));
        if payer_names.contains(&name) {
            match load_payer(session, name, proof) {
                Ok(payer) => _ = payers.insert(name, payer),
                Err(error) => _ = payer_errors.insert(name, format!("{error:#}")),
            }
        }
        progress_bar.inc(1);
    }

    let resolve_row = |row: Row| {
        let line = row.line;
        let payer = payers
            .get(&row.payer)
            .ok_or_else(|| &payer_errors[&row.payer]);
        let payer = problems.check_result(line, payer)?;
        let payment = problems.check_result(line, create_payment(session, row, payer))?;
        if checks_payees {
            problems.check_result(line, check_payee(&payment, roles.get(&payment.payee)))?;
        }
        Some(payment)
    };
    let payments = rows.into_iter().filter_map(resolve_row).collect();
    Ok(Plan { payments, payers })
}

fn load_payer(session: &Session, name: AccountId, proof: Option<AccountProof>) -> Result<Payer> {
    let AccountProof {
        account, sequences, ..
    } = proof.with_context(|| format!("payer {name} does not exist"))?;
    Ok(Payer {
        key: session.keys.load_key(name, account.key)?,
        used_sequences: sequences
            .with_context(|| format!("the proof of {name} has no sequences"))?,
        account,
    })
}

fn create_payment(session: &Session, row: Row, payer: &Payer) -> Result<Payment> {
    let currency = session.get_currency(&payer.account)?;
    if let Some(stated) = row
        .currency
        .filter(|stated| **stated != *currency.code.as_str())
    {
        bail!(
            "currency is {}, but {} holds {}",
            quote_cell(&stated),
            row.payer,
            currency.code
        );
    }
    let amount = row.amount.to_minor_units(currency.decimals);
    let payment = Payment {
        line: row.line,
        payer: row.payer,
        payee: row.payee,
        currency: currency.code,
        amount: amount.map_err(|error| anyhow!("amount {} {error}", row.amount))?,
        remittance: row.remittance,
        sequence: row.sequence.unwrap_or_default(),
        status: Status::NotSent,
    };
    let body = payment
        .get_instruction()
        .create_body(session.chain_id, &payer.key, 0);
    let length = Transaction::compute_length(&body, payment.remittance.len());
    ensure!(
        length <= MAX_TRANSACTION_BYTES,
        "with its remittance the payment has {length} bytes, the maximum is {MAX_TRANSACTION_BYTES}"
    );
    Ok(payment)
}

fn check_payee(payment: &Payment, role: Option<&Role>) -> Result<()> {
    let (payee, expected) = (payment.payee, payment.currency);
    match role {
        None => bail!("payee {payee} does not exist"),
        Some(&Role::Customer { currency, .. }) if currency == expected => Ok(()),
        Some(_) => bail!("payee {payee} is not a customer account in {expected}"),
    }
}

fn check_distinct_sequences(payments: &[Payment], problems: &mut Problems) {
    let mut first_lines = HashMap::with_capacity(payments.len());
    for &Payment {
        line,
        payer,
        sequence,
        ..
    } in payments
    {
        if let Some(other_line) = first_lines.insert((payer, sequence), line) {
            problems.add_problem(
                line,
                format_args!("sequence {sequence} of {payer} is also on line {other_line}"),
            );
        }
    }
}

/// Fails if an earlier file with the same batch id had more rows. Deleting rows shifts the others
/// onto lower sequences, where a paid one could be paid again.
fn check_batch_length(plan: &Plan, first_sequence: u64) -> Result<()> {
    let mut row_counts = BTreeMap::new();
    for payment in &plan.payments {
        *row_counts.entry(payment.payer).or_insert(0) += 1;
    }
    for (payer, row_count) in row_counts {
        let end = first_sequence + row_count;
        let mut ranges = plan.payers[&payer].used_sequences.iter_ranges();
        ensure!(
            !ranges.any(|range| range.last >= end && range.first < end + MAX_PAYMENTS_IN_FLIGHT as u64),
            "it had more than {row_count} rows from {payer}; nothing was sent"
        );
    }
    Ok(())
}
