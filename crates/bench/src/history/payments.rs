//! Which payments were committed and with what outcome, as seen by clients or in a log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatrena_types::Outcome;

use super::serials::{Approximation, SerialBitmap, SerialRanges};

/// Payments with consecutive serials that share one outcome checksum.
pub(super) const BUCKET_SIZE: u32 = 16_384;

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentClass {
    Funded,
    Overdraft,
    InvalidSignature,
}

/// Identifies a generated payment. It is carried in the remittance bytes. Each load process numbers
/// each class from 0, so in a correct run every set of serials is one range.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct PaymentTag {
    pub process: u16,
    pub class: PaymentClass,
    pub serial: u32,
}

impl PaymentTag {
    pub const ENCODED_BYTES: usize = 7;

    pub fn encode_bytes(self) -> [u8; Self::ENCODED_BYTES] {
        let ([p0, p1], [s0, s1, s2, s3]) = (self.process.to_le_bytes(), self.serial.to_le_bytes());
        [self.class as u8, p0, p1, s0, s1, s2, s3]
    }

    pub fn to_number(self) -> u64 {
        let bytes = self.encode_bytes();
        bytes
            .iter()
            .fold(0, |number, &byte| number << 8 | u64::from(byte))
    }

    /// Decodes the tag at the start of `remittance`.
    pub fn decode_bytes(remittance: &[u8]) -> Option<Self> {
        use PaymentClass::{Funded, InvalidSignature, Overdraft};
        let &[class, p0, p1, s0, s1, s2, s3] = remittance.first_chunk()?;
        Some(Self {
            process: u16::from_le_bytes([p0, p1]),
            class: *[Funded, Overdraft, InvalidSignature].get(usize::from(class))?,
            serial: u32::from_le_bytes([s0, s1, s2, s3]),
        })
    }
}

/// The fields of a payment that determine its effect.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct PaymentRecord {
    pub tag: PaymentTag,
    pub payer: u32,
    pub payee: u32,
    pub amount: u64,
    pub sequence: u64,
    /// Eight bytes that depend on the transaction's id and signature, and so on all its bytes.
    pub fingerprint: u64,
}

impl PaymentRecord {
    /// Returns a checksum of every field but the tag's process and class.
    pub(super) fn compute_checksum(&self) -> u64 {
        let fields = [
            self.tag.serial.into(),
            self.payer.into(),
            self.payee.into(),
            self.amount,
            self.sequence,
            self.fingerprint,
        ];
        fields.into_iter().fold(0, mix_field)
    }
}

/// A transaction in the log.
#[derive(Clone, Copy, Debug)]
pub enum LogEntry {
    Payment(PaymentRecord),
    /// An instant payment, with the key by which its answer names it.
    Reserve(PaymentRecord, [u8; 16]),
    Answer {
        signer: u32,
        key: [u8; 16],
        accepts: bool,
    },
    /// No load process can have generated it.
    Foreign,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Verdict {
    Settled,
    InsufficientFunds,
    Reserved,
    Declined,
    TimedOut,
    MemberLimit,
    /// Any other outcome. No generated payment has one in a correct run.
    Other,
}

impl Verdict {
    /// Returns whether the ledger has done what the payment's transaction asks for.
    pub fn is_success(self) -> bool {
        matches!(self, Self::Settled | Self::Reserved)
    }

    pub fn from_outcome(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Settled => Self::Settled,
            Outcome::InsufficientFunds => Self::InsufficientFunds,
            Outcome::Reserved => Self::Reserved,
            Outcome::Declined => Self::Declined,
            Outcome::TimedOut => Self::TimedOut,
            Outcome::MemberLimit => Self::MemberLimit,
            _ => Self::Other,
        }
    }
}

/// The count and the order-independent checksum of the outcomes in one bucket.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(super) struct OutcomeDigest {
    pub count: u32,
    pub checksum: u64,
}

/// The history of one class of one load process.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct StreamHistory {
    pub process: u16,
    pub class: PaymentClass,
    pub submitted_count: u64,
    pub committed: SerialRanges,
    pub settled: SerialRanges,
    pub rejected: SerialRanges,
    pub outcomes: Vec<OutcomeDigest>,
}

impl StreamHistory {
    pub fn is_approximate(&self) -> bool {
        self.committed.is_approximate || self.settled.is_approximate || self.rejected.is_approximate
    }
}

#[derive(Default)]
struct StreamRecorder {
    submitted_count: u64,
    committed: SerialBitmap,
    settled: SerialBitmap,
    rejected: SerialBitmap,
    outcomes: Vec<OutcomeDigest>,
}

#[derive(Default)]
pub(super) struct PaymentRecorder {
    streams: BTreeMap<(u16, PaymentClass), StreamRecorder>,
}

impl PaymentRecorder {
    fn get_stream(&mut self, tag: PaymentTag) -> &mut StreamRecorder {
        self.streams.entry((tag.process, tag.class)).or_default()
    }

    pub fn record_submission(&mut self, tag: PaymentTag) {
        self.get_stream(tag).submitted_count += 1;
    }

    /// Returns whether it is the first commit of `tag`.
    pub fn record_commit(&mut self, tag: PaymentTag) -> bool {
        self.get_stream(tag).committed.insert_serial(tag.serial)
    }

    /// Records that `payment` took effect at `height`. Call it once per payment.
    pub fn record_outcome(&mut self, payment: &PaymentRecord, height: u64, verdict: Verdict) {
        let serial = payment.tag.serial;
        let stream = self.get_stream(payment.tag);
        match verdict.is_success() {
            true => stream.settled.insert_serial(serial),
            false => stream.rejected.insert_serial(serial),
        };
        let bucket_index = (serial / BUCKET_SIZE) as usize;
        if bucket_index >= stream.outcomes.len() {
            (stream.outcomes).resize(bucket_index + 1, OutcomeDigest::default());
        }
        let fields = [payment.compute_checksum(), height, verdict as u64];
        let digest = &mut stream.outcomes[bucket_index];
        digest.count += 1;
        digest.checksum = (digest.checksum).wrapping_add(fields.into_iter().fold(0, mix_field));
    }

    pub fn build_history(&self, approximation: Approximation) -> Vec<StreamHistory> {
        (self.streams.iter())
            .map(|(&(process, class), stream)| StreamHistory {
                process,
                class,
                submitted_count: stream.submitted_count,
                committed: stream.committed.build_ranges(approximation),
                settled: stream.settled.build_ranges(approximation),
                rejected: stream.rejected.build_ranges(approximation),
                outcomes: stream.outcomes.clone(),
            })
            .collect()
    }
}

/// One SplitMix64 step. It is a bijection in `field`, so any single changed field changes the result.
pub(super) fn mix_field(state: u64, field: u64) -> u64 {
    let mut value = (state ^ field).wrapping_add(0x9e37_79b9_7f4a_7c15);
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
