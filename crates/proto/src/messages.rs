//! The messages, client and server generated from `proto/vatrena/v1/ledger.proto`.

use std::{marker::PhantomData, sync::Arc, time::Duration};

use prost::Message;
use tonic::codec::{BufferSettings, Codec};
use tonic::codegen::http::HeaderMap;
use tonic_prost::{ProstDecoder, ProstEncoder};
use vatrena_types::{
    Certificate, Claim, FeedCursor, FeedPartition, FeedSubject, Height, PaymentId, ValidatorIndex,
    decode,
};

tonic::include_proto!("vatrena.v1");

/// The encoded `FileDescriptorSet` of `ledger.proto`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Metadata key of every response of a node that is past epoch 0.
pub const EPOCH_KEY: &str = "vatrena-epoch";

/// Metadata key of every response of a node that has applied a recovery. Its value is the number of the last one.
pub const RECOVERY_KEY: &str = "vatrena-recovery";

/// Metadata key of `Submit` that names the stream's certificate group.
pub const CERTIFICATE_GROUP_KEY: &str = "certificate-group-bin";

/// The value of [`CERTIFICATE_GROUP_KEY`].
pub type CertificateGroupId = [u8; 16];

/// The most names in one call of `GetAccountMembers`.
pub const MAX_ACCOUNT_MEMBER_NAMES: usize = 2_048;

/// A client group, and a node for each credential, refuses new reads while one has been queued this long. A
/// longer queue would start each read just before its timeout, and complete none.
pub const MAX_READ_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// Returns the number that a node states under `key` in the `headers` of a response, or 0.
pub fn parse_stated_number(headers: &HeaderMap, key: &str) -> u64 {
    let number = headers
        .get(key)
        .and_then(|text| text.to_str().ok()?.parse().ok());
    number.unwrap_or(0)
}

/// The largest `stripe_count` of a [`ReadLogRequest`].
pub const MAX_STRIPE_COUNT: u32 = 16;

impl ReadLogRequest {
    /// Returns the index of the stripe that has the batch at `position` of the block at `height`.
    pub fn get_batch_stripe(&self, height: Height, position: usize) -> u32 {
        (height.0.wrapping_add(position as u64) % u64::from(self.stripe_count.max(1))) as u32
    }
}

impl KnownCertificates {
    /// Removes the signatures from `certificate`, which is of `height`, if the client holds it.
    pub fn omit_signatures<T: Clone>(self, height: Height, certificate: &mut Arc<Certificate<T>>) {
        let bit_index = self.highest_height.checked_sub(height.0);
        if bit_index.is_some_and(|index| {
            index < u64::from(u64::BITS) && (self.height_mask >> index) & 1 == 1
        }) {
            *certificate = Arc::new(Certificate {
                statement: certificate.statement.clone(),
                signatures: Vec::new(),
            });
        }
    }
}

/// Initial size of each stream's encode and decode buffer. With tonic's default of 8 KiB, 15,000
/// connections would cycle through 240 MB of buffers.
const CODEC_BUFFER_BYTES: usize = 1024;

/// Ready messages are joined into one HTTP/2 data frame up to this size.
const CODEC_FLUSH_BYTES: usize = 32 * 1024;

/// The Protobuf codec, with buffers sized for many mostly idle streams.
pub struct SmallBufferCodec<Sent, Received>(PhantomData<(Sent, Received)>);

impl<Sent, Received> Default for SmallBufferCodec<Sent, Received> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Sent, Received> Codec for SmallBufferCodec<Sent, Received>
where
    Sent: Message + Send + 'static,
    Received: Message + Default + Send + 'static,
{
    type Encode = Sent;
    type Decode = Received;
    type Encoder = ProstEncoder<Sent>;
    type Decoder = ProstDecoder<Received>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(BufferSettings::new(CODEC_BUFFER_BYTES, CODEC_FLUSH_BYTES))
    }

    fn decoder(&mut self) -> Self::Decoder {
        ProstDecoder::new(BufferSettings::new(CODEC_BUFFER_BYTES, CODEC_FLUSH_BYTES))
    }
}

