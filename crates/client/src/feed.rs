//! Feeds that are verified to be complete.
//!
//! Each entry has its settlement proof, which also fixes its position in the log. q validators sign
//! the digest of a page's positions, so a node can neither omit nor add an entry.

use std::{sync::Arc, time::Duration};

use tokio::time::Instant;
use vatrena_types::{
    Assertion, AssertionCertificate, Certificate, FeedCursor, FeedSubject, Height,
    MAX_FEED_PAGE_BYTES, MAX_FEED_PAGE_RANGES, Operation, Outcome, Predicate, ResultCertificate,
    SettlementProof, SettlementReceipt, Transaction, TransactionError, ValidatorIndex,
    ValidatorSet, decode, verify_signatures,
};

use crate::{
    Client, NodeError, NodeIndex, ReadError,
    clock::get_unix_time_ms,
    context::GroupContext,
    proto::{FeedRange, GetFeedRequest, GetFeedResponse, Settlement},
    reads::{Answer, Purpose},
    transport::RpcClient,
};

/// A correct node answers within this time, even on an idle network, and with a block that is no older.
const PAGE_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Hedges share the reader's link with the calls before them, so each asks for a smaller page, down to this.
const MIN_PAGE_BYTES: u32 = 8 << 10;
/// A node's rate for reads grows only while it is used. So a reader that is behind stays at one node for
/// this long, if each page has entries of [`LARGE_PAGE_BYTES`].
const CATCH_UP_DURATION: Duration = Duration::from_secs(20);
const LARGE_PAGE_BYTES: usize = 16 << 10;
/// Other tasks run after this many entries have been verified.
const VERIFICATION_GROUP_COUNT: usize = 128;

/// All entries of a feed between two cursors.
#[derive(Debug, Clone)]
pub struct FeedPage {
    /// In log order. They include the subject's own rejected transactions, and operations other than payments.
    pub entries: Vec<SettlementReceipt>,
    /// Where the feed continues. Store it together with the effects of `entries`.
    pub next_cursor: FeedCursor,
    /// On consecutive ranges. They show that `entries` is complete.
    certificates: Vec<AssertionCertificate>,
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

    /// Returns the certificates that show the page to be complete, one per range of it.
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
        self.next_cursor.height > self.get_last_assertion().height
    }
}

/// Returns consecutive pages of one feed. After an error or a cancellation, it resumes at the same cursor.
pub struct FeedReader {
    client: Client,
    subject: FeedSubject,
    cursor: FeedCursor,
    purpose: Purpose,
    /// The size of a page that the link is expected to deliver before a hedge.
    max_page_bytes: u32,
    /// Since when the present node has served no current page.
    behind_since: Option<Instant>,
}

impl Client {
    /// Returns a reader of the feed of `subject`, from `cursor` on. The default cursor is the start of the
    /// log. The credential needs `read-all`, or `read-own` for its member and that member's accounts.
    pub fn read_feed(&self, subject: FeedSubject, cursor: FeedCursor) -> FeedReader {
        FeedReader {
            client: self.clone(),
            subject,
            cursor,
            purpose: Purpose::FirstPage,
            max_page_bytes: MAX_FEED_PAGE_BYTES as u32,
            behind_since: None,
        }
    }
}

impl FeedReader {
    /// Returns the position at which the next page starts.
    pub fn get_cursor(&self) -> FeedCursor {
        self.cursor
    }

    /// Returns the next entries that have settled. Even a page before the head may have none. A page at
    /// the head includes every block that [`Client::get_account`] would.
    pub async fn read_page(&mut self) -> Result<FeedPage, ReadError> {
        self.request_page(false).await
    }

    /// Like [`Self::read_page`], but waits for an entry. After about a second without one, it returns an
    /// empty page with a later cursor. A faulty node can defer the newest entries to a later page.
    pub async fn wait_for_page(&mut self) -> Result<FeedPage, ReadError> {
        self.request_page(true).await
    }

