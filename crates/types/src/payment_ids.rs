//! The ids that a transaction claims, by field.

use crate::{Day, Digest, IdDigest, IdNamespace, PaymentHeader, Reference, Transaction};

/// A field of a transaction that holds an id. All three share one namespace.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum IdField {
    Uetr,
    /// The `TxId` of ISO 20022.
    Reference,
    /// The `InstrId` of ISO 20022.
    InstructionId,
}

impl IdField {
    pub const ALL: [Self; 3] = [Self::Uetr, Self::Reference, Self::InstructionId];
}

/// The fields of a [duplicate](crate::Outcome::Duplicate) whose ids were used.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct IdMask(u8);

impl IdMask {
    const LEGACY_BIT: u8 = 1 << 3;

    /// Bits 0 to 2 stand for [`IdField::ALL`], and bit 3 for [`Self::has_legacy_claim`].
    pub const fn from_bits(bits: u8) -> Option<Self> {
        if bits < 16 { Some(Self(bits)) } else { None }
    }

    pub const fn to_bits(self) -> u8 {
        self.0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains_field(self, field: IdField) -> bool {
        self.0 & 1 << field as u8 != 0
    }

    /// Returns whether a transaction of a version below 6 had one of the ids.
    pub fn has_legacy_claim(self) -> bool {
        self.0 & Self::LEGACY_BIT != 0
    }

    pub fn insert_field(&mut self, field: IdField, is_legacy_claim: bool) {
        self.0 |= 1 << field as u8 | if is_legacy_claim { Self::LEGACY_BIT } else { 0 };
    }
}

/// The digests of a transaction's ids. They are inline, which saves the executor a cache miss.
#[derive(Debug)]
pub(crate) struct ClaimedIds {
    /// The first `count` are the distinct digests.
    digests: [IdDigest; 3],
    count: u8,
    /// For each [`IdField`], the index of its digest.
    digest_indexes: [Option<u8>; 3],
    /// Whether a field has a UUID of another version than 4.
    has_nonstandard_uuid: bool,
}

impl ClaimedIds {
    /// Versions below 6 (`is_legacy`) claim a UUID in a text field as text.
    pub fn new(header: &PaymentHeader, is_legacy: bool) -> Self {
        let mut ids = Self {
            digests: [IdDigest(0); 3],
            count: 0,
            digest_indexes: [None; 3],
            has_nonstandard_uuid: header.uetr.is_some_and(|uetr| !uetr.is_standard()),
        };
        if let Some(uetr) = header.uetr {
            ids.insert_digest(
                IdField::Uetr,
                header
                    .namespace
                    .derive_digest(uetr.compute_digest(header.member)),
            );
        }
        for (field, text) in iter_text_ids(header) {
            let uuid = if is_legacy { None } else { text.parse_uuid() };
            ids.has_nonstandard_uuid |= uuid.is_some_and(|uuid| !uuid.is_standard());
            let digest = match uuid.filter(|uuid| uuid.is_standard()) {
                Some(uetr) => uetr.compute_digest(header.member),
                None => text.compute_digest(header.member),
            };
            ids.insert_digest(field, header.namespace.derive_digest(digest));
        }
        ids
    }

    fn insert_digest(&mut self, field: IdField, digest: IdDigest) {
        let index = self.get_digests().iter().position(|other| *other == digest);
        let index = index.map_or(self.count, |index| index as u8);
        self.digests[usize::from(index)] = digest;
        self.count = self.count.max(index + 1);
        self.digest_indexes[field as usize] = Some(index);
    }

    #[inline]
    pub fn get_digests(&self) -> &[IdDigest] {
        &self.digests[..usize::from(self.count)]
    }
}

fn iter_text_ids(header: &PaymentHeader) -> impl Iterator<Item = (IdField, &Reference)> {
    let fields = [
        (IdField::Reference, &header.reference),
        (IdField::InstructionId, &header.instruction_id),
    ];
    fields
        .into_iter()
        .filter_map(|(field, text)| Some((field, text.as_ref()?)))
}

fn list_encoding_digests(header: &PaymentHeader) -> Vec<(IdField, IdDigest)> {
    let texts = iter_text_ids(header).filter_map(|(field, text)| Some((field, text.parse_uuid()?)));
    let uuids = (header.uetr.map(|uetr| (IdField::Uetr, uetr)).into_iter()).chain(texts);
    let mut digests = Vec::new();
    for (field, uuid) in uuids.filter(|(_, uuid)| !uuid.is_standard()) {
        let encodings = uuid.list_reference_digests(header.member).into_iter();
        let encodings = encodings.chain([
            uuid.compute_digest(header.member),
            uuid.compute_alias_digest(header.member),
        ]);
        digests.extend(encodings.map(|digest| (field, header.namespace.derive_digest(digest))));
    }
    digests
}

fn list_alias_digests(header: &PaymentHeader) -> Vec<IdDigest> {
    let compute_alias = |(_, text): (_, &Reference)| {
        let uuid = text.parse_uuid()?;
        (!uuid.is_standard() && !uuid.has_common_encoding(text))
            .then(|| (header.namespace).derive_digest(uuid.compute_alias_digest(header.member)))
    };
    let mut digests = Vec::from_iter(iter_text_ids(header).filter_map(compute_alias));
    digests.dedup();
    digests
}

impl Transaction {
    /// Returns the distinct digests of the ids. If there is none, the transaction claims its sequence.
    #[inline]
    pub fn get_id_digests(&self) -> &[IdDigest] {
        self.get_claimed_ids().map_or(&[], ClaimedIds::get_digests)
    }

