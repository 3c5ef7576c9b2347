//! Account names and ids as users type them. Every command and every file format reads them here, so
//! that two spellings of one id never name two payments.
//!
//! Decoding stays exact, since stored transactions predate these checks.

use std::ops::RangeInclusive;
use std::str::FromStr;

use iban::{BaseIban, Iban};
use unicode_normalization::UnicodeNormalization;

use crate::directory::has_iban_shape;
use crate::{AccountId, NameError, Operation, Reference, RoutingId, Transaction, Uetr};

/// The characters without a glyph, which copying from a document or a web page adds: Unicode's
/// `Default_Ignorable_Code_Point`, the other format controls and the blank symbols. `test-vectors/ids.json` pins them.
const INVISIBLE_CHARACTERS: [RangeInclusive<char>; 20] = [
    '\u{ad}'..='\u{ad}',
    '\u{34f}'..='\u{34f}',
    '\u{61c}'..='\u{61c}',
    '\u{115f}'..='\u{1160}',
    '\u{17b4}'..='\u{17b5}',
    '\u{180b}'..='\u{180f}',
    '\u{200b}'..='\u{200f}',
    '\u{202a}'..='\u{202e}',
    '\u{2060}'..='\u{206f}',
    '\u{2800}'..='\u{2800}',
    '\u{3164}'..='\u{3164}',
    '\u{fe00}'..='\u{fe0f}',
    '\u{feff}'..='\u{feff}',
    '\u{ffa0}'..='\u{ffa0}',
    '\u{fff0}'..='\u{fffc}',
    '\u{13430}'..='\u{13440}',
    '\u{1bca0}'..='\u{1bca3}',
    '\u{1d159}'..='\u{1d159}',
    '\u{1d173}'..='\u{1d17a}',
    '\u{e0000}'..='\u{e0fff}',
];

/// Drops outer whitespace, and applies NFC.
fn normalize_input(text: &str) -> String {
    match text.trim() {
        text if text.is_ascii() => text.to_owned(),
        text => text.nfc().collect(),
    }
}

/// Checks ASCII `text` against the IBAN registry, of which the library lacks Honduras and Pakistan.
fn is_valid_iban(text: &str) -> bool {
    let (bank_code, number) = text.as_bytes()[4..].split_at(4);
    let has_country_format = match &text[..2] {
        "HN" => number.len() == 20 && number.iter().all(u8::is_ascii_digit),
        "PK" => number.len() == 16,
        _ => return text.parse::<Iban>().is_ok(),
    };
    has_country_format
        && bank_code.iter().all(u8::is_ascii_alphabetic)
        && text.parse::<BaseIban>().is_ok()
}

fn check_spelling(actual: &str, expected: &str) -> Result<(), NameError> {
    match actual == expected {
        true => Ok(()),
        false => Err(NameError::Spelling {
            actual: actual.to_owned(),
            expected: expected.to_owned(),
        }),
    }
}

impl Transaction {
    /// Fails if the transaction opens an account, or with `checks_ids` claims an id, that `parse_input`
    /// refuses or changes. See [`crate::Genesis::has_only_checked_ids`].
    pub fn check_names(&self, checks_ids: bool) -> Result<(), NameError> {
        if let Operation::OpenAccount { account, .. } = &self.get_body().operation {
            account.check_normal_form()?;
        }
        let Some(header) = self.get_payment_header().filter(|_| checks_ids) else {
            return Ok(());
        };
        if let Some(uetr) = header.uetr.filter(|uetr| !uetr.is_standard()) {
            return Err(NameError::Uetr(uetr.to_string()));
        }
        let texts = header.reference.iter().chain(&header.instruction_id);
        texts
            .map(Reference::as_str)
            // Every submission is checked, so the usual reference is not copied.
            .filter(|text| !text.bytes().all(|byte| byte.is_ascii_graphic()))
            .try_for_each(|text| check_spelling(text, Reference::parse_input(text)?.as_str()))
    }
}

impl AccountId {
    /// Fails if the name has the shape of an IBAN, and is not a valid one in upper case.
    pub fn check_normal_form(&self) -> Result<(), NameError> {
        match has_iban_shape(self.as_bytes()) {
            true => check_spelling(self.as_str(), Self::parse_input(self.as_str())?.as_str()),
            false => Ok(()),
        }
    }

