//! One page of a feed, and its verification.

use std::sync::Arc;

use vatrena_types::{
    Assertion, AssertionCertificate, Certificate, FeedCursor, FeedSubject, Height,
    MAX_FEED_PAGE_RANGES, Operation, Outcome, Predicate, ResultCertificate, SavedCursor,
    SettlementProof, SettlementReceipt, Transaction, TransactionError, decode, verify_signatures,
};

use crate::{
    NodeError, NodeIndex,
    context::GroupContext,
    proto::{FeedRange, GetFeedResponse, Settlement},
};

/// One task verifies this many entries, so a large page uses several threads.
const VERIFICATION_GROUP_COUNT: usize = 128;

/// The bytes of a transaction and its unchecked proof, with the verified certificate of the proof's header.
type CertifiedEntry = (bytes::Bytes, SettlementProof, Arc<ResultCertificate>);

/// All entries of a feed between two cursors.
#[derive(Debug, Clone)]
pub struct FeedPage {
    /// In log order. They include the subject's own rejected transactions, and operations other than payments.
    pub entries: Vec<SettlementReceipt>,
    /// Where the feed continues. Store it together with the effects of `entries`.
    pub next_cursor: SavedCursor,
    /// On consecutive ranges. They show that `entries` is complete.
    pub(super) certificates: Vec<AssertionCertificate>,
    /// Whether the page may lack a block that the caller must see, such as one that the client has verified.
    pub(super) is_superseded: bool,
    /// The node that delivered the page.
    pub validator_index: NodeIndex,
}

impl FeedPage {
    /// Iterates over the entries that are payments and have moved money.
    pub fn iter_settled_payments(&self) -> impl Iterator<Item = &SettlementReceipt> {
        self.entries.iter().filter(|entry| {
            entry.proof.outcome == Outcome::Settled
                && matches!(
                    entry.transaction.get_body().operation,
                    Operation::Pay { .. } | Operation::Reserve { .. } | Operation::Return { .. }
                )
        })
    }

    /// Returns the certificates that show the page to be complete, one per range of it. If the reader has divided a
    /// node's page because of large payloads, each part has the certificates of the whole. The first page of
    /// another node may be such a part too.
    pub fn get_certificates(&self) -> &[AssertionCertificate] {
        &self.certificates
    }

    /// Returns the last range's assertion. It has the height and the timestamp of the node's newest block.
    pub fn get_last_assertion(&self) -> &Assertion {
        &self
            .certificates
            .last()
            .expect("a page has a range")
            .statement
    }

    /// Returns whether the page reaches the end of a current block, so that the reader has caught up.
    pub fn is_at_head(&self) -> bool {
        self.is_at_node_head() && !self.is_superseded
    }

    pub(super) fn is_at_node_head(&self) -> bool {
        self.next_cursor.height > self.get_last_assertion().height
    }

    /// Returns the timestamp of the node's newest block, if the page reaches the end of that.
    pub(super) fn get_head_timestamp_ms(&self) -> Option<u64> {
        (self.is_at_node_head()).then(|| self.get_last_assertion().timestamp_ms)
    }

    pub(super) fn count_transaction_bytes(&self) -> usize {
        let transactions = self.entries.iter().map(|entry| &entry.transaction);
        transactions
            .map(|transaction| transaction.get_bytes().len())
            .sum()
    }

    /// Appends the page that follows this one.
    pub(super) fn append_page(&mut self, page: Self) {
        self.entries.extend(page.entries);
        self.certificates.extend(page.certificates);
        self.next_cursor = page.next_cursor;
    }
}

pub(super) async fn verify_page(
    context: &Arc<GroupContext>,
    (subject, checks_signatures): (FeedSubject, bool),
    start: FeedCursor,
    response: GetFeedResponse,
    validator_index: NodeIndex,
) -> Result<FeedPage, NodeError> {
    let proofs = response.decode_proofs().map_err(NodeError::InvalidAnswer)?;
    let (certificates, end) = verify_ranges(context, subject, start, &response.ranges, &proofs)?;
    let mut page = FeedPage {
        entries: Vec::with_capacity(proofs.len()),
        next_cursor: context.get_genesis().save_cursor(end),
        certificates,
        is_superseded: false,
        validator_index,
    };
    if proofs.is_empty() && !page.is_at_head() && end.height <= start.height {
        return Err(NodeError::create_invalid_answer(format!(
            "an empty page ends at {end}, expected the end of block {} or of a later one",
            start.height
        )));
    }
    let mut entries = verify_certificates(context, response.entries, proofs)?.into_iter();
    let mut groups = std::iter::from_fn(|| {
        let group = Vec::from_iter(entries.by_ref().take(VERIFICATION_GROUP_COUNT));
        (!group.is_empty()).then_some(group)
    });
    let first_group = groups.next().unwrap_or_default();
    let tasks = Vec::from_iter(
        groups.map(|group| tokio::spawn(async move { verify_entries(group, checks_signatures) })),
    );
    page.entries
        .extend(verify_entries(first_group, checks_signatures)?);
    for task in tasks {
        page.entries
            .extend(task.await.unwrap_or(Err(NodeError::NoAnswer))?);
    }
    Ok(page)
}

