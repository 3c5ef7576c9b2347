//! The ids under which a message states a payment of the ledger.
//!
//! An id of ISO 20022 has at most 35 characters. The longer ids that Vatrena derives or recommends have a
//! reversible *short form*. Any other id is omitted, unless reading it back yields the same claim.

use anyhow::{Result, ensure};
use vatrena_types::{AccountId, Operation, PaymentDetails, Reference, Transaction, Uetr};

use super::{INSTRUCTION_ID_ATTRIBUTE, NOT_PROVIDED, TransferIds};
use crate::pacs002::{MAX_ID_CHARS, is_illegal_character};
use crate::problems::quote_cell;
use crate::row::parse_reference;

const DIGIT_COUNT: usize = 32;
/// Precedes the sequence in base 36, a colon and the payer.
const SEQUENCE_PREFIX: &str = "seq:";
const SEQUENCE_RADIX: u32 = 36;
/// Replaces the start of a payer that does not fit. The `InstrId` then is the payer.
const ELLIPSIS: char = '+';

/// Returns the id whose short form is `text`.
fn expand_short_form(text: &str) -> Option<String> {
    let (prefix, digits) = text.split_at_checked(MAX_ID_CHARS - DIGIT_COUNT)?;
    let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    if digits.len() != DIGIT_COUNT || !digits.bytes().all(is_digit) {
        return None;
    }
    let uuid = digits.parse::<Uetr>().ok()?.to_string();
    match prefix {
        "row" => Some(format!("row-{digits}")),
        "uu:" => Some(uuid),
        "UU:" => Some(uuid.to_ascii_uppercase()),
        _ => None,
    }
}

/// Parses the id that the element `name` quotes, which may be a short form.
pub(super) fn parse_quoted_reference(name: &str, text: &str) -> Result<Reference, String> {
    let expanded = expand_short_form(text);
    let text = expanded.as_deref().unwrap_or(text);
    // The stricter parser has the message for an invalid text.
    Reference::parse_lookup_input(text).or_else(|_| parse_reference(name, text))
}

/// Returns the sequence in a short form, and what that has of the payer.
fn split_sequence(text: &str) -> Option<(u64, &str)> {
    let (digits, payer) = text.strip_prefix(SEQUENCE_PREFIX)?.split_once(':')?;
    Some((u64::from_str_radix(digits, SEQUENCE_RADIX).ok()?, payer))
}

fn format_sequence((payer, sequence): (AccountId, u64)) -> String {
    let radix = u64::from(SEQUENCE_RADIX);
    let quotients = std::iter::successors(Some(sequence), |quotient| {
        Some(quotient / radix).filter(|&next| next > 0)
    });
    let mut digits = Vec::from_iter(
        quotients
            .filter_map(|quotient| char::from_digit((quotient % radix) as u32, SEQUENCE_RADIX)),
    );
    digits.reverse();
    let start = format!("{SEQUENCE_PREFIX}{}:", String::from_iter(digits));
    match (start.len() + payer.as_str().len()).saturating_sub(MAX_ID_CHARS) {
        0 => format!("{start}{payer}"),
        excess => format!("{start}{ELLIPSIS}{}", &payer.as_str()[excess + 1..]),
    }
}

/// Returns whether an element of the type `Max35Text` states `text` unchanged, and not as an absent id.
pub fn fits_id_element(text: &str) -> bool {
    (1..=MAX_ID_CHARS).contains(&text.chars().count())
        && text == text.trim()
        && !text.contains(is_illegal_character)
        && !text.eq_ignore_ascii_case(NOT_PROVIDED)
}

/// Returns a text that [`parse_quoted_reference`] reads as `reference`.
fn format_reference(reference: &Reference) -> Option<Box<str>> {
    let is_reversible = |text: &str| {
        fits_id_element(text)
            && split_sequence(text).is_none()
            && parse_quoted_reference("", text).as_ref() == Ok(reference)
    };
    let text = reference.as_str();
    if is_reversible(text) {
        return Some(text.into());
    }
    let digits = text.replace('-', "").to_ascii_lowercase();
    let short_forms = ["", "uu:", "UU:"].map(|prefix| format!("{prefix}{digits}").into_boxed_str());
    short_forms.into_iter().find(|text| is_reversible(text))
}