    /// Parses a name. An IBAN may be in groups and in any letter case, and must satisfy ISO 13616.
    ///
    /// A leading `=` takes the rest as it is, for an account that was opened without these checks.
    pub fn parse_input(text: &str) -> Result<Self, NameError> {
        let text = normalize_input(text);
        if let Some(name) = text.strip_prefix('=') {
            return name.parse();
        }
        let compact = text.replace(char::is_whitespace, "").to_ascii_uppercase();
        if !has_iban_shape(compact.as_bytes()) {
            // Any member can open an account whose name is an IBAN with punctuation.
            let iban = compact.replace(['-', '.', '_'], "");
            if has_iban_shape(iban.as_bytes()) && is_valid_iban(&iban) {
                check_spelling(&text, &iban)?;
            }
            return text.parse();
        }
        match is_valid_iban(&compact) {
            true => compact.parse(),
            false => Err(NameError::Iban(text)),
        }
    }

    /// Like [`Self::parse_input`], for a field that holds nothing but an IBAN.
    pub fn parse_iban(text: &str) -> Result<Self, NameError> {
        let account = Self::parse_input(text).ok();
        (account.filter(|account| {
            has_iban_shape(account.as_bytes()) && is_valid_iban(account.as_str())
        }))
        .ok_or_else(|| NameError::Iban(text.to_owned()))
    }
}

impl Reference {
    /// Parses a reference in its normal form. Letter case is significant.
    pub fn parse_input(text: &str) -> Result<Self, NameError> {
        let reference = Self::parse_lookup_input(text)?;
        let is_invisible = |character: char| {
            !character.is_ascii()
                && (character.is_whitespace()
                    || INVISIBLE_CHARACTERS
                        .iter()
                        .any(|range| range.contains(&character)))
        };
        match reference.as_str().contains(is_invisible) {
            true => Err(NameError::InvisibleCharacter(reference.as_str().to_owned())),
            false => Ok(reference),
        }
    }

    /// Like [`Self::parse_input`], for the id of an existing payment. An earlier release may have paid one that
    /// has an invisible character.
    pub fn parse_lookup_input(text: &str) -> Result<Self, NameError> {
        normalize_input(text).parse()
    }
}

impl Uetr {
    /// Parses a UUID of version 4 and of the RFC 4122 variant, as ISO 20022 requires.
    pub fn parse_input(text: &str) -> Result<Self, NameError> {
        let uetr = Self::from_str(&normalize_input(text))?;
        (uetr.is_standard().then_some(uetr)).ok_or_else(|| NameError::Uetr(text.to_owned()))
    }

    pub fn is_standard(&self) -> bool {
        self.0[6] >> 4 == 4 && self.0[8] >> 6 == 0b10
    }
}

impl RoutingId {
    /// Parses a BIC or a member id of a clearing system.
    pub fn parse_input(text: &str) -> Result<Self, NameError> {
        normalize_input(text).replace(' ', "").parse()
    }

    /// Parses a BIC of ISO 9362: 8 or 11 characters, with the letters of a country at indexes 4 and 5.
    pub fn parse_bic(text: &str) -> Result<Self, NameError> {
        let is_bic = |id: &Self| {
            let bytes = id.as_str().as_bytes();
            matches!(bytes.len(), 8 | 11) && bytes[4..6].iter().all(u8::is_ascii_alphabetic)
        };
        (Self::parse_input(text).ok().filter(is_bic)).ok_or_else(|| NameError::Bic(text.to_owned()))
    }

    /// Parses an ABA routing number: nine digits, whose sum under the weights 3, 7, 1 is a multiple of 10.
    pub fn parse_routing_number(text: &str) -> Result<Self, NameError> {
        let is_valid = |id: &Self| {
            let terms = (id.as_str().chars().zip([3, 7, 1].into_iter().cycle()))
                .map(|(digit, weight)| Some(digit.to_digit(10)? * weight));
            let sum: Option<u32> = terms.sum();
            id.as_str().len() == 9 && sum.is_some_and(|sum| sum.is_multiple_of(10))
        };
        (Self::parse_input(text).ok().filter(is_valid))
            .ok_or_else(|| NameError::RoutingNumber(text.to_owned()))
    }
}
