//! The encoding and the compression of a payload.

use std::cell::RefCell;

use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};
use vatrena_types::{PaymentDetails, Plaintext};

/// Bounds what a compressed payload expands to.
pub const MAX_PLAINTEXT_BYTES: usize = 256 << 10;
/// No transaction has room for more attributes in clear text.
pub const MAX_ATTRIBUTE_COUNT: usize = 16_384;
/// A sender pads its envelope until the plaintext is at most this many times as large.
pub const MAX_EXPANSION_FACTOR: usize = 16;
/// What an attribute counts toward [`MAX_EXPANSION_FACTOR`], besides its texts.
const ATTRIBUTE_OVERHEAD_BYTES: usize = 64;
/// The most bytes that escaping a character adds in XML.
const ESCAPE_OVERHEAD_BYTES: usize = 4;
/// The end-to-end id, the two names and the document.
const FIXED_TEXT_COUNT: usize = 4;
/// Ends each text. UTF-8 never has this byte.
const SEPARATOR: u8 = 0xff;
/// A part of the format: stored payloads cannot be read with other bytes.
const DICTIONARY: &[u8] = include_bytes!("../dictionary.bin");

thread_local! {
    /// Allocating its tables takes longer than compressing a payload.
    static COMPRESSOR: RefCell<Compress> = RefCell::new(Compress::new(Compression::new(6), false));
    /// A new one zeroes its window, which is far larger than a payload.
    static DECOMPRESSOR: RefCell<Decompress> = RefCell::new(Decompress::new(false));
}

/// Returns whether the attribute `name` is content. Forwarded ids, dates and the source are not, since a
/// resending may change them.
pub fn is_content_attribute(name: &str) -> bool {
    !matches!(
        name,
        "PmtId/UETR" | "PmtId/TxId" | "PmtId/InstrId" | "IntrBkSttlmDt" | "date" | "source"
    )
}

/// What a sender tells the payee's member. Of `details`, that is the end-to-end id, the names and the attributes.
#[derive(Debug, Clone, Copy)]
pub struct Payload<'a> {
    pub details: &'a PaymentDetails,
    pub remittance: &'a [u8],
    /// The ISO 20022 elements that the payment came from, or empty.
    pub document: &'a str,
}

impl<'a> Payload<'a> {
    pub fn is_empty(self) -> bool {
        self.iter_names().all(str::is_empty)
            && self.details.attributes.is_empty()
            && self.remittance.is_empty()
            && self.document.is_empty()
    }

    /// Returns the plaintext of a transaction that has the encryption of this payload.
    pub fn to_plaintext(self) -> Plaintext {
        Plaintext {
            details: self.details.clone(),
            remittance: self.remittance.to_vec(),
            document: self.document.to_owned(),
        }
    }

    fn iter_names(self) -> impl Iterator<Item = &'a str> {
        let details = self.details;
        [
            &*details.end_to_end_id,
            &details.debtor_name,
            &details.creditor_name,
        ]
        .into_iter()
    }

    fn iter_attribute_texts(self, is_selected: fn(&str) -> bool) -> impl Iterator<Item = &'a str> {
        let attributes = self.details.attributes.iter();
        attributes
            .filter(move |(name, _)| is_selected(name))
            .flat_map(|(name, text)| [&**name, text])
    }

    fn iter_texts(self) -> impl Iterator<Item = &'a str> {
        (self.iter_names().chain([self.document])).chain(self.iter_attribute_texts(|_| true))
    }

    pub(crate) fn encode_fields(self) -> Vec<u8> {
        encode_texts(self.remittance, self.iter_texts())
    }

    /// Returns the length of [`Self::encode_fields`].
    pub(crate) fn count_plaintext_bytes(self) -> usize {
        let text_bytes: usize = self.iter_texts().map(|text| text.len() + 1).sum();
        size_of::<u32>() + self.remittance.len() + text_bytes
    }

    /// Returns the length of the shortest envelope within [`MAX_EXPANSION_FACTOR`].
    pub(crate) fn compute_min_envelope_bytes(self) -> usize {
        let overhead_bytes = ATTRIBUTE_OVERHEAD_BYTES * self.details.attributes.len();
        (self.count_plaintext_bytes() + overhead_bytes).div_ceil(MAX_EXPANSION_FACTOR)
    }

    /// Returns the length to which a sender pads its envelope. The other bank's gateway escapes the texts outside
    /// the document, and limits the size of the resulting XML.
    pub(crate) fn compute_padded_envelope_bytes(self) -> usize {
        let texts = self.iter_names().chain(self.iter_attribute_texts(|_| true));
        let bytes = texts.flat_map(str::as_bytes).chain(self.remittance);
        let escape_count = bytes.filter(|byte| b"&<>\r".contains(byte)).count();
        let escape_bytes = ESCAPE_OVERHEAD_BYTES * escape_count;
        self.compute_min_envelope_bytes() + escape_bytes / MAX_EXPANSION_FACTOR
    }

    /// Returns the plaintext as a raw DEFLATE stream without padding, for [`crate::Encryptor::seal_stream`].
    #[doc(hidden)]
    pub fn compress_fields(self) -> Vec<u8> {
        compress_bytes(&self.encode_fields(), self.details)
    }

    /// Returns the encodings of the content, and of the other attributes.
    pub(crate) fn encode_digest_inputs(self) -> [Vec<u8>; 2] {
        [
            encode_texts(
                self.remittance,
                self.iter_names()
                    .chain(self.iter_attribute_texts(is_content_attribute)),
            ),
            encode_texts(
                &[],
                self.iter_attribute_texts(|name| !is_content_attribute(name)),
            ),
        ]
    }
}