    async fn request_page(&mut self, waits: bool) -> Result<FeedPage, ReadError> {
        let (client, subject, start) = (&self.client, self.subject, self.cursor);
        let context = &client.get_group().context;
        let deadline = client.compute_deadline();
        let minimum_height = match waits {
            true => client.get_high_water_mark(),
            false => client.find_current_height(deadline).await?,
        };
        let request = &GetFeedRequest {
            start: Some(start.into()),
            minimum_height,
            waits,
            ..GetFeedRequest::from_subject(subject)
        };
        let freshness = client.get_freshness(request.get_minimum_height().0);
        let (started_at, max_page_bytes) = (Instant::now(), self.max_page_bytes);
        let ask_node = |validator_index, rpc_client: RpcClient| async move {
            let max_bytes = reduce_page_bytes(max_page_bytes, started_at.elapsed());
            let request = GetFeedRequest {
                max_bytes,
                ..request.clone()
            };
            let mut rpc_client = rpc_client.max_decoding_message_size(MAX_FEED_PAGE_BYTES);
            let response = rpc_client.get_feed(request).await?.into_inner();
            let entry_sizes =
                (response.entries.iter()).map(|entry| entry.transaction.len() + entry.proof.len());
            let is_large = entry_sizes.sum::<usize>() >= LARGE_PAGE_BYTES;
            let page = verify_page(context, subject, start, response, validator_index).await?;
            let assertion = page.get_last_assertion();
            freshness.check_block(assertion.height, assertion.timestamp_ms)?;
            Ok(Answer::Proven((page, max_bytes, is_large)))
        };
        let page = client.ask_nodes(deadline, PAGE_HEDGE_DELAY, self.purpose, ask_node);
        let answer = page.await.inspect_err(|_| {
            self.max_page_bytes = reduce_page_bytes(max_page_bytes, started_at.elapsed());
        })?;
        let (page, max_bytes, is_large) =
            answer.into_option().expect("the call reports no absence");
        // Latency alone delays every call alike, so only a smaller page that arrives first shows a slow link.
        self.max_page_bytes = match max_bytes < max_page_bytes {
            true => max_bytes,
            false => (2 * max_bytes).min(MAX_FEED_PAGE_BYTES as u32),
        };
        client.raise_high_water_mark(page.get_last_assertion().height);
        self.cursor = page.next_cursor;
        // A node could hold a reader back with short or old pages, so it keeps one only for a bounded time.
        let age_ms = get_unix_time_ms().saturating_sub(page.get_last_assertion().timestamp_ms);
        let is_current = page.is_at_head() && Duration::from_millis(age_ms) < PAGE_HEDGE_DELAY;
        let (group, previous_node) = (client.get_group(), page.validator_index);
        let behind_since = self.behind_since.unwrap_or(started_at);
        let is_catching_up =
            !page.is_at_head() && is_large && behind_since.elapsed() < CATCH_UP_DURATION;
        self.behind_since = is_catching_up.then_some(behind_since);
        let avoided_nodes = match self.purpose {
            _ if is_current || group.iter_nodes().len() == 1 => ValidatorSet::default(),
            Purpose::NextPage {
                mut avoided_nodes, ..
            } if is_catching_up => {
                avoided_nodes.remove(ValidatorIndex(previous_node));
                avoided_nodes
            }
            _ if is_catching_up => ValidatorSet::default(),
            Purpose::NextPage { avoided_nodes, .. } => {
                avoid_node(avoided_nodes, previous_node, group.get_witness_count())
            }
            _ => ValidatorSet::from_iter([ValidatorIndex(previous_node)]),
        };
        self.purpose = Purpose::NextPage {
            previous_node,
            avoided_nodes,
        };
        Ok(page)
    }
}

/// Returns an eighth of `page_bytes` for each hedge delay in `elapsed`.
fn reduce_page_bytes(page_bytes: u32, elapsed: Duration) -> u32 {
    let hedge_count = elapsed.div_duration_f32(PAGE_HEDGE_DELAY) as u32;
    (page_bytes.unbounded_shr(hedge_count.saturating_mul(3))).max(MIN_PAGE_BYTES)
}

