//! One payment instruction, independent of the file format.

use anyhow::{Result, anyhow, ensure};
use unicode_normalization::UnicodeNormalization;
use vatrena_types::{AccountId, CurrencyCode, NameError, PaymentDetails, Reference, Uetr};

use crate::agents::Agents;
use crate::amount::Decimal;
use crate::problems::{ReasonCode, Refusal, Refusals, quote_cell};

const MAX_ROW_COUNT: usize = 1_000_000;
/// Bounds what short markup can expand to. See [`Row::estimate_memory_bytes`].
const MAX_ROW_MEMORY_BYTES: usize = 832 << 20;
/// The size of a string's header and of its allocation's padding.
const STRING_OVERHEAD_BYTES: usize = 48;

/// A CSV record or a pacs.008 transaction.
#[derive(Debug)]
pub struct Row {
    pub line: u64,
    /// `None` if a CSV record is unparsable.
    pub transfer: Option<Transfer>,
    /// Whether the amount of `transfer` is zero in place of an unparsable one.
    pub has_unparsable_amount: bool,
    /// The last of several different amounts. It counts only in sums, so that the other rows stay valid.
    pub(crate) ambiguous_amount: Option<Decimal>,
    /// The row may be paid only if there are none.
    pub refusals: Vec<Refusal>,
}

/// What a row asks for. It is not yet checked against the ledger's accounts.
#[derive(Debug)]
pub struct Transfer {
    /// In a row without refusals, `None` stands for the debtor agent's own account.
    pub payer: Option<AccountId>,
    /// In a row without refusals, `None` stands for the creditor agent's own account.
    pub payee: Option<AccountId>,
    pub amount: Decimal,
    pub currency: Option<CurrencyCode>,
    pub remittance: Box<str>,
    pub sequence: Option<u64>,
    /// The ids, the names and the attributes. The member and the agents depend on the ledger.
    pub details: Option<Box<PaymentDetails>>,
    pub agents: Option<Box<Agents>>,
    /// Present if the creditor's bank must accept the payment.
    pub instant: Option<InstantTerms>,
    /// For settlement between agents, the [message](crate::Document) that the creditor's bank gets.
    pub document: Box<str>,
}

#[derive(Debug, Clone, Copy)]
pub struct InstantTerms {
    /// The Unix time of `AccptncDtTm`.
    pub accepted_at_ms: Option<u64>,
}

impl Row {
    /// Returns the amount that counts in sums, or `None` if the row has no parsable one.
    pub(crate) fn get_amount(&self) -> Option<Decimal> {
        let amount = self.transfer.as_ref()?.amount;
        (self.ambiguous_amount).or((!self.has_unparsable_amount).then_some(amount))
    }

    fn estimate_memory_bytes(&self) -> usize {
        let measure_text = |text: &str| STRING_OVERHEAD_BYTES + text.len();
        let refusals = self.refusals.iter();
        let mut size_bytes = size_of::<Self>();
        size_bytes += refusals.fold(0, |sum, refusal| sum + measure_text(&refusal.message));
        let Some(transfer) = &self.transfer else {
            return size_bytes;
        };
        size_bytes += transfer.remittance.len() + transfer.document.len();
        if let Some(details) = &transfer.details {
            size_bytes += size_of::<PaymentDetails>() + vatrena_types::encode(details).len();
            size_bytes += 2 * details.attributes.len() * STRING_OVERHEAD_BYTES;
        }
        size_bytes
            + transfer
                .agents
                .as_ref()
                .map_or(0, |_| 2 * size_of::<Agents>())
    }
}

/// The rows of a file, bounded in count and in memory.
#[derive(Default)]
pub(crate) struct RowList {
    pub rows: Vec<Row>,
    memory_bytes: usize,
}

impl RowList {
    pub fn push_row(&mut self, mut row: Row) -> Result<()> {
        row.refusals.shrink_to_fit();
        ensure!(
            self.rows.len() < MAX_ROW_COUNT,
            "the file has more than {MAX_ROW_COUNT} rows"
        );
        self.add_memory(row.estimate_memory_bytes())
            .map_err(|error| anyhow!("the rows up to line {} {error}", row.line))?;
        self.rows.push(row);
        Ok(())
    }

