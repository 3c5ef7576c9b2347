//! The forms of a `payment_id` and of a `sequence` that survive a spreadsheet.
//!
//! A spreadsheet rewrites each cell that it can read as a number, an amount, a date, a time, a truth value or
//! a formula, and the saved file then names a new payment. So an id needs a reason to stay text.

use encoding_rs::WINDOWS_1252;
use vatrena_types::Uetr;

use crate::csv_words::{is_currency_code, is_listed, parse_month};
use crate::problems::quote_cell;

/// A spreadsheet saves a longer integer in exponent notation.
const MAX_INTEGER_DIGITS: usize = 11;
/// A spreadsheet rounds a longer integer in every number format.
const MAX_SEQUENCE_DIGITS: u32 = 15;
/// No month and no day has this many digits.
const MIN_GROUP_DIGITS: usize = 3;
const TRUTH_VALUES: &str =
    "true false wahr falsch vrai faux verdadero verdadeiro vero falso waar onwaar";
/// What a locale writes beside an amount, apart from the codes.
const CURRENCY_WORDS: &str = "kr fr sfr zł kč ft lei rs rp";
/// What may follow a digit in a number, a time or a date.
const NUMBER_WORDS: &str = "e t z am pm utc gmt de r";

/// Fails unless `text` is a short integer, two long groups of digits, a UUID, or has a word that no number,
/// amount or date has.
pub fn check_id_notation(text: &str) -> Result<(), String> {
    let cause = if is_misdecoded(text) {
        "has characters that result from saving a file in another encoding; restore the id"
    } else if is_stable_number(text) || has_label(text) {
        return Ok(());
    } else {
        "may be a number, a date or a formula that a spreadsheet changes when it saves the file; use up \
         to 11 digits without leading zeros, or a prefix such as ID-"
    };
    Err(format!(
        "payment id {} {cause}, unless `vatrena lookup --reference` finds it paid",
        quote_cell(text)
    ))
}

/// Fails if a spreadsheet can save `sequence` as another integer. Its exponent notation is no valid sequence.
pub fn check_sequence_digits(sequence: u64) -> Result<(), String> {
    if sequence < 10u64.pow(MAX_SEQUENCE_DIGITS) {
        return Ok(());
    }
    Err(format!(
        "sequence {sequence} has more than {MAX_SEQUENCE_DIGITS} digits, which a spreadsheet rounds when it \
         saves the file; do not change it, since an earlier attempt may have settled or may still settle; \
         `vatrena pay --sequence` with the original, unrounded sequence pays the row at most once"
    ))
}

/// Returns whether `text` has a replaced character, or is UTF-8 that was read as Windows-1252.
fn is_misdecoded(text: &str) -> bool {
    let is_double_encoded = || {
        let (bytes, _, has_unmappable) = WINDOWS_1252.encode(text);
        !has_unmappable && str::from_utf8(&bytes).is_ok()
    };
    text.contains(['?', char::REPLACEMENT_CHARACTER]) || !text.is_ascii() && is_double_encoded()
}

fn is_stable_number(text: &str) -> bool {
    let is_long_group = |group: &str| {
        group.len() >= MIN_GROUP_DIGITS && group.bytes().all(|byte| byte.is_ascii_digit())
    };
    text.len() <= MAX_INTEGER_DIGITS && text.parse().is_ok_and(|id: u64| id.to_string() == text)
        || (text.split_once('-'))
            .is_some_and(|(first, second)| is_long_group(first) && is_long_group(second))
        || text.contains('-') && text.parse::<Uetr>().is_ok()
}

fn has_label(text: &str) -> bool {
    if text.starts_with(['=', '+', '-', '@', '\'']) {
        return false;
    }
    let Some(digit_offset) = text.find(|character: char| character.is_ascii_digit()) else {
        return text.contains(char::is_alphabetic)
            && !is_listed(TRUTH_VALUES, &text.to_lowercase());
    };
    let starts_with_number = !text[..digit_offset].contains(char::is_alphabetic);
    // `1 p` and `1:30a` are times, and `1A` is text.
    let may_be_time = starts_with_number && text.contains([' ', ':']);
    let is_label = |word: &str| {
        let lower_case = word.to_lowercase();
        let may_be_read = starts_with_number && is_listed(NUMBER_WORDS, &lower_case)
            || may_be_time && is_listed("a p", &lower_case)
            || is_listed(CURRENCY_WORDS, &lower_case)
            || is_currency_code(word)
            || parse_month(word).is_some();
        // The months and the currencies of other scripts are not listed.
        word.contains(|character: char| character.is_ascii_alphabetic()) && !may_be_read
    };
    (text.split(|character: char| !character.is_alphabetic())).any(is_label)
}