/// Adds `node` to `avoided_nodes`, and starts anew once `witness_count` nodes, of which one is honest,
/// have each served a page. If only the last one were avoided, two faulty nodes could alternate.
fn avoid_node(
    mut avoided_nodes: ValidatorSet,
    node: NodeIndex,
    witness_count: usize,
) -> ValidatorSet {
    if avoided_nodes.len() + 1 >= witness_count {
        avoided_nodes = ValidatorSet::default();
    }
    avoided_nodes.insert(ValidatorIndex(node));
    avoided_nodes
}

async fn verify_page(
    context: &GroupContext,
    subject: FeedSubject,
    start: FeedCursor,
    response: GetFeedResponse,
    validator_index: NodeIndex,
) -> Result<FeedPage, NodeError> {
    let proofs = (response.entries.iter())
        .map(|entry| decode(&entry.proof))
        .collect::<Result<Vec<SettlementProof>, _>>()?;
    let (certificates, end) = verify_ranges(context, subject, start, &response.ranges, &proofs)?;
    let mut page = FeedPage {
        entries: Vec::with_capacity(proofs.len()),
        next_cursor: end,
        certificates,
        validator_index,
    };
    if proofs.is_empty() && !page.is_at_head() && end.height <= start.height {
        return Err(NodeError::create_invalid_answer(format!(
            "an empty page ends at {end}, expected the end of block {} or of a later one",
            start.height
        )));
    }
    let mut proofs = proofs.into_iter();
    for group in response.entries.chunks(VERIFICATION_GROUP_COUNT) {
        let group_start = page.entries.len();
        for (entry, proof) in group.iter().zip(&mut proofs) {
            let previous_certificate = page.entries.last().map(|last| &last.certificate);
            let receipt = check_entry(context, entry, proof, previous_certificate)?;
            page.entries.push(receipt);
        }
        // A proof covers only the id, and a receipt with another signature would fail offline.
        let checks: Vec<_> = (page.entries[group_start..].iter())
            .map(|entry| entry.transaction.get_signature_check())
            .collect();
        if !verify_signatures(&checks) {
            return Err(TransactionError::InvalidSignature.into());
        }
        tokio::task::yield_now().await;
    }
    Ok(page)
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

/// Checks everything but the signature of the transaction.
fn check_entry(
    context: &GroupContext,
    entry: &Settlement,
    proof: SettlementProof,
    previous_certificate: Option<&Arc<ResultCertificate>>,
) -> Result<SettlementReceipt, NodeError> {
    let transaction = Transaction::decode(entry.transaction.clone())?;
    proof.check_outcome(&transaction.get_id())?;
    let certificate = match previous_certificate {
        Some(certificate) if certificate.statement == proof.header => certificate.clone(),
        _ => (context.result_certificates).verify_encoded(&proof.header, &entry.certificate)?,
    };
    Ok(SettlementReceipt {
        transaction,
        proof,
        certificate,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faulty_nodes_cannot_serve_every_short_page() {
        const FAULT_LIMIT: u16 = 3;
        let mut avoided_nodes = ValidatorSet::default();
        // The faulty nodes have the lowest indexes, and the client ranks them first.
        let nodes = (0..20).map(|_| {
            let is_candidate = |&node: &NodeIndex| !avoided_nodes.contains(ValidatorIndex(node));
            let node = (0..=2 * FAULT_LIMIT).find(is_candidate).unwrap();
            avoided_nodes = avoid_node(avoided_nodes, node, usize::from(FAULT_LIMIT) + 1);
            node
        });
        for window in Vec::from_iter(nodes).windows(2 * usize::from(FAULT_LIMIT)) {
            assert!(window.iter().any(|&node| node >= FAULT_LIMIT), "{window:?}");
        }
    }
}
