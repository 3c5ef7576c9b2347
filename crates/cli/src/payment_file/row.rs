//! One payment instruction, independent of the file format.

use unicode_normalization::UnicodeNormalization;
use vatrena_types::AccountId;

use super::amount::{self, Decimal, DecimalSeparator};
use super::problems::{Problems, quote_cell};

/// The text of a row's fields, trimmed. An absent field is empty.
#[derive(Default)]
pub struct Cells<'a> {
    pub payer: &'a str,
    pub payee: &'a str,
    pub amount: &'a str,
    pub currency: &'a str,
    pub remittance: &'a str,
    /// `None` if the file has no sequence column.
    pub sequence: Option<&'a str>,
}

/// A row that is well formed, but not yet checked against the ledger's accounts.
#[derive(Debug)]
pub struct Row {
    pub line: u64,
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: Decimal,
    /// The currency that the row states, if any, in upper case.
    pub currency: Option<Box<str>>,
    pub remittance: Box<str>,
    pub sequence: Option<u64>,
}

impl Row {
    /// Parses `cells`, or records an error for each invalid one.
    pub fn parse(
        line: u64,
        cells: &Cells,
        separator: Option<DecimalSeparator>,
        problems: &mut Problems,
    ) -> Option<Self> {
        let (number, amount_currency) = amount::split_currency(cells.amount);
        let amount = Decimal::parse(number, separator)
            .map_err(|error| format!("amount {} {error}", quote_cell(cells.amount)));
        let payer = problems.check_result(line, parse_account("payer", cells.payer));
        let payee = problems.check_result(line, parse_account("payee", cells.payee));
        let amount = problems.check_result(line, amount);
        let currency =
            problems.check_result(line, merge_currencies(cells.currency, amount_currency));
        let sequence = problems.check_result(line, cells.sequence.map(parse_sequence).transpose());
        Some(Self {
            line,
            payer: payer?,
            payee: payee?,
            amount: amount?,
            currency: currency?,
            remittance: normalize_remittance(cells.remittance),
            sequence: sequence?,
        })
    }
}

fn parse_account(column: &str, cell: &str) -> Result<AccountId, String> {
    if cell.is_empty() {
        return Err(format!("{column} is empty"));
    }
    cell.parse()
        .map_err(|_| format!("{column} {} is not a valid account name", quote_cell(cell)))
}

fn parse_sequence(cell: &str) -> Result<u64, String> {
    // A numeric cell format saves 12 as 12.0 or 12,00. Three zeros could be a thousands group.
    let integer = match cell.split_once(['.', ',']) {
        Some((integer, "0" | "00")) => integer,
        _ => cell,
    };
    integer.parse().map_err(|_| {
        let cell = quote_cell(cell);
        format!("sequence {cell} is not an integer from 0 to {}", u64::MAX)
    })
}

fn merge_currencies(cell: &str, in_amount: Option<&str>) -> Result<Option<Box<str>>, String> {
    match in_amount {
        _ if cell.is_empty() => Ok(in_amount.map(Into::into)),
        Some(code) if !code.eq_ignore_ascii_case(cell) => Err(format!(
            "the amount is in {code}, but the currency is {}",
            quote_cell(cell)
        )),
        _ => Ok(Some(cell.to_ascii_uppercase().into())),
    }
}

/// Applies NFC, so that a file re-saved on another platform describes the same payments.
fn normalize_remittance(cell: &str) -> Box<str> {
    if cell.is_ascii() {
        cell.into()
    } else {
        cell.nfc().collect()
    }
}
