//! The payment details of transaction version 6; see `docs/formats.md`.
//!
//! The *header* has what the ledger enforces. The *payload* has what it only carries.

use std::{io, str::FromStr};

use borsh::BorshDeserialize;

use crate::{
    Day, IdNamespace, NameError, Operation, Original, PaymentDetails, PaymentHeader, Reference,
    RoutingId, Uetr, ValidatorIndex, encoding::to_io_error,
};

pub(super) const VERSION: u8 = 6;

const HAS_UETR: u8 = 1;
const HAS_REFERENCE: u8 = 1 << 1;
const HAS_INSTRUCTION_ID: u8 = 1 << 2;
const HAS_BUSINESS_DATE: u8 = 1 << 3;
const HAS_DEBTOR_AGENT: u8 = 1 << 4;
const HAS_CREDITOR_AGENT: u8 = 1 << 5;
const HAS_SEALED_PAYLOAD: u8 = 1 << 6;
const HAS_ORIGINAL: u8 = 1 << 7;

/// Appends the header and the payload. A length that exceeds 16 bits is truncated, and the caller refuses
/// the result for its size.
pub(super) fn write_details(output: &mut Vec<u8>, details: &PaymentDetails) {
    output.push(details.namespace as u8);
    output.extend(details.member.0.to_le_bytes());
    let flags_offset = output.len();
    output.push(0);
    let write_short_text = |output: &mut Vec<u8>, flag, text: Option<&str>| {
        if let Some(text) = text {
            output[flags_offset] |= flag;
            output.push(text.len() as u8);
            output.extend(text.as_bytes());
        }
    };
    if let Some(uetr) = details.uetr {
        output[flags_offset] |= HAS_UETR;
        output.extend(uetr.0);
    }
    for (flag, id) in [
        (HAS_REFERENCE, &details.reference),
        (HAS_INSTRUCTION_ID, &details.instruction_id),
    ] {
        write_short_text(output, flag, id.as_ref().map(Reference::as_str));
    }
    if let Some(date) = details.business_date {
        output[flags_offset] |= HAS_BUSINESS_DATE;
        output.extend(date.0.to_le_bytes());
    }
    for (flag, agent) in [
        (HAS_DEBTOR_AGENT, &details.debtor_agent),
        (HAS_CREDITOR_AGENT, &details.creditor_agent),
    ] {
        write_short_text(output, flag, agent.as_ref().map(RoutingId::as_str));
    }
    if !details.sealed_payload.is_empty() {
        output[flags_offset] |= HAS_SEALED_PAYLOAD;
        output.extend((details.sealed_payload.len() as u16).to_le_bytes());
        output.extend(&details.sealed_payload);
    }
    if let Some(original) = &details.original {
        output[flags_offset] |= HAS_ORIGINAL;
        output.extend(crate::encode(original));
    }

    write_text(output, &details.end_to_end_id);
    write_text(output, &details.debtor_name);
    write_text(output, &details.creditor_name);
    output.extend((details.attributes.len() as u16).to_le_bytes());
    for (name, text) in &details.attributes {
        write_text(output, name);
        write_text(output, text);
    }
}

fn write_text(output: &mut Vec<u8>, text: &str) {
    output.extend((text.len() as u16).to_le_bytes());
    output.extend(text.as_bytes());
}

/// Consumes a header and a valid payload from `input`, without copying the payload.
pub(super) fn read_details(input: &mut &[u8], operation: &Operation) -> io::Result<PaymentHeader> {
    let (header, _) = read_header(input, operation)?;
    read_payload(input, |_, _| ())?;
    Ok(header)
}

pub(super) fn decode_details(
    mut input: &[u8],
    operation: &Operation,
) -> io::Result<PaymentDetails> {
    let (header, sealed_payload) = read_header(&mut input, operation)?;
    let mut attributes = Vec::new();
    let texts = read_payload(&mut input, |name, text| {
        attributes.push((name.to_owned(), text.to_owned()));
    })?;
    let [end_to_end_id, debtor_name, creditor_name] = texts.map(str::to_owned);
    Ok(PaymentDetails {
        namespace: header.namespace,
        original: header.original,
        sealed_payload: sealed_payload.to_vec(),
        member: header.member,
        uetr: header.uetr,
        reference: header.reference,
        instruction_id: header.instruction_id,
        business_date: header.business_date,
        debtor_agent: header.debtor_agent,
        creditor_agent: header.creditor_agent,
        end_to_end_id,
        debtor_name,
        creditor_name,
        attributes,
    })
}

