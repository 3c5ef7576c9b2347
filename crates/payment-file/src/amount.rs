//! Amounts as people and spreadsheets write them.
//!
//! An amount is accepted only if it has exactly one reading. `1,234.50`, `1.234,50` and
//! `1 234,5` each have one; `1,234` has two, and is refused unless the user states the decimal
//! separator.

use vatrena_types::{CurrencyCode, format_amount};

/// The character between the integer and the fractional digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    /// 1,234.50
    Point,
    /// 1.234,50
    Comma,
}

/// Separators that group thousands under either decimal separator.
const NEUTRAL_GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’'];

const NEGATIVE_SIGNS: [char; 5] = ['-', '−', '–', '(', ')'];

pub(crate) const CURRENCY_SYMBOLS: [(char, &str); 3] = [('€', "EUR"), ('£', "GBP"), ('$', "USD")];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("is empty")]
    Empty,
    #[error("is not a decimal number such as 1234.50")]
    Malformed,
    #[error("is not a decimal number under the stated decimal separator")]
    SeparatorMismatch,
    #[error("must be greater than zero")]
    NotPositive,
    #[error(
        "is ambiguous: its separator may mark decimals or thousands; \
         pass --decimal-separator point or --decimal-separator comma"
    )]
    Ambiguous,
    #[error("has more than the {0} decimals of the currency")]
    TooManyDecimals(u8),
    #[error("is in exponent notation, which may have dropped digits; write every digit")]
    RoundedExponent,
    #[error("is too large")]
    TooLarge,
}

/// An exact non-negative decimal number, `digits * 10^-scale`, in a currency that is not yet known.
#[derive(Clone, Copy, Debug)]
pub struct Decimal {
    digits: u128,
    scale: i16,
    has_exponent: bool,
}

impl Decimal {
    /// Parses `text` under `separator`, or under both separators if none is stated.
    pub fn parse(text: &str, separator: Option<DecimalSeparator>) -> Result<Self, AmountError> {
        if text.is_empty() {
            return Err(AmountError::Empty);
        }
        if text.starts_with(NEGATIVE_SIGNS) || text.ends_with(NEGATIVE_SIGNS) {
            return Err(AmountError::NotPositive);
        }
        let text = text.strip_prefix('+').unwrap_or(text);
        let (mantissa, exponent) = match text.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => {
                let exponent: i8 = exponent.parse().map_err(|_| AmountError::Malformed)?;
                (mantissa, Some(exponent))
            }
            None => (text, None),
        };
        let point_reading = parse_mantissa(mantissa, '.', ',');
        let comma_reading = parse_mantissa(mantissa, ',', '.');
        let (digits, scale) = match (separator, point_reading, comma_reading) {
            (_, None, None) => return Err(AmountError::Malformed),
            (Some(DecimalSeparator::Point), reading, _)
            | (Some(DecimalSeparator::Comma), _, reading) => {
                reading.ok_or(AmountError::SeparatorMismatch)?
            }
            (None, Some(point), Some(comma)) if point != comma => {
                // A mantissa has no thousands, so its only separator marks decimals.
                exponent.ok_or(AmountError::Ambiguous)?;
                point.max(comma)
            }
            (None, Some(reading), _) | (None, None, Some(reading)) => reading,
        };
        if digits == 0 {
            return Err(AmountError::NotPositive);
        }
        Ok(Self {
            digits,
            scale: scale - i16::from(exponent.unwrap_or(0)),
            has_exponent: exponent.is_some(),
        })
    }

    /// Converts to minor units of a currency with `decimals` decimals, without rounding.
    pub fn to_minor_units(self, decimals: u8) -> Result<u64, AmountError> {
        let shift = i16::from(decimals) - self.scale;
        // A spreadsheet saves 1234.56 in scientific format as 1.23E+03.
        if self.has_exponent && shift > 0 {
            return Err(AmountError::RoundedExponent);
        }
        let factor = 10u128.checked_pow(shift.unsigned_abs().into());
        let minor_units = if shift >= 0 {
            factor.and_then(|factor| self.digits.checked_mul(factor))
        } else {
            let divisor = factor.filter(|&divisor| self.digits.is_multiple_of(divisor));
            Some(self.digits / divisor.ok_or(AmountError::TooManyDecimals(decimals))?)
        };
        minor_units
            .and_then(|minor_units| i64::try_from(minor_units).ok())
            .map(i64::unsigned_abs)
            .ok_or(AmountError::TooLarge)
    }

    /// Returns the value in units of 10^-18, for control sums over several currencies.
    pub(crate) fn to_control_units(self) -> Option<u128> {
        let shift = u32::try_from(18 - self.scale).ok()?;
        self.digits.checked_mul(10u128.checked_pow(shift)?)
    }

    pub(crate) fn from_control_units(mut digits: u128) -> Self {
        let mut scale = 18;
        while scale > 2 && digits.is_multiple_of(10) {
            (digits, scale) = (digits / 10, scale - 1);
        }
        Self {
            digits,
            scale,
            has_exponent: false,
        }
    }
}