/// Only the first entry of a block needs to have its certificate.
fn verify_certificates(
    context: &GroupContext,
    entries: Vec<Settlement>,
    proofs: Vec<SettlementProof>,
) -> Result<Vec<CertifiedEntry>, NodeError> {
    let mut certified = Vec::<CertifiedEntry>::with_capacity(entries.len());
    for (entry, proof) in entries.into_iter().zip(proofs) {
        let certificate = match certified.last() {
            Some((.., certificate)) if certificate.statement == proof.header => certificate.clone(),
            _ => context
                .result_certificates
                .verify_encoded(&proof.header, &entry.certificate)?,
        };
        certified.push((entry.transaction, proof, certificate));
    }
    Ok(certified)
}

fn verify_entries(
    entries: Vec<CertifiedEntry>,
    checks_signatures: bool,
) -> Result<Vec<SettlementReceipt>, NodeError> {
    let mut receipts = Vec::with_capacity(entries.len());
    for (bytes, proof, certificate) in entries {
        let transaction = Transaction::decode(bytes)?;
        proof.check_outcome(&transaction.get_id())?;
        receipts.push(SettlementReceipt {
            transaction,
            proof,
            certificate,
        });
    }
    // A proof covers only the id, and a receipt with another signature would fail offline.
    let checks = Vec::from_iter(
        receipts
            .iter()
            .filter(|_| checks_signatures)
            .map(|receipt| receipt.transaction.get_signature_check()),
    );
    match checks.is_empty() || verify_signatures(&checks) {
        true => Ok(receipts),
        false => Err(TransactionError::InvalidSignature.into()),
    }
}

/// Checks that `ranges` have exactly the entries of `proofs`. Returns their certificates and their end.
fn verify_ranges(
    context: &GroupContext,
    subject: FeedSubject,
    mut start: FeedCursor,
    ranges: &[FeedRange],
    mut proofs: &[SettlementProof],
) -> Result<(Vec<AssertionCertificate>, FeedCursor), NodeError> {
    if !(1..=MAX_FEED_PAGE_RANGES).contains(&ranges.len()) {
        return Err(NodeError::create_invalid_answer(format!(
            "the page has {} ranges, expected 1 to {MAX_FEED_PAGE_RANGES}",
            ranges.len()
        )));
    }
    let (mut certificates, committee) = (Vec::new(), context.get_committee());
    for range in ranges {
        let end = FeedCursor::from(range.end.unwrap_or_default());
        let is_last = certificates.len() + 1 == ranges.len();
        let positions: Vec<_> = (proofs.iter().map(FeedCursor::from_proof))
            .take_while(|&position| is_last || position < end)
            .collect();
        let entry_count = positions.len();
        // Entries of one height may have different certificates, so each distinct header counts.
        let headers = proofs[..entry_count].iter().map(|proof| proof.header);
        let mut results =
            Vec::from_iter(headers.filter(|header| header.height < committee.get_first_height()));
        results.dedup();
        let positions_digest = FeedCursor::hash_entries(&positions, &results);
        let certificate = Certificate {
            statement: Assertion {
                height: Height(range.height),
                timestamp_ms: range.timestamp_ms,
                predicate: Predicate::FeedRange {
                    subject,
                    start,
                    end,
                    positions_digest,
                },
            },
            signatures: decode(&range.signatures)?,
        };
        (certificate.verify_quorum(committee)).map_err(|error| {
            NodeError::create_invalid_answer(format!(
                "the {entry_count} entries of {subject} from {start} to {end} are not certified as complete: {error}"
            ))
        })?;
        certificates.push(certificate);
        (start, proofs) = (end, &proofs[entry_count..]);
    }
    Ok((certificates, start))
}
