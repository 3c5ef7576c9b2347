//! What each CSV column means.

use vatrena_types::CurrencyCode;

use crate::amount::split_currency;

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
        let (rest, currency) = split_currency(heading.trim().trim_end_matches([')', ']']));
        if normalize_heading(rest) == "amount" {
            return (Self::Amount, currency.and_then(|code| code.parse().ok()));
        }
        let is_ignored = (ignored_columns.iter()).any(|other| normalize_heading(other) == name);
        let column = match name.as_str() {
            _ if is_ignored && !heading.trim().is_empty() => Self::Ignored,
            "payer" | "from" | "debtor" => Self::Payer,
            "payee" | "to" | "creditor" => Self::Payee,
            "currency" | "ccy" | "cur" | "curr" | "currencycode" => Self::Currency,
            "remittance" | "reference" | "memo" => Self::Remittance,
            "sequence" => Self::Sequence,
            "paymentid" | "transactionid" | "txid" => Self::PaymentId,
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
            "id" | "no" | "nr" | "#" | "line" | "row" | "name" | "note" | "notes" | "comment"
            | "comments" | "department" | "costcenter" | "employeeid" | "email" => Self::Ignored,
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
fn normalize_heading(heading: &str) -> String {
    let is_separator = |character: char| character.is_whitespace() || "_-.([".contains(character);
    heading.replace(is_separator, "").to_lowercase()
}
