//! Finds an unquoted amount that the commas of a CSV row have split.
//!
//! A row with `1,234.50` or `12,50` has the header's field count if it omits an optional field. So the
//! amount's field is joined with its neighbors, and the row is refused if the result may be meant as an amount.
//! That includes a malformed one, which would be refused in quotes.

use anyhow::{Result, ensure};
use csv::StringRecord;

use crate::ReadOptions;
use crate::amount::AmountText;
use crate::csv_columns::{Column, is_optional_text_heading};
use crate::csv_words::{is_currency_code, is_currency_name};
use crate::problems::quote_cell;

/// The largest amount has seven groups of digits, and a decimal comma adds a field.
const MAX_AMOUNT_FIELDS: usize = 8;
/// No currency is abbreviated to a longer word.
const MAX_UNIT_LETTERS: usize = 3;

/// What the digits in a column ordinarily are.
#[derive(Clone, Copy, PartialEq)]
pub enum FieldKind {
    Amount,
    /// A value that no row omits.
    Required,
    /// An optional number or code, such as that of an invoice.
    Id,
    /// Optional text, which is seldom a number.
    Text,
}

impl FieldKind {
    pub fn new(column: Column, heading: &str) -> Self {
        match column {
            Column::Amount => Self::Amount,
            _ if column.requires_value() => Self::Required,
            _ if is_optional_text_heading(heading) => Self::Text,
            _ => Self::Id,
        }
    }
}

/// Fails if the amount of `record`, which was parsed from `source`, may extend into adjacent fields.
pub fn check_amount_is_whole(
    kinds: &[FieldKind],
    record: &StringRecord,
    source: &str,
    options: &ReadOptions,
) -> Result<()> {
    let amount_index = kinds.iter().position(|&kind| kind == FieldKind::Amount);
    let amount_index = amount_index.expect("a header has an amount column");
    let continues_number = |&index: &usize| {
        record[index]
            .trim_end()
            .ends_with(|last: char| last.is_ascii_digit())
            && record[index + 1]
                .trim_start()
                .starts_with(|first: char| first.is_ascii_digit())
    };
    let mut later_kinds = kinds[amount_index + 1..].iter();
    let has_tail =
        later_kinds.any(|&kind| kind != FieldKind::Required) && continues_number(&amount_index);
    let starts = (0..amount_index).rev().take(MAX_AMOUNT_FIELDS - 1);
    let heads = starts
        .take_while(continues_number)
        .map(|start| start..=amount_index);
    for indexes in heads.chain(has_tail.then_some(amount_index..=amount_index + 1)) {
        let text = Vec::from_iter(indexes.clone().map(|index| &record[index])).join(",");
        // A space beside the comma does not make two amounts of `12, 50`.
        let trimmed_text =
            Vec::from_iter(indexes.clone().map(|index| record[index].trim())).join(",");
        let advice = match *indexes.start() == amount_index {
            true => "quote the amount, write it with decimals",
            false => "quote the amount",
        };
        ensure!(
            !source.contains(&text)
                || ![&text, &trimmed_text].iter().any(|text| may_be_amount(
                    &kinds[indexes.clone()],
                    text,
                    options
                )),
            "{} may be one amount without quotes; {advice}, or pass --expected-total",
            quote_cell(&text)
        );
    }
    Ok(())
}

/// Returns whether `text`, which spans fields of `kinds`, may be meant as one amount.
fn may_be_amount(kinds: &[FieldKind], text: &str, options: &ReadOptions) -> bool {
    let amount = AmountText::split_text(text);
    let may_be_currency = |unit: &str| {
        let mut words = unit.split(|character: char| !character.is_alphabetic());
        words.all(|word| word.chars().count() <= MAX_UNIT_LETTERS || is_currency_name(word))
    };
    let is_currency = |unit: &str| {
        let code = unit.to_uppercase().parse();
        code.is_ok_and(|code| options.currencies.contains(&code))
            || is_currency_code(unit)
            || is_currency_name(unit)
            || unit.ends_with(|last| matches!(last, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}'))
    };
    let (head, tail) = amount
        .get_number()
        .split_once(',')
        .expect("a comma joins two digits");
    let is_number = amount.has_plausible_number(options.decimal_separator)
        || lacks_decimals(head.trim())
            && match (kinds, count_integer_digits(tail.trim())) {
                (_, None) => false,
                ([FieldKind::Amount, FieldKind::Text], _) => true,
                // Any other integer is what an id looks like.
                ([FieldKind::Amount, _], Some(count)) => count == 3 || tail.contains('.'),
                (_, Some(count)) => {
                    count == 3
                        && kinds.contains(&FieldKind::Text)
                        && amount.iter_units().all(is_currency)
                }
            };
    is_number
        && match kinds[0] {
            FieldKind::Amount => amount.iter_units().all(may_be_currency),
            _ if kinds.contains(&FieldKind::Text) => amount.iter_units().all(may_be_currency),
            FieldKind::Id => amount.iter_units().all(is_currency),
            _ => amount.has_sign() && amount.iter_units().all(is_currency),
        }
}

/// Returns whether `number` has only digits and spaces, so that more digits can follow it.
fn lacks_decimals(number: &str) -> bool {
    number
        .chars()
        .all(|character| character.is_ascii_digit() || character.is_whitespace())
}

/// Returns the count of the leading digits of `number`, if it has only digits, commas, spaces and at most one point.
fn count_integer_digits(number: &str) -> Option<usize> {
    let is_number = number
        .splitn(2, '.')
        .flat_map(|part| part.split(','))
        .all(lacks_decimals);
    is_number.then(|| number.bytes().take_while(u8::is_ascii_digit).count())
}
