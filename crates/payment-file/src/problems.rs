//! Why rows are not paid.

use std::fmt::{self, Display};

/// The longest prefix of a cell that an error message quotes, in characters.
const MAX_QUOTED_CHARS: usize = 60;
/// The most errors of a file that its refusal lists.
const MAX_LISTED_PROBLEMS: usize = 10_000;

/// A code of the ISO 20022 external code set `ExternalStatusReason1Code`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReasonCode {
    InvalidDebtorAccount,
    InvalidCreditorAccount,
    BlockedAccount,
    TransactionForbidden,
    NotAllowedCurrency,
    InsufficientFunds,
    Duplication,
    InvalidControlSum,
    InvalidAmount,
    InvalidTransactionCount,
    CreditorBankNotRegistered,
    DebtorBankNotRegistered,
    InvalidDate,
    InvalidFormat,
    /// An id has an invisible character, with which an earlier release may have paid it.
    IllegibleId,
    IncorrectBankIdentifier,
    Narrative,
    CreditorTimeout,
    NotAllowedAmount,
    WrongAmount,
    AlreadyReturned,
    NoOriginal,
    InvalidCutOffTime,
    FutureDate,
    TransactionNotSupported,
    /// Any other code, which a bank has stated.
    Other(vatrena_types::ReasonCode),
}

impl From<vatrena_types::ReasonCode> for ReasonCode {
    fn from(code: vatrena_types::ReasonCode) -> Self {
        Self::from_code(code.as_str()).unwrap_or(Self::Other(code))
    }
}

impl ReasonCode {
    const CODES: [(Self, &str); 25] = [
        (Self::InvalidDebtorAccount, "AC02"),
        (Self::InvalidCreditorAccount, "AC03"),
        (Self::BlockedAccount, "AC06"),
        (Self::TransactionForbidden, "AG01"),
        (Self::NotAllowedCurrency, "AM03"),
        (Self::InsufficientFunds, "AM04"),
        (Self::Duplication, "AM05"),
        (Self::InvalidControlSum, "AM10"),
        (Self::InvalidAmount, "AM12"),
        (Self::InvalidTransactionCount, "AM18"),
        (Self::CreditorBankNotRegistered, "CNOR"),
        (Self::DebtorBankNotRegistered, "DNOR"),
        (Self::InvalidDate, "DT01"),
        (Self::InvalidFormat, "FF01"),
        (Self::IllegibleId, "FF01"),
        (Self::IncorrectBankIdentifier, "RC01"),
        (Self::Narrative, "NARR"),
        (Self::CreditorTimeout, "AB05"),
        (Self::NotAllowedAmount, "AM02"),
        (Self::WrongAmount, "AM09"),
        (Self::AlreadyReturned, "ARDT"),
        (Self::NoOriginal, "NOOR"),
        (Self::InvalidCutOffTime, "TM01"),
        (Self::FutureDate, "DT04"),
        (Self::TransactionNotSupported, "AG03"),
    ];

    pub fn as_str(&self) -> &str {
        if let Self::Other(code) = self {
            return code.as_str();
        }
        let entry = Self::CODES.iter().find(|(reason, _)| reason == self);
        entry.expect("every reason has a code").1
    }

    pub fn from_code(code: &str) -> Option<Self> {
        Some(Self::CODES.iter().find(|(_, other)| *other == code)?.0)
    }

    pub fn with_message(self, message: impl Display) -> Refusal {
        Refusal {
            code: self,
            message: message.to_string().into(),
        }
    }
}

/// Why a row is not paid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    pub code: ReasonCode,
    pub message: Box<str>,
}

impl Refusal {
    /// Returns whether the unchanged row is valid on a later day, with other options or in an earlier release.
    /// Such a row must keep its ids, and another run may have paid it.
    pub fn is_deferral(&self) -> bool {
        matches!(
            self.code,
            ReasonCode::FutureDate | ReasonCode::TransactionNotSupported | ReasonCode::IllegibleId
        )
    }
}

/// The refusals of one row.
#[derive(Default)]
pub(crate) struct Refusals(pub Vec<Refusal>);

impl Refusals {
    /// Returns the value of `result`, or records its error under `code`.
    pub fn check_result<T>(
        &mut self,
        code: ReasonCode,
        result: Result<T, impl Display>,
    ) -> Option<T> {
        result.map_err(|error| self.add_refusal(code, error)).ok()
    }

    pub fn add_refusal(&mut self, code: ReasonCode, message: impl Display) {
        self.0.push(code.with_message(message));
    }
}

/// The errors that stop a whole file, each with its 1-based line number.
#[derive(Debug, Default)]
pub struct Problems {
    listed: Vec<(u64, String)>,
    count: usize,
}

impl Problems {
    pub fn add_problem(&mut self, line: u64, message: impl Display) {
        self.count += 1;
        if self.listed.len() < MAX_LISTED_PROBLEMS {
            self.listed.push((line, message.to_string()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Fails with the recorded errors, in line order, if there is one.
    pub fn into_result(mut self) -> Result<(), Self> {
        self.listed.sort_by_key(|(line, _)| *line);
        if self.count == 0 { Ok(()) } else { Err(self) }
    }
}

impl Display for Problems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let plural = if self.count == 1 { "" } else { "s" };
        write!(formatter, "{} error{plural}; nothing was sent", self.count)?;
        for (line, message) in &self.listed {
            write!(formatter, "\n  line {line}: {message}")?;
        }
        match self.count - self.listed.len() {
            0 => Ok(()),
            omitted_count => write!(formatter, "\n  and {omitted_count} more"),
        }
    }
}

impl std::error::Error for Problems {}

/// Quotes a cell for an error message: bounded in length, with control characters escaped.
pub fn quote_cell(cell: &str) -> String {
    match cell.char_indices().nth(MAX_QUOTED_CHARS) {
        Some((offset, _)) => format!("{:?}...", &cell[..offset]),
        None => format!("{cell:?}"),
    }
}

/// Maps non-decreasing byte offsets of a text to line numbers, in one pass over the text.
pub(crate) struct LineCounter<'a> {
    text: &'a [u8],
    offset: usize,
    line: u64,
}

impl<'a> LineCounter<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            text: text.as_bytes(),
            offset: 0,
            line: 1,
        }
    }

    pub fn get_line(&mut self, offset: usize) -> u64 {
        let offset = offset.clamp(self.offset, self.text.len());
        let skipped = &self.text[self.offset..offset];
        self.line += skipped.iter().filter(|&&byte| byte == b'\n').count() as u64;
        self.offset = offset;
        self.line
    }
}