impl GetSettlementRequest {
    pub fn from_claim(claim: &Claim, minimum_height: u64) -> Self {
        let mut request = Self {
            minimum_height,
            ..Self::default()
        };
        match claim {
            Claim::Sequence { payer, sequence } => {
                (request.payer, request.sequence) = (payer.to_string(), *sequence)
            }
            Claim::FollowUp {
                kind,
                transaction_id,
            } => {
                request.follow_up = Some(*kind as u32);
                request.transaction_id = transaction_id.0.to_vec().into();
            }
            Claim::Payment { member, id } | Claim::Namespaced { member, id, .. } => {
                if let Claim::Namespaced { namespace, .. } = claim {
                    request.namespace = *namespace as u32;
                }
                request.member = (*member).into();
                match id {
                    PaymentId::Uetr(uetr) => request.uetr = uetr.to_string(),
                    PaymentId::Reference(reference) => request.reference = reference.to_string(),
                }
            }
        }
        request
    }

    /// Returns the requested claim, or the reason why the fields name none.
    pub fn parse_claim(&self) -> Result<Claim, String> {
        let member = u16::try_from(self.member)
            .map(ValidatorIndex)
            .map_err(|_| format!("member {} is out of range", self.member))?;
        if let Some(tag) = self.follow_up {
            return Ok(Claim::FollowUp {
                kind: parse_tag("follow_up", tag)?,
                transaction_id: decode(&self.transaction_id)
                    .map_err(|error| format!("transaction_id: {error}"))?,
            });
        }
        let namespace = parse_tag("namespace", self.namespace)?;
        let create_claim = |id| Claim::from_id(namespace, member, id);
        match (&*self.payer, &*self.uetr, &*self.reference) {
            (payer, "", "") => payer.parse().map(|payer| Claim::Sequence {
                payer,
                sequence: self.sequence,
            }),
            ("", uetr, "") => uetr.parse().map(PaymentId::Uetr).map(create_claim),
            ("", "", reference) => reference
                .parse()
                .map(PaymentId::Reference)
                .map(create_claim),
            _ => return Err("expected only one of payer, uetr and reference".to_owned()),
        }
        .map_err(|error| error.to_string())
    }
}

/// Returns the variant with `tag` of an enum without fields.
fn parse_tag<T: borsh::BorshDeserialize>(field_name: &str, tag: u32) -> Result<T, String> {
    let variant = u8::try_from(tag).ok().and_then(|tag| decode(&[tag]).ok());
    variant.ok_or_else(|| format!("{field_name} {tag} is out of range"))
}

impl GetFeedRequest {
    pub fn from_subject(subject: FeedSubject) -> Self {
        let partition = subject.get_partition();
        let subject = match subject {
            FeedSubject::Member(member) | FeedSubject::Partition(member, _) => {
                get_feed_request::Subject::Member(member.into())
            }
            FeedSubject::Account(name) => get_feed_request::Subject::Account(name.to_string()),
        };
        Self {
            subject: Some(subject),
            partition_index: partition.get_index().into(),
            partition_count: partition.get_count().into(),
            ..Self::default()
        }
    }

    /// Returns the requested feed, or the reason why the fields name none.
    pub fn parse_subject(&self) -> Result<FeedSubject, String> {
        let partition = FeedPartition::new(self.partition_index, self.partition_count.max(1))
            .map_err(|error| error.to_string())?;
        match &self.subject {
            Some(get_feed_request::Subject::Member(member)) => (u16::try_from(*member))
                .map(|index| FeedSubject::from_partition(ValidatorIndex(index), partition))
                .map_err(|_| format!("member {member} is out of range")),
            Some(get_feed_request::Subject::Account(name)) if partition != FeedPartition::WHOLE => {
                Err(format!(
                    "the feed of account {name:?} has no partition {partition}; only a member's feed has partitions"
                ))
            }
            Some(get_feed_request::Subject::Account(name)) => (name.parse())
                .map(FeedSubject::Account)
                .map_err(|error| error.to_string()),
            None => Err("expected one of member and account".to_owned()),
        }
    }

    /// Returns the lowest height at which a node may answer.
    pub fn get_minimum_height(&self) -> Height {
        let start = FeedCursor::from(self.start.unwrap_or_default());
        let needs_start_block = self.waits || start > FeedCursor::from_height(start.height);
        let start_height = start.height.saturating_sub(u64::from(!needs_start_block));
        start_height.max(Height(self.minimum_height.max(1)))
    }
}

impl From<FeedCursor> for Cursor {
    fn from(cursor: FeedCursor) -> Self {
        Self {
            height: cursor.height.0,
            batch_index: cursor.batch_index,
            transaction_index: cursor.transaction_index,
        }
    }
}

impl From<Cursor> for FeedCursor {
    fn from(cursor: Cursor) -> Self {
        Self {
            height: Height(cursor.height),
            batch_index: cursor.batch_index,
            transaction_index: cursor.transaction_index,
        }
    }
}