fn encode_texts<'a>(remittance: &[u8], texts: impl Iterator<Item = &'a str>) -> Vec<u8> {
    let mut bytes = vatrena_types::encode(&remittance);
    for text in texts {
        bytes.extend(text.as_bytes());
        bytes.push(SEPARATOR);
    }
    bytes
}

/// Returns `details` without the payload, clear or sealed.
pub(crate) fn copy_clear_fields(details: &PaymentDetails) -> PaymentDetails {
    PaymentDetails {
        member: details.member,
        namespace: details.namespace,
        uetr: details.uetr,
        reference: details.reference.clone(),
        instruction_id: details.instruction_id.clone(),
        business_date: details.business_date,
        debtor_agent: details.debtor_agent.clone(),
        creditor_agent: details.creditor_agent.clone(),
        original: details.original.clone(),
        ..PaymentDetails::default()
    }
}

/// Inverts [`Payload::encode_fields`]. `header` has the fields that were not encrypted. `max_expanded_bytes` bounds
/// the plaintext with the overhead of its attributes.
pub(crate) fn decode_fields(
    bytes: &[u8],
    header: &PaymentDetails,
    max_expanded_bytes: usize,
) -> Option<Plaintext> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (remittance, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let text_count = rest.iter().filter(|&&byte| byte == SEPARATOR).count();
    let attribute_count = text_count.checked_sub(FIXED_TEXT_COUNT)? / 2;
    if attribute_count > MAX_ATTRIBUTE_COUNT
        || bytes.len() + ATTRIBUTE_OVERHEAD_BYTES * attribute_count > max_expanded_bytes
    {
        return None;
    }
    let parts = rest
        .strip_suffix(&[SEPARATOR])?
        .split(|&byte| byte == SEPARATOR);
    let mut texts = parts.map(|part| str::from_utf8(part).ok().map(str::to_owned));
    let mut details = PaymentDetails {
        end_to_end_id: texts.next()??,
        debtor_name: texts.next()??,
        creditor_name: texts.next()??,
        attributes: Vec::with_capacity(attribute_count),
        ..copy_clear_fields(header)
    };
    let document = texts.next()??;
    while let Some(name) = texts.next() {
        details.attributes.push((name?, texts.next()??));
    }
    Some(Plaintext {
        details,
        remittance: remittance.to_vec(),
        document,
    })
}

/// The ids and the agents follow the fixed part, so a document that repeats them stays short.
fn build_dictionary(header: &PaymentDetails) -> Vec<u8> {
    let uetr = header.uetr.map(|uetr| uetr.to_string());
    let ids = [&header.reference, &header.instruction_id]
        .into_iter()
        .flatten()
        .map(|id| id.as_str());
    let agents = [&header.debtor_agent, &header.creditor_agent]
        .into_iter()
        .flatten()
        .map(|id| id.as_str());
    [
        DICTIONARY,
        String::from_iter(uetr.as_deref().into_iter().chain(ids).chain(agents)).as_bytes(),
    ]
    .concat()
}

fn compress_bytes(bytes: &[u8], header: &PaymentDetails) -> Vec<u8> {
    let mut output = Vec::with_capacity(bytes.len() + bytes.len() / 4 + 128);
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.reset();
        compressor
            .set_dictionary(&build_dictionary(header))
            .expect("the stream is at its start");
        let status = compressor.compress_vec(bytes, &mut output, FlushCompress::Finish);
        assert!(
            matches!(status, Ok(Status::StreamEnd)),
            "the output has room for any input"
        );
    });
    output
}

pub(crate) fn decompress_bytes(
    bytes: &[u8],
    header: &PaymentDetails,
    max_bytes: usize,
) -> Option<Vec<u8>> {
    DECOMPRESSOR.with_borrow_mut(|decompressor| {
        let mut output = Vec::with_capacity(4_096);
        decompressor.reset(false);
        decompressor
            .set_dictionary(&build_dictionary(header))
            .ok()?;
        loop {
            let input = &bytes[decompressor.total_in() as usize..];
            match decompressor
                .decompress_vec(input, &mut output, FlushDecompress::None)
                .ok()?
            {
                _ if output.len() > max_bytes.min(MAX_PLAINTEXT_BYTES) => return None,
                Status::StreamEnd => return Some(output),
                _ if output.len() < output.capacity() => return None,
                _ => output.reserve_exact(output.len()),
            }
        }
    })
}