impl TransferIds {
    /// Returns the ids that a message states for `transaction`.
    pub fn from_transaction(transaction: &Transaction) -> Self {
        let (body, no_details) = (transaction.get_body(), PaymentDetails::default());
        let has_sequence =
            !transaction.has_ids() && matches!(body.operation, Operation::Pay { .. });
        Self::from_claims(
            transaction.get_details().unwrap_or(&no_details),
            has_sequence.then_some((body.payer, body.sequence)),
            transaction.is_version_6(),
        )
    }

    /// Returns the ids of a payment that claims those in `details`, or else the `sequence` of a payer. Only with
    /// `is_version_6` does a UUID in a text claim the UETR. An id that has the text of a short form is omitted,
    /// since that text means the longer id.
    pub fn from_claims(
        details: &PaymentDetails,
        sequence: Option<(AccountId, u64)>,
        is_version_6: bool,
    ) -> Self {
        let convert_text = |text: &str| fits_id_element(text).then(|| text.into());
        let format_id = |reference: &Reference| {
            let uetr = reference.parse_uetr().filter(|_| is_version_6);
            match uetr.filter(|_| !fits_id_element(reference.as_str())) {
                Some(uetr) => (Some(uetr.to_string().replace('-', "").into()), Some(uetr)),
                None => (format_reference(reference), None),
            }
        };
        let (transaction_id, long_uetr) =
            details.reference.as_ref().map_or((None, None), format_id);
        let uetr = details.uetr.filter(Uetr::is_standard).or(long_uetr);
        let mut ids = Self {
            instruction_id: (details.instruction_id.as_ref()).and_then(|id| format_id(id).0),
            end_to_end_id: convert_text(&details.end_to_end_id),
            transaction_id: transaction_id.or_else(|| Some(format_sequence(sequence?).into())),
            uetr: uetr.map(|uetr| uetr.to_string().into()),
        };
        if let Some((payer, _)) =
            sequence.filter(|&claim| format_sequence(claim).contains(ELLIPSIS))
        {
            ids.instruction_id = Some(payer.as_str().into());
        }
        // An `InstrId` that stands alone is looked up, so it must be a claim.
        if ids.instruction_id.is_none() && details.instruction_id.is_none() && ids.has_lookup_id() {
            let mut attributes = details.attributes.iter();
            let attribute = attributes.find(|(name, _)| name == INSTRUCTION_ID_ATTRIBUTE);
            ids.instruction_id = attribute.and_then(|(_, text)| convert_text(text));
        }
        ids
    }

    /// Returns the payer and the sequence for which the `TxId` stands, if it is such a short form.
    pub fn parse_sequence(&self) -> Result<Option<(AccountId, u64)>> {
        let text = self.transaction_id.as_deref().unwrap_or_default();
        let Some((sequence, payer)) = split_sequence(text) else {
            return Ok(None);
        };
        let is_shortened = payer.starts_with(ELLIPSIS) && text.len() == MAX_ID_CHARS;
        let payer = match is_shortened {
            true => self.instruction_id.as_deref().unwrap_or_default(),
            false => payer,
        };
        let claim = payer.parse().ok().map(|payer| (payer, sequence));
        let claim = claim.filter(|&claim| format_sequence(claim) == text && self.uetr.is_none());
        ensure!(
            claim.is_some() || !is_shortened,
            "TxId {} stands for a sequence; quote it with the InstrId that was delivered, and no UETR",
            quote_cell(text)
        );
        Ok(claim)
    }

    /// Returns whether a message that quotes the result of [`Self::from_claims`] names the payment.
    pub fn has_lookup_id(&self) -> bool {
        self.uetr.is_some() || self.transaction_id.is_some() || self.instruction_id.is_some()
    }
}