    pub fn add_memory(&mut self, size_bytes: usize) -> Result<()> {
        self.memory_bytes += size_bytes;
        ensure!(
            self.memory_bytes <= MAX_ROW_MEMORY_BYTES,
            "need more than {MAX_ROW_MEMORY_BYTES} bytes of memory"
        );
        Ok(())
    }
}

/// Returns the sum of the amounts in units of 10^-18, or `None` if one is invalid.
pub(crate) fn sum_amounts(mut amounts: impl Iterator<Item = Option<Decimal>>) -> Option<u128> {
    amounts.try_fold(0u128, |sum, amount| {
        sum.checked_add(amount?.to_control_units()?)
    })
}

pub(crate) fn parse_account(name: &str, text: &str) -> Result<AccountId, String> {
    AccountId::parse_input(text).map_err(|error| match error {
        _ if text.is_empty() => format!("{name} is empty"),
        NameError::Spelling { expected, .. } => {
            format!(
                "{name} {} is the IBAN {expected} with punctuation; write it without",
                quote_cell(text)
            )
        }
        NameError::Iban(_) => describe_invalid_iban(name, text),
        _ => format!(
            "{name} {} is neither an account name nor an IBAN",
            quote_cell(text)
        ),
    })
}

pub(crate) fn describe_invalid_iban(name: &str, text: &str) -> String {
    let text = quote_cell(text);
    format!("{name} {text} is not an IBAN with the format of its country and valid check digits")
}

pub(crate) fn parse_currency(text: &str) -> Result<CurrencyCode, String> {
    (text.to_ascii_uppercase().parse())
        .map_err(|_| format!("currency {} is not an ISO 4217 code", quote_cell(text)))
}

pub(crate) fn parse_uetr(text: &str) -> Result<Uetr, String> {
    Uetr::parse_input(text)
        .map_err(|_| format!("UETR {} is not a UUID of version 4", quote_cell(text)))
}

pub(crate) fn parse_reference(name: &str, text: &str) -> Result<Reference, String> {
    Reference::parse_input(text).map_err(|_| {
        let (text, max_bytes) = (quote_cell(text), Reference::MAX_BYTES);
        format!(
            "{name} {text} is not 1 to {max_bytes} bytes without control or invisible characters"
        )
    })
}

impl Refusals {
    /// Records the error of an invalid UETR. Returns it if version 0.2.0 accepted it, for the lookup of an outcome.
    pub fn check_uetr(&mut self, text: &str) -> Option<Uetr> {
        (self.check_result(ReasonCode::InvalidFormat, parse_uetr(text)))
            .or_else(|| text.parse().ok())
    }

    /// Like [`Self::check_uetr`], for the reference in the field `name`.
    pub fn check_reference(&mut self, name: &str, text: &str) -> Option<Reference> {
        (self.check_result(ReasonCode::InvalidFormat, parse_reference(name, text)))
            .or_else(|| normalize_text(text).parse().ok())
    }
}

/// Applies NFC, so that a file re-saved on another platform describes the same payments.
pub(crate) fn normalize_text(text: &str) -> String {
    if text.is_ascii() {
        text.to_owned()
    } else {
        text.nfc().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_FILE_BYTES, PaymentFile, ReadOptions};

    #[test]
    fn memory_limit_admits_a_csv_file_of_the_largest_size_and_row_count() {
        let row_bytes = MAX_FILE_BYTES as usize / MAX_ROW_COUNT;
        let line = format!("{:x<row_bytes$}", "alice,bob,0.01,INV-0000001,");
        let text = format!("payer,payee,amount,payment_id,remittance\n{line}");
        let file = PaymentFile::parse(text.into_bytes(), &ReadOptions::default()).unwrap();
        let mut rows = RowList::default();
        rows.add_memory(MAX_ROW_COUNT * file.rows[0].estimate_memory_bytes())
            .unwrap();
        rows.add_memory(MAX_ROW_MEMORY_BYTES).unwrap_err();
    }

    #[test]
    #[should_panic(expected = "bytes of memory")]
    fn memory_limit_admits_the_largest_row_count_with_forwarded_columns() {
        let text = "payer,payee,amount,payment_id,description,purpose,invoice\n\
                    alice,bob,0.01,INV-0000001,rent,SALA,I-1";
        let file = PaymentFile::parse(text.into(), &ReadOptions::default()).unwrap();
        RowList::default()
            .add_memory(MAX_ROW_COUNT * file.rows[0].estimate_memory_bytes())
            .unwrap();
    }
}