    #[inline]
    pub fn has_ids(&self) -> bool {
        !self.get_id_digests().is_empty()
    }

    /// Returns the digest that the transaction claims for `field`. Two fields can have the same one.
    #[inline]
    pub fn get_id_digest(&self, field: IdField) -> Option<IdDigest> {
        let ids = self.get_claimed_ids()?;
        Some(ids.digests[usize::from(ids.digest_indexes[field as usize]?)])
    }

    /// Iterates over the fields that have an id, each with its digest.
    #[inline]
    pub fn iter_id_fields(&self) -> impl Iterator<Item = (IdField, IdDigest)> {
        let fields = IdField::ALL.into_iter();
        fields.filter_map(|field| Some((field, self.get_id_digest(field)?)))
    }

    /// Lists the fields with a UUID, each with the digests under which a version below 6 may have claimed
    /// that as text: the field's own text and its common encodings. Unless `has_version_3`, a dated payment
    /// omits the encodings.
    pub fn list_legacy_digests(&self, has_version_3: bool) -> Vec<(IdField, IdDigest)> {
        let mut digests = Vec::new();
        let Some(header) = self
            .get_payment_header()
            .filter(|header| self.is_version_6() && header.namespace == IdNamespace::Payment)
        else {
            return digests;
        };
        let texts = iter_text_ids(header)
            .filter_map(|(field, text)| Some((field, text.parse_uetr()?, Some(text))));
        let uetr = header.uetr.map(|uetr| (IdField::Uetr, uetr, None));
        for (field, uuid, text) in uetr.into_iter().chain(texts) {
            digests.extend(text.map(|text| (field, text.compute_digest(header.member))));
            if has_version_3 || header.business_date.is_none() {
                digests.extend(
                    uuid.list_text_digests(header.member)
                        .map(|digest| (field, digest)),
                );
            }
        }
        digests
    }

    /// Lists the fields with a UUID of another version than 4, each with the digests of that as a UETR, in its
    /// common encodings and as an alias. Its claim depends on its encoding, so protocol version 3 probes all of these.
    #[inline]
    pub fn list_encoding_digests(&self) -> Vec<(IdField, IdDigest)> {
        (self.find_nonstandard_header()).map_or_else(Vec::new, list_encoding_digests)
    }

    /// Lists the digests that protocol version 3 claims besides [`Self::get_id_digests`]: an alias for each UUID of
    /// another version than 4 whose encoding [`Self::list_encoding_digests`] lacks, such as one in mixed case.
    #[inline]
    pub fn list_alias_digests(&self) -> Vec<IdDigest> {
        (self.find_nonstandard_header()).map_or_else(Vec::new, list_alias_digests)
    }

    /// Returns the header of a transaction of version 6 that has a UUID of another version than 4.
    #[inline]
    fn find_nonstandard_header(&self) -> Option<&PaymentHeader> {
        match self.get_claimed_ids()?.has_nonstandard_uuid && self.is_version_6() {
            true => self.get_payment_header(),
            false => None,
        }
    }

    /// Iterates over every digest whose claim makes the id of a field used.
    #[inline]
    pub fn iter_probed_digests(
        &self,
        has_version_3: bool,
    ) -> impl Iterator<Item = (IdField, IdDigest)> {
        self.iter_id_fields()
            .chain(self.list_legacy_digests(has_version_3))
            .chain(
                has_version_3
                    .then(|| self.list_encoding_digests())
                    .into_iter()
                    .flatten(),
            )
    }

    /// Returns whether `other`, of any version, claims the id in this transaction's `field`.
    pub fn shares_id(&self, field: IdField, other: &Self) -> bool {
        let aliases = other.list_alias_digests();
        self.iter_probed_digests(true).any(|(own_field, digest)| {
            own_field == field
                && (other.get_id_digests().contains(&digest) || aliases.contains(&digest))
        })
    }

    /// Returns whether both are of version 6, with the same namespace, member, id fields and business date.
    pub fn has_same_identity(&self, other: &Self) -> bool {
        let headers = self.get_payment_header().zip(other.get_payment_header());
        self.is_version_6()
            && other.is_version_6()
            && self.get_business_date() == other.get_business_date()
            && headers.is_some_and(|(own, other)| {
                (own.namespace, own.member, own.uetr) == (other.namespace, other.member, other.uetr)
                    && own.reference == other.reference
                    && own.instruction_id == other.instruction_id
            })
    }

    /// Returns a digest of what [`Self::has_same_identity`] compares. No id has it.
    pub fn compute_identity_digest(&self) -> IdDigest {
        let identity = self.get_payment_header().map(|header| {
            (
                header.namespace,
                header.member,
                header.uetr,
                &header.reference,
                &header.instruction_id,
                header.business_date,
            )
        });
        IdDigest::from_digest(Digest::hash_value("vatrena/6/payment-identity", &identity))
    }

    /// Returns the date under which a transaction of version 6 claims its ids in a block with
    /// `timestamp_ms`. No horizon ends the resendings of an undated payment, so its claims never expire.
    #[inline]
    pub fn compute_claim_date(&self, timestamp_ms: u64) -> Day {
        let today = Day::from_timestamp_ms(timestamp_ms);
        self.get_business_date()
            .map_or(Day::MAX, |date| date.max(today))
    }
}
