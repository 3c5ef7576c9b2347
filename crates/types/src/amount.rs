//! Exact conversion between decimal text and integer minor units.

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("invalid amount {0:?}: expected digits with an optional decimal point, such as 12.50")]
    Syntax(String),
    #[error("amount {text:?} has too many decimals: the currency has {decimals}")]
    TooManyDecimals { text: String, decimals: u8 },
    #[error("amount {0:?} exceeds the maximum of 2^63 - 1 minor units")]
    Overflow(String),
}

/// Parses a non-negative amount of a currency with `decimals` decimal digits. Never rounds.
pub fn parse_amount(text: &str, decimals: u8) -> Result<u64, AmountError> {
    let is_number =
        |digits: &str| !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    let (whole, fraction) = match text.split_once('.') {
        None if is_number(text) => (text, ""),
        Some((whole, fraction)) if is_number(whole) && is_number(fraction) => (whole, fraction),
        _ => return Err(AmountError::Syntax(text.to_owned())),
    };
    let width = usize::from(decimals);
    if fraction.len() > width {
        return Err(AmountError::TooManyDecimals {
            text: text.to_owned(),
            decimals,
        });
    }
    format!("{whole}{fraction:0<width$}")
        .parse()
        .map(i64::unsigned_abs)
        .map_err(|_| AmountError::Overflow(text.to_owned()))
}

/// Formats minor units with exactly `decimals` decimal digits.
pub fn format_amount(minor_units: impl Into<i128>, decimals: u8) -> String {
    let (minor_units, decimals) = (minor_units.into(), usize::from(decimals));
    let sign = if minor_units < 0 { "-" } else { "" };
    let digits = format!(
        "{:0>width$}",
        minor_units.unsigned_abs(),
        width = decimals + 1
    );
    match digits.split_at(digits.len() - decimals) {
        (whole, "") => format!("{sign}{whole}"),
        (whole, fraction) => format!("{sign}{whole}.{fraction}"),
    }
}