impl std::fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (u8::try_from(self.scale), i128::try_from(self.digits)) {
            (Ok(scale), Ok(digits)) => formatter.write_str(&format_amount(digits, scale)),
            _ => {
                // Like a spreadsheet, it writes one digit before the point.
                let digits = self.digits.to_string();
                let (first, others) = digits.split_at(1);
                let point = if others.is_empty() { "" } else { "." };
                let exponent = others.len() as i16 - self.scale;
                write!(formatter, "{first}{point}{others}E{exponent:+03}")
            }
        }
    }
}

/// The text of an amount: a number, and before and after it any signs and currency.
#[derive(Clone, Copy)]
pub(crate) struct AmountText<'a> {
    number: &'a str,
    affixes: [&'a str; 2],
}

impl<'a> AmountText<'a> {
    pub fn split_text(text: &'a str) -> Self {
        let is_affix = |character: char| !character.is_ascii_digit();
        let prefix = &text[..text.len() - text.trim_start_matches(is_affix).len()];
        // The point of `.5` belongs to the number.
        let prefix = prefix.strip_suffix(['.', ',']).unwrap_or(prefix);
        let rest = &text[prefix.len()..];
        let (number, suffix) = rest.split_at(rest.trim_end_matches(is_affix).len());
        Self {
            number,
            affixes: [prefix, suffix],
        }
    }

    pub fn get_number(self) -> &'a str {
        self.number
    }

    fn is_negative(self) -> bool {
        self.affixes
            .iter()
            .any(|affix| affix.contains(NEGATIVE_SIGNS))
    }

    pub fn has_sign(self) -> bool {
        self.is_negative() || self.affixes[0].contains('+')
    }

    /// Iterates over the texts in the positions of a currency.
    pub fn iter_units(self) -> impl Iterator<Item = &'a str> {
        let is_padding =
            |character: char| character.is_whitespace() || NEGATIVE_SIGNS.contains(&character);
        let [prefix, suffix] = self.affixes;
        let units = [
            prefix.trim_matches(|character| is_padding(character) || character == '+'),
            suffix.trim_matches(is_padding),
        ];
        units.into_iter().filter(|unit| !unit.is_empty())
    }

    /// Returns the currency, if the text states one.
    pub fn parse_currency(self) -> Result<Option<CurrencyCode>, AmountError> {
        let mut units = self.iter_units();
        let unit = match (units.next(), units.next()) {
            (None, _) => return Ok(None),
            (Some("US$"), None) => "USD",
            (Some(unit), None) => unit,
            (Some(_), Some(_)) => return Err(AmountError::Malformed),
        };
        let mut symbols = CURRENCY_SYMBOLS.iter();
        let symbol = symbols.find(|(symbol, _)| unit.chars().eq([*symbol]));
        let code = symbol.map_or(unit, |(_, code)| code).to_ascii_uppercase();
        code.parse().map(Some).map_err(|_| AmountError::Malformed)
    }

    pub fn parse_amount(
        self,
        separator: Option<DecimalSeparator>,
    ) -> Result<(Decimal, Option<CurrencyCode>), AmountError> {
        if self.number.is_empty() && self.affixes != ["", ""] {
            return Err(AmountError::Malformed);
        }
        if self.is_negative() {
            return Err(AmountError::NotPositive);
        }
        let currency = self.parse_currency()?;
        Ok((Decimal::parse(self.number, separator)?, currency))
    }

    /// Returns whether some reading of the number has at most the three decimals that currencies have.
    pub fn has_plausible_number(self, separator: Option<DecimalSeparator>) -> bool {
        let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
        separators.into_iter().any(|candidate| {
            let result = Decimal::parse(self.number, Some(separator.unwrap_or(candidate)));
            result.is_ok_and(|amount| {
                matches!(
                    amount.to_minor_units(3),
                    Ok(_) | Err(AmountError::RoundedExponent)
                )
            })
        })
    }
}