/// Also returns the sealed payload.
fn read_header<'a>(
    input: &mut &'a [u8],
    operation: &Operation,
) -> io::Result<(PaymentHeader, &'a [u8])> {
    let (namespace, member, flags) = <(IdNamespace, ValidatorIndex, u8)>::deserialize(input)?;
    let has = |flag| flags & flag != 0;
    if has(HAS_ORIGINAL) != operation.get_follow_up().is_some() {
        return Err(to_io_error(
            "Return, Recall and RefuseRecall require an original, and no other operation has one",
        ));
    }
    let read_id = |input: &mut &[u8], flag| {
        let id = has(flag).then(|| read_short_text(input, Reference::as_str));
        id.transpose()
    };
    let read_agent = |input: &mut &[u8], flag| {
        let agent = has(flag).then(|| read_short_text(input, RoutingId::as_str));
        agent.transpose()
    };
    let mut header = PaymentHeader {
        namespace,
        has_sealed_payload: has(HAS_SEALED_PAYLOAD),
        has_single_reader: false,
        original: None,
        member,
        uetr: has(HAS_UETR)
            .then(|| Uetr::deserialize(input))
            .transpose()?,
        reference: read_id(input, HAS_REFERENCE)?,
        instruction_id: read_id(input, HAS_INSTRUCTION_ID)?,
        business_date: has(HAS_BUSINESS_DATE)
            .then(|| Day::deserialize(input))
            .transpose()?,
        debtor_agent: read_agent(input, HAS_DEBTOR_AGENT)?,
        creditor_agent: read_agent(input, HAS_CREDITOR_AGENT)?,
    };
    let sealed_payload = has(HAS_SEALED_PAYLOAD)
        .then(|| read_sealed_payload(input))
        .transpose()?;
    header.has_single_reader = sealed_payload.is_some_and(has_single_reader);
    header.original = has(HAS_ORIGINAL)
        .then(|| Original::deserialize(input).map(Box::new))
        .transpose()?;
    Ok((header, sealed_payload.unwrap_or_default()))
}

/// Returns whether `envelope` has format 1, and the same key id at the start of both of its slots.
fn has_single_reader(envelope: &[u8]) -> bool {
    const SLOT_BYTES: usize = 68;
    let get_key_id = |slot_index| {
        envelope
            .get(1 + slot_index * SLOT_BYTES..)?
            .first_chunk::<4>()
    };
    envelope.starts_with(&[1]) && get_key_id(1).is_some_and(|id| Some(id) == get_key_id(0))
}

fn read_sealed_payload<'a>(input: &mut &'a [u8]) -> io::Result<&'a [u8]> {
    let length = usize::from(u16::deserialize(input)?);
    let bytes = input.split_off(..length).filter(|bytes| !bytes.is_empty());
    bytes.ok_or_else(|| {
        to_io_error(format!(
            "a sealed payload of {length} bytes is empty or truncated"
        ))
    })
}

/// Returns the end-to-end id and the two names, and passes each attribute to `visit_attribute`.
fn read_payload<'a>(
    input: &mut &'a [u8],
    mut visit_attribute: impl FnMut(&str, &str),
) -> io::Result<[&'a str; 3]> {
    let texts = [read_text(input)?, read_text(input)?, read_text(input)?];
    for _ in 0..u16::deserialize(input)? {
        visit_attribute(read_text(input)?, read_text(input)?);
    }
    Ok(texts)
}

/// Reads a text with a length of one byte, which must be the canonical form of a `T`.
fn read_short_text<T: FromStr<Err = NameError>>(
    input: &mut &[u8],
    get_text: fn(&T) -> &str,
) -> io::Result<T> {
    let length = u8::deserialize(input)?;
    let text = read_utf8(input, length.into())?;
    let value = text.parse().map_err(to_io_error)?;
    match get_text(&value) {
        canonical if canonical == text => Ok(value),
        canonical => Err(to_io_error(format!(
            "{text:?} is not canonical, expected {canonical:?}"
        ))),
    }
}

fn read_text<'a>(input: &mut &'a [u8]) -> io::Result<&'a str> {
    let length = u16::deserialize(input)?;
    read_utf8(input, length.into())
}

pub(super) fn read_utf8<'a>(input: &mut &'a [u8], length: usize) -> io::Result<&'a str> {
    let bytes = input
        .split_off(..length)
        .ok_or_else(|| to_io_error(format!("a text of {length} bytes is truncated")))?;
    str::from_utf8(bytes).map_err(to_io_error)
}
