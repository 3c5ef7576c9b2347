//! What each CSV column means.

use vatrena_types::CurrencyCode;

use crate::amount::CURRENCY_SYMBOLS;
use crate::csv_words::is_currency_code;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Column {
    Payer,
    Payee,
    Amount,
    Currency,
    Remittance,
    Sequence,
    PaymentId,
    Uetr,
    EndToEndId,
    PayerName,
    PayeeName,
    PayerAgent,
    PayeeAgent,
    /// The payment must not be made before this date.
    Date,
    /// Text for the payee's bank, under this attribute name.
    Attribute(&'static str),
    Ignored,
    /// A column without a name, or with an unknown one, must be empty.
    Unknown,
}

impl Column {
    /// Returns the column that `heading` names. `Amount (EUR)` also names a currency.
    pub fn parse(heading: &str, ignored_columns: &[String]) -> (Self, Option<CurrencyCode>) {
        let name = normalize_heading(heading);
        let is_ignored = (ignored_columns.iter()).any(|other| normalize_heading(other) == name);
        if let Some(suffix) = name.strip_prefix("amount").filter(|_| !is_ignored) {
            let code = suffix.trim_end_matches([')', ']']).to_ascii_uppercase();
            let code = code
                .strip_prefix("IN")
                .filter(|rest| rest.len() == 3)
                .unwrap_or(&code);
            let symbol = CURRENCY_SYMBOLS
                .iter()
                .find(|(symbol, _)| code.chars().eq([*symbol]));
            let code = symbol.map_or(code, |(_, code)| code);
            // `Amount Due` names no currency.
            match code.parse() {
                _ if suffix.is_empty() => return (Self::Amount, None),
                Ok(currency) if heading.contains(code) || is_currency_code(code) => {
                    return (Self::Amount, Some(currency));
                }
                _ => {}
            }
        }
        let column = match name.as_str() {
            _ if is_ignored && !heading.trim().is_empty() => Self::Ignored,
            "payer" | "from" | "debtor" => Self::Payer,
            "payee" | "to" | "creditor" => Self::Payee,
            "currency" | "ccy" | "cur" | "curr" | "currencycode" => Self::Currency,
            "remittance" | "memo" => Self::Remittance,
            "sequence" => Self::Sequence,
            "paymentid" | "reference" | "transactionid" | "txid" => Self::PaymentId,
            "uetr" => Self::Uetr,
            "endtoendid" => Self::EndToEndId,
            "payername" | "debtorname" => Self::PayerName,
            "payeename" | "creditorname" => Self::PayeeName,
            "payerbic" | "debtorbic" | "debtoragent" => Self::PayerAgent,
            "payeebic" | "creditorbic" | "creditoragent" | "bic" => Self::PayeeAgent,
            "date" | "executiondate" | "paymentdate" | "settlementdate" | "valuedate"
            | "duedate" => Self::Date,
            "description" => Self::Attribute("description"),
            "purpose" => Self::Attribute("purpose"),
            "invoice" | "invoicenumber" => Self::Attribute("invoice"),
            "id" | "no" | "nr" | "#" | "line" | "row" | "name" | "note" | "notes" | "remark"
            | "remarks" | "comment" | "comments" | "department" | "costcenter" | "employeeid"
            | "email" => Self::Ignored,
            _ => Self::Unknown,
        };
        (column, None)
    }

    pub fn is_repeatable(self) -> bool {
        matches!(
            self,
            Self::Date | Self::Attribute(_) | Self::Ignored | Self::Unknown
        )
    }
}

/// Drops letter case, spaces and the punctuation between words.
pub fn normalize_heading(heading: &str) -> String {
    let is_separator = |character: char| character.is_whitespace() || "_-.([".contains(character);
    heading.replace(is_separator, "").to_lowercase()
}