/// Returns the digits and the scale of `text`, if it is well formed under these separators.
fn parse_mantissa(text: &str, decimal: char, group: char) -> Option<(u128, i16)> {
    let (integer, fraction) = match text.split_once(decimal) {
        Some((_, "")) => return None,
        Some(parts) => parts,
        None if text.is_empty() => return None,
        None => (text, ""),
    };
    let group_separator = integer.chars().find(|c| !c.is_ascii_digit());
    if let Some(separator) = group_separator {
        let is_known = separator == group || NEUTRAL_GROUP_SEPARATORS.contains(&separator);
        let mut groups = integer.split(separator);
        let first_group = groups.next()?;
        let is_grouped = (1..=3).contains(&first_group.len())
            && !first_group.starts_with('0')
            && groups.all(|group| group.len() == 3);
        if !is_known || !is_grouped {
            return None;
        }
    }
    let integer_digits = integer.chars().filter(|&c| Some(c) != group_separator);
    let mut digits = 0u128;
    for digit in integer_digits.chain(fraction.chars()) {
        digits = digits
            .checked_mul(10)?
            .checked_add(digit.to_digit(10)?.into())?;
    }
    Some((digits, i8::try_from(fraction.len()).ok()?.into()))
}

/// Returns the number of decimals that ISO 4217 gives to the currency `code`.
pub fn find_minor_unit(code: CurrencyCode) -> Option<u8> {
    let exponent = iso_currency::Currency::from_code(code.as_str())?.exponent()?;
    exponent.try_into().ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn parse_cents(text: &str) -> Result<u64, AmountError> {
        Decimal::parse(text, None)?.to_minor_units(2)
    }

    #[test]
    fn accepts_every_spelling_with_one_reading() {
        for text in [
            "1234.5",
            "1234,50",
            "+1234.500",
            "1,234.50",
            "1.234,5",
            "1 234,50",
            "1\u{a0}234,5",
            "1'234.50",
            "1.23450E+03",
        ] {
            assert_eq!(parse_cents(text), Ok(123_450), "{text}");
        }
        assert_eq!(parse_cents("1,234,567"), Ok(123_456_700));
        assert_eq!(parse_cents("0,500"), Ok(50));
        assert_eq!(parse_cents("1.250e1"), Ok(1250));
    }

    #[test]
    fn refuses_two_readings_unless_the_separator_is_stated() {
        for text in ["1,200", "1.200", "999,000"] {
            assert_eq!(parse_cents(text), Err(AmountError::Ambiguous), "{text}");
        }
        let parse = |text, separator| Decimal::parse(text, Some(separator))?.to_minor_units(2);
        assert_eq!(parse("1,200", DecimalSeparator::Point), Ok(120_000));
        assert_eq!(parse("1,200", DecimalSeparator::Comma), Ok(120));
        assert_eq!(
            parse("12,50", DecimalSeparator::Point),
            Err(AmountError::SeparatorMismatch)
        );
    }

    #[test]
    fn names_the_cause_of_each_refusal() {
        for (text, expected) in [
            ("", AmountError::Empty),
            ("NaN", AmountError::Malformed),
            ("#VALUE!", AmountError::Malformed),
            ("1,23,4.5", AmountError::Malformed),
            ("12 50", AmountError::Malformed),
            ("12.", AmountError::Malformed),
            ("-5", AmountError::NotPositive),
            ("(5.00)", AmountError::NotPositive),
            ("0.00", AmountError::NotPositive),
            ("1234.567", AmountError::TooManyDecimals(2)),
            ("1.23E+03", AmountError::RoundedExponent),
            ("92233720368547758.08", AmountError::TooLarge),
        ] {
            assert_eq!(parse_cents(text), Err(expected), "{text}");
        }
    }

    #[test]
    fn prints_an_exponent_as_a_spreadsheet_does() {
        for text in ["1.23E+03", "5E+12"] {
            assert_eq!(Decimal::parse(text, None).unwrap().to_string(), text);
        }
    }

    #[test]
    fn splits_currency_codes_and_symbols() {
        for (text, number, currency) in [
            ("12,50 €", "12,50", Some("EUR")),
            ("chf 1'000", "1'000", Some("CHF")),
            ("7USD", "7", Some("USD")),
            ("1.5E3", "1.5E3", None),
        ] {
            let amount = AmountText::split_text(text);
            let currency = currency.map(|code| code.parse().unwrap());
            assert_eq!(
                (amount.number, amount.parse_currency()),
                (number, Ok(currency))
            );
        }
    }

    proptest! {
        #[test]
        fn round_trips_two_decimals(cents in 1..=u64::MAX / 2, separator in "[.,]") {
            let text = format!("{}{separator}{:02}", cents / 100, cents % 100);
            prop_assert_eq!(parse_cents(&text), Ok(cents));
        }

        #[test]
        fn never_panics(text in "[-+0-9.,eE '€A-Z]{0,50}", decimals in 0u8..=18) {
            if let Ok((decimal, _)) = AmountText::split_text(&text).parse_amount(None) {
                let _ = (decimal.to_minor_units(decimals), decimal.to_control_units());
            }
        }
    }
}
