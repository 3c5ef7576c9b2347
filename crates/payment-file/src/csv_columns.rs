//! What each CSV column means.

use vatrena_types::CurrencyCode;

use crate::amount::CURRENCY_SYMBOLS;
use crate::csv_words::{is_currency_code, is_listed};

/// Words of column names that state no unit, currency, date or period.
const COLUMN_NAME_WORDS: &str = "unused unnamed reserved optional spare custom extra other column field \
    payer payee debtor creditor beneficiary recipient customer employee first last name address street city \
    state country postal postcode zip phone fax contact bank account iban swift routing sort code number id \
    ref reference text message info status type category project tag vendor supplier company payment transaction \
    invoice invoicedate order po vat tax fee fees charge charges discount cost center centre method priority line \
    mobile email bic branch details narrative description remittance information verwendungszweck";
/// The normalized common column names that consist of several [`COLUMN_NAME_WORDS`].
const COMPOUND_COLUMN_NAMES: &str = "firstname lastname addressline streetaddress emailaddress postalcode zipcode \
    countrycode phonenumber contactname companyname customfield bankname bankcode bankaccount accountname \
    accountnumber accounttype routingnumber sortcode swiftcode payeraddress payeraccount payeriban payeeaddress \
    payeeaccount payeeiban debtoriban creditoriban beneficiaryname beneficiaryaddress beneficiaryaccount \
    beneficiarybank beneficiaryiban beneficiarybic recipientname customerid customername customernumber \
    employeename employeenumber vendorid vendorname vendornumber supplierid suppliername suppliernumber \
    paymenttype paymentmethod paymentreference paymentstatus paymentdetails transactiontype referencenumber \
    ordernumber orderid ponumber projectcode projectid costcentre vatnumber vatid taxid taxcode \
    remittanceinformation";
/// The normalized names after which a number is the index of a column. After any other, it may be the number of the file.
const INDEXED_WORDS: &str = "unused unnamed reserved optional spare custom extra other column field name address \
    street addressline customfield phone mobile fax email contact text info tag";
/// The normalized headings of optional columns whose values are usually integers.
const INTEGER_HEADINGS: &str =
    "id no nr # line row department costcenter employeeid invoice invoicenumber";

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
    /// A column without a name, or with an unknown one, must be empty. Its heading [may be a note](may_be_note).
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

    /// Returns whether a row is refused if its cell in this column is empty.
    pub fn requires_value(self) -> bool {
        matches!(
            self,
            Self::Payer | Self::Payee | Self::Amount | Self::Sequence | Self::PaymentId
        )
    }

    pub fn is_repeatable(self) -> bool {
        matches!(
            self,
            Self::Date | Self::Attribute(_) | Self::Ignored | Self::Unknown
        )
    }
}

/// Returns whether `heading`, above an empty column, is not known to be the mere name of that column.
pub fn may_be_note(heading: &str) -> bool {
    match Column::parse(heading, &[]) {
        // `amount_usd` is an identifier, and `Amount in USD` may be a statement.
        (Column::Amount, Some(_)) => heading.trim().contains(char::is_whitespace),
        (Column::Unknown, _) => {
            let heading = heading.trim().to_lowercase();
            let name = heading.replace(|character: char| !character.is_alphabetic(), "");
            let is_known_name = match heading.ends_with(|last: char| last.is_ascii_digit()) {
                true => is_listed(INDEXED_WORDS, &name),
                false => {
                    name.is_empty()
                        || is_listed(COLUMN_NAME_WORDS, &name)
                        || is_listed(COMPOUND_COLUMN_NAMES, &name)
                }
            };
            !(is_known_name && is_column_name(&heading))
        }
        _ => false,
    }
}

/// Returns whether `heading` consists of [`COLUMN_NAME_WORDS`], and up to two final digits.
pub fn is_column_name(heading: &str) -> bool {
    let heading = heading.trim().to_lowercase();
    let name = heading.trim_end_matches(|last: char| last.is_ascii_digit());
    let max_digit_count = if name.contains(char::is_alphabetic) {
        2
    } else {
        0
    };
    let mut words = name.split([' ', '_', '-', '.', ':']);
    heading.len() - name.len() <= max_digit_count
        && (words.all(|word| word.is_empty() || is_listed(COLUMN_NAME_WORDS, word))
            || is_listed(COLUMN_NAME_WORDS, &normalize_heading(&heading)))
}

/// Returns whether `heading` names a known optional column in which an integer is unusual.
pub fn is_optional_text_heading(heading: &str) -> bool {
    let (column, _) = Column::parse(heading, &[]);
    matches!(
        column,
        Column::Remittance
            | Column::PayerName
            | Column::PayeeName
            | Column::Attribute(_)
            | Column::Ignored
    ) && !is_listed(INTEGER_HEADINGS, &normalize_heading(heading))
}

/// Drops letter case, spaces and the punctuation between words.
pub fn normalize_heading(heading: &str) -> String {
    let is_separator = |character: char| character.is_whitespace() || "_-.([".contains(character);
    heading.replace(is_separator, "").to_lowercase()
}
