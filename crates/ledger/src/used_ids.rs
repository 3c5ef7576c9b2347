//! The claims on payment ids that execution needs.

use vatrena_types::{Day, Digest, IdDigest, IdMask, PublicKey, Rules, Transaction};

use crate::IndexedMap;

/// What is known about all claims on one id that are in force.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IdClaim {
    /// The latest of their dates.
    pub date: Day,
    /// Whether a transaction of a version below 6 made one of them.
    pub is_legacy: bool,
}

/// Claims that are in force. There are too many for memory, so the ledger's caller stores them. For each
/// block, it passes in at least those on the [digests](Transaction::iter_probed_digests) at hand whose
/// date is not before the block's horizon, and no older one.
#[derive(Debug, Clone, Default)]
pub struct UsedIds {
    claims: IndexedMap<IdDigest, IdClaim>,
    /// Without such a claim, execution skips the legacy digests. Under protocol version 2, that changes the
    /// outcome of a UETR that version 6 claims as text, so every replay must load the same claims together.
    has_legacy_claim: bool,
    /// By transaction id: the key that has approved it.
    approvers: foldhash::HashMap<Digest, PublicKey>,
}

impl UsedIds {
    #[inline]
    pub fn add_claim(&mut self, digest: IdDigest, claim: IdClaim) {
        if let Some(stored) = self.claims.insert_new(digest, claim) {
            stored.date = stored.date.max(claim.date);
            stored.is_legacy |= claim.is_legacy;
        }
        self.has_legacy_claim |= claim.is_legacy;
    }

    /// Records a result of [`Original::verify_certificate`](vatrena_types::Original::verify_certificate).
    pub fn add_valid_certificate(&mut self, digest: IdDigest) {
        self.add_claim(
            digest,
            IdClaim {
                date: Day::MAX,
                is_legacy: false,
            },
        );
    }

    /// Records a result of [`Approval::verify_named_key`](vatrena_types::Approval::verify_named_key).
    pub fn add_approver(&mut self, transaction_id: Digest, key: PublicKey) {
        self.approvers.insert(transaction_id, key);
    }

    pub(crate) fn get_approver(&self, transaction: &Transaction) -> Option<PublicKey> {
        self.approvers.get(&transaction.get_id()).copied()
    }

    pub fn clear_ids(&mut self) {
        self.approvers.clear();
        self.claims.clear_entries();
        self.has_legacy_claim = false;
    }

    #[inline]
    pub(crate) fn get_claim(&self, digest: IdDigest) -> Option<IdClaim> {
        self.claims.get_value(digest).copied()
    }

    #[inline]
    pub(crate) fn prefetch_claim(&self, digest: IdDigest) {
        self.claims.prefetch_key(digest);
    }

    /// Returns whether executing `transaction` in a block with `timestamp_ms` would make one of its ids last longer.
    pub fn is_renewal(&self, transaction: &Transaction, timestamp_ms: u64) -> bool {
        let date = transaction.compute_claim_date(timestamp_ms);
        let lasts_until_date = |&digest| {
            self.get_claim(digest)
                .is_some_and(|claim| claim.date >= date)
        };
        !transaction.get_id_digests().iter().all(lasts_until_date)
    }

    /// Returns whether `transaction`, which has expired, is a duplicate of an earlier date, which renews its ids and
    /// uses no further one.
    #[cold]
    pub(crate) fn renews_after_expiry(
        &self,
        transaction: &Transaction,
        rules: &Rules,
        timestamp_ms: u64,
    ) -> bool {
        rules.may_renew_after_expiry(transaction, timestamp_ms)
            && (transaction.get_id_digests().iter()).all(|&digest| self.get_claim(digest).is_some())
    }

    /// Returns the fields of `transaction` whose ids are used.
    #[inline]
    pub fn find_used_fields(&self, transaction: &Transaction, rules: &Rules) -> IdMask {
        let mut mask = IdMask::default();
        let mut probe_digest = |(field, digest)| {
            if let Some(claim) = self.get_claim(digest) {
                mask.insert_field(field, claim.is_legacy);
            }
        };
        transaction.iter_id_fields().for_each(&mut probe_digest);
        if rules.has_version_3() {
            (transaction.list_encoding_digests().into_iter()).for_each(&mut probe_digest);
        }
        if self.has_legacy_claim {
            transaction
                .list_legacy_digests(rules.has_version_3())
                .into_iter()
                .for_each(probe_digest);
        }
        mask
    }
}
