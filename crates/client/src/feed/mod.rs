//! Feeds that are verified to be complete.
//!
//! Each entry has its settlement proof, which also fixes its position in the log. q validators sign
//! the digest of a page's positions, so a node can neither omit nor add an entry.

mod decoding;
mod hedges;
mod page;
mod stream;

use std::time::Duration;

use tokio::time::{Instant, timeout};
use vatrena_types::{
    FeedCursor, FeedSubject, Height, MAX_FEED_PAGE_BYTES, SavedCursor, ValidatorIndex, ValidatorSet,
};

pub use self::page::FeedPage;
use self::{decoding::UndecodedPage, hedges::StreamHedges, page::verify_page, stream::FeedStream};
use crate::{
    Client, ClientGroup, NodeError, NodeIndex, ReadError,
    clock::get_unix_time_ms,
    proto::{GetFeedRequest, GetFeedResponse},
    reads::{Answer, Freshness, Purpose},
    transport::RpcClient,
};

/// A correct node answers within this time, even on an idle network, and with a block that is no older.
const PAGE_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Hedges share the reader's link with the calls before them, so each asks for a smaller page, down to this.
const MIN_PAGE_BYTES: u32 = 8 << 10;
/// A node's rate for reads grows only while it is used. So a reader that is behind stays at one node for some
/// time, if each page has transactions of [`LARGE_PAGE_BYTES`]. That time begins well below the timeout of an instant
/// payment, since the node may be the cause, and doubles with each node that does not bring the reader to the head.
const MIN_CATCH_UP_DURATION: Duration = Duration::from_secs(2);
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(20);
const LARGE_PAGE_BYTES: usize = 8 << 10;

/// Returns consecutive pages of one feed. After an error or a cancellation, it resumes at the same cursor.
pub struct FeedReader {
    client: Client,
    subject: FeedSubject,
    checks_signatures: bool,
    decrypts_entries: bool,
    cursor: SavedCursor,
    purpose: Purpose,
    /// The size of a page that the link is expected to deliver before a hedge.
    max_page_bytes: u32,
    /// Since when the present node has served no current page.
    behind_since: Option<Instant>,
    catch_up_duration: Duration,
    /// It continues at `cursor`.
    stream: Option<FeedStream>,
    /// It has streams only beside `stream`.
    hedges: StreamHedges,
    /// It ends at `cursor`.
    undecoded: Option<UndecodedPage>,
}

impl Client {
    /// Returns a reader of the feed of `subject`, from `cursor` on. The default cursor is the start of the
    /// log. The credential needs `read-all`, or `read-own` for its member and that member's accounts.
    /// If a recovery may have abandoned the block of `cursor`, each read fails with [`NodeError::StaleCursor`].
    pub fn read_feed(&self, subject: FeedSubject, cursor: SavedCursor) -> FeedReader {
        FeedReader {
            client: self.clone(),
            subject,
            checks_signatures: true,
            decrypts_entries: true,
            cursor,
            purpose: Purpose::FirstPage,
            max_page_bytes: MAX_FEED_PAGE_BYTES as u32,
            behind_since: None,
            catch_up_duration: MIN_CATCH_UP_DURATION,
            stream: None,
            hedges: StreamHedges::default(),
            undecoded: None,
        }
    }

    /// Returns the cursor that skips every block that was committed when the call began.
    pub async fn get_latest_cursor(&self) -> Result<SavedCursor, ReadError> {
        let height = self.find_current_height(self.compute_deadline()).await?;
        let position = FeedCursor::from_height(Height(height + 1));
        Ok(self.get_group().get_genesis().save_cursor(position))
    }
}

impl ClientGroup {
    /// Verifies `response`, the page of `subject` from `start` on that `node` has served, as a [`FeedReader`] does.
    /// It neither checks the page's age nor decrypts its entries.
    pub async fn verify_feed_page(
        &self,
        (subject, start): (FeedSubject, FeedCursor),
        response: GetFeedResponse,
        node: NodeIndex,
    ) -> Result<FeedPage, NodeError> {
        verify_page(&self.context, (subject, true), start, response, node).await
    }
}

impl FeedReader {
    /// Skips the check of the entries' own signatures. Their contents and outcomes are proven all the same, since a
    /// quorum has executed them. But a node can replace a signature, so such an entry may fail as an offline receipt.
    #[must_use]
    pub fn without_signature_checks(self) -> Self {
        Self {
            checks_signatures: false,
            ..self
        }
    }

    /// Leaves the payloads encrypted, for a caller that needs only some; see [`ClientGroup::decrypt_entry`].
    #[must_use]
    pub fn without_decryption(self) -> Self {
        Self {
            decrypts_entries: false,
            ..self
        }
    }

    /// Returns the position at which the next page starts.
    pub fn get_cursor(&self) -> SavedCursor {
        self.undecoded
            .as_ref()
            .map_or(self.cursor, |page| page.start)
    }

    /// Returns the next entries that have settled. Even a page before the head may have none. A page at
    /// the head includes every block that [`Client::get_account`] would.
    pub async fn read_page(&mut self) -> Result<FeedPage, ReadError> {
        self.decode_next_page(false).await
    }

    /// Like [`Self::read_page`], but waits for an entry. After about a second without one, it returns an
    /// empty page with a later cursor. A faulty node can defer the newest entries to a later page.
    ///
    /// The reader keeps a stream open, and receives and verifies a few pages ahead of the calls. While those
    /// are late, it opens a second stream, and moves to that node if it is ahead.
    pub async fn wait_for_page(&mut self) -> Result<FeedPage, ReadError> {
        self.decode_next_page(true).await
    }

    async fn decode_next_page(&mut self, waits: bool) -> Result<FeedPage, ReadError> {
        self.check_cursor()?;
        let undecoded = match &self.undecoded {
            Some(undecoded) => undecoded,
            None => {
                let start = self.cursor;
                let page = match waits {
                    true => self.receive_page().await?,
                    false => self.fetch_current_page().await?,
                };
                self.undecoded.insert(UndecodedPage { start, page })
            }
        };
        let keyring = &self.client.get_group().context.keyring;
        let entry_count = match self.decrypts_entries {
            true => undecoded.decode_prefix(keyring).await,
            false => undecoded.page.entries.len(),
        };
        let undecoded = self.undecoded.take().expect("the page was stored above");
        let (page, remainder) =
            undecoded.split_page(entry_count, self.client.get_group().get_genesis());
        self.undecoded = remainder;
        Ok(page)
    }

    async fn fetch_current_page(&mut self) -> Result<FeedPage, ReadError> {
        let deadline = self.client.compute_deadline();
        // A stream keeps the link busy and shortens the proofs, but it proves no current height.
        if self.behind_since.is_some()
            && let Some(mut page) = self.continue_stream().await
        {
            page.is_superseded = true;
            return Ok(page);
        }
        self.close_stream();
        let minimum_height = self.client.find_current_height(deadline).await?;
        let started_at = Instant::now();
        let page = self.request_page(minimum_height, false, deadline).await?;
        if self.behind_since.is_some() {
            self.open_stream(page.validator_index, started_at);
        }
        Ok(page)
    }

    async fn receive_page(&mut self) -> Result<FeedPage, ReadError> {
        let deadline = self.client.compute_deadline();
        if let Some(page) = self.continue_stream().await {
            return Ok(page);
        }
        self.close_stream();
        let started_at = Instant::now();
        let page = self
            .request_page(self.client.get_high_water_mark(), true, deadline)
            .await?;
        self.open_stream(page.validator_index, started_at);
        Ok(page)
    }

    /// Continues at `node`, which has served the page that was requested at `started_at`.
    fn open_stream(&mut self, node: NodeIndex, started_at: Instant) {
        // On a slow link, abandoned streams would crowd out the chosen one.
        if self.is_link_fast(started_at) && !self.is_node_avoided(node) {
            let feed = (self.subject, self.checks_signatures);
            self.stream = Some(FeedStream::new(
                self.client.get_group(),
                node,
                feed,
                *self.cursor,
            ));
        }
    }

    /// Returns whether a page of the full size, which was requested at `started_at`, has needed no hedge.
    fn is_link_fast(&self, started_at: Instant) -> bool {
        self.max_page_bytes == MAX_FEED_PAGE_BYTES as u32 && started_at.elapsed() < PAGE_HEDGE_DELAY
    }

    fn check_cursor(&self) -> Result<(), ReadError> {
        let result = (self.client.get_group().get_genesis()).restore_cursor(self.cursor);
        result.map(drop).map_err(|error| ReadError {
            last_error: NodeError::StaleCursor(error),
            ..self.client.create_timeout_error()
        })
    }

    /// Returns `None` if there is no stream, or it has ended, failed or stalled.
    async fn continue_stream(&mut self) -> Option<FeedPage> {
        let (stream, started_at) = (self.stream.as_mut()?, Instant::now());
        let was_buffered = stream.has_buffered_page();
        let page_timeout = PAGE_HEDGE_DELAY.min(self.client.get_timeout() / 2);
        let high_water_mark = self.client.get_high_water_mark();
        let (group, feed) = (
            self.client.get_group(),
            (self.subject, self.checks_signatures),
        );
        let page = self.hedges.receive_page(group, feed, stream, *self.cursor);
        let (result, node) = (timeout(page_timeout, page).await, stream.node);
        let mut page = match result {
            Ok(Ok(page)) => page?,
            result => {
                match result {
                    Ok(Err(error)) => self.client.get_group().context.record_error(node, &error),
                    _ => {
                        self.max_page_bytes =
                            reduce_page_bytes(self.max_page_bytes, started_at.elapsed())
                    }
                }
                self.select_next_node(node, false, false);
                return None;
            }
        };
        // The page may have waited for the caller, so its age is no fault of the node.
        page.is_superseded = page.get_last_assertion().height < high_water_mark;
        let is_fresh = check_freshness(self.client.get_freshness(0), &page).is_ok();
        is_fresh.then(|| self.accept_page(page, started_at, was_buffered, true))
    }

    async fn request_page(
        &mut self,
        minimum_height: u64,
        waits: bool,
        deadline: Instant,
    ) -> Result<FeedPage, ReadError> {
        let (client, subject, start) = (&self.client, self.subject, *self.cursor);
        let (context, checks_signatures) = (&client.get_group().context, self.checks_signatures);
        let request = &GetFeedRequest {
            start: Some(start.into()),
            minimum_height,
            waits,
            ..GetFeedRequest::from_subject(subject)
        };
        let freshness = client.get_freshness(request.get_minimum_height().0);
        let (started_at, max_page_bytes) = (Instant::now(), self.max_page_bytes);
        let ask_node = |node, rpc_client: RpcClient| async move {
            let max_bytes = reduce_page_bytes(max_page_bytes, started_at.elapsed());
            let request = GetFeedRequest {
                max_bytes,
                ..request.clone()
            };
            let mut rpc_client = rpc_client.max_decoding_message_size(MAX_FEED_PAGE_BYTES);
            let response = rpc_client.get_feed(request).await?.into_inner();
            let page =
                verify_page(context, (subject, checks_signatures), start, response, node).await?;
            check_freshness(freshness, &page)?;
            Ok(Answer::Proven((page, max_bytes)))
        };
        let page = client.ask_nodes(deadline, PAGE_HEDGE_DELAY, self.purpose, ask_node);
        let answer = page.await.inspect_err(|_| {
            self.max_page_bytes = reduce_page_bytes(max_page_bytes, started_at.elapsed());
        })?;
        let (page, max_bytes) = answer.into_option().expect("the call reports no absence");
        // Latency alone delays every call alike, so only a smaller page that arrives first shows a slow link.
        self.max_page_bytes = match max_bytes < max_page_bytes {
            true => max_bytes,
            false => (2 * max_bytes).min(MAX_FEED_PAGE_BYTES as u32),
        };
        let is_streamed = waits && self.is_link_fast(started_at);
        Ok(self.accept_page(page, started_at, false, is_streamed))
    }

    /// Advances the cursor. `was_buffered` tells that `page` had arrived before the call, at `started_at`, and
    /// `is_streamed` that a stream follows it.
    fn accept_page(
        &mut self,
        page: FeedPage,
        started_at: Instant,
        was_buffered: bool,
        is_streamed: bool,
    ) -> FeedPage {
        self.client
            .raise_high_water_mark(page.get_last_assertion().height);
        self.cursor = page.next_cursor;
        self.hedges.record_page(&page);
        // A node could hold a reader back with short or old pages, so it keeps one only for a bounded time. For the
        // old pages of a stream, the hedges show whether another node has newer ones.
        let age_ms = get_unix_time_ms().saturating_sub(page.get_last_assertion().timestamp_ms);
        let is_current = page.is_at_node_head()
            && (is_streamed || Duration::from_millis(age_ms) < PAGE_HEDGE_DELAY);
        let is_large =
            !page.is_at_node_head() && page.count_transaction_bytes() >= LARGE_PAGE_BYTES;
        let behind_since = self.behind_since.unwrap_or(started_at);
        let is_overdue = behind_since.elapsed() >= self.catch_up_duration;
        let is_catching_up = !is_current && (is_large || was_buffered) && !is_overdue;
        if is_current {
            self.catch_up_duration = MIN_CATCH_UP_DURATION;
        } else if is_overdue {
            self.catch_up_duration = (2 * self.catch_up_duration).min(MAX_CATCH_UP_DURATION);
        }
        self.behind_since = is_catching_up.then_some(behind_since);
        self.select_next_node(page.validator_index, is_current, is_catching_up);
        page
    }

    /// Decides whether the reader stays at `previous_node`, and closes the stream if it does not.
    fn select_next_node(
        &mut self,
        previous_node: NodeIndex,
        is_current: bool,
        is_catching_up: bool,
    ) {
        let group = self.client.get_group();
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
        if self.is_node_avoided(previous_node) {
            self.behind_since = None;
            self.close_stream();
        }
    }

    fn close_stream(&mut self) {
        self.stream = None;
        self.hedges.close_streams();
    }

    fn is_node_avoided(&self, node: NodeIndex) -> bool {
        matches!(self.purpose, Purpose::NextPage { avoided_nodes, .. } if avoided_nodes.contains(ValidatorIndex(node)))
    }
}

fn check_freshness(freshness: Freshness<'_>, page: &FeedPage) -> Result<(), NodeError> {
    let assertion = page.get_last_assertion();
    freshness.check_block(assertion.height, assertion.timestamp_ms)
}

/// Returns an eighth of `page_bytes` for each hedge delay in `elapsed`.
fn reduce_page_bytes(page_bytes: u32, elapsed: Duration) -> u32 {
    let hedge_count = elapsed.div_duration_f32(PAGE_HEDGE_DELAY) as u32;
    page_bytes
        .unbounded_shr(hedge_count.saturating_mul(3))
        .max(MIN_PAGE_BYTES)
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

#[cfg(test)]
mod tests {
    use vatrena_types::{
        Assertion, DEFAULT_INSTANT_TIMEOUT_MS, Digest, Predicate,
        testing::{TestNetwork, parse_account},
    };

    use super::*;
    use crate::{ClientGroup, ClientOptions};

    /// Returns the time until a reader has left `faulty_count` of 7 nodes in a row. Each keeps its stream's buffer
    /// filled with pages that advance by one block, and never reach the head. The reader opens no connection.
    async fn measure_time_at_faulty_nodes(faulty_count: NodeIndex) -> Duration {
        let network = TestNetwork::new(7);
        let subject = FeedSubject::Account(parse_account("alice"));
        let client = ClientGroup::new(&network.genesis).create_client(ClientOptions::default());
        let mut reader = client.read_feed(subject, SavedCursor::default());
        let first_call_at = Instant::now();
        for node in 0..faulty_count {
            while !reader.is_node_avoided(node) {
                let (start, started_at) = (*reader.cursor, Instant::now());
                let end = FeedCursor::from_height(start.height + 1);
                let assertion = Assertion {
                    height: Height(1_000),
                    timestamp_ms: 0,
                    predicate: Predicate::FeedRange {
                        subject,
                        start,
                        end,
                        positions_digest: Digest::ZERO,
                    },
                };
                let page = FeedPage {
                    entries: Vec::new(),
                    next_cursor: network.genesis.save_cursor(end),
                    certificates: vec![network.certify_statement(assertion)],
                    is_superseded: false,
                    validator_index: node,
                };
                tokio::time::advance(Duration::from_millis(250)).await;
                reader.accept_page(page, started_at, true, true);
            }
        }
        first_call_at.elapsed()
    }

    /// A known issue: the time at a node doubles with each one that does not bring the reader to the head.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "three faulty nodes hold the reader for")]
    async fn faulty_nodes_in_a_row_hold_a_reader_for_less_than_the_timeout_of_an_instant_payment() {
        let instant_timeout = Duration::from_millis(DEFAULT_INSTANT_TIMEOUT_MS);
        assert!(measure_time_at_faulty_nodes(2).await < instant_timeout);
        let elapsed = measure_time_at_faulty_nodes(3).await;
        assert!(
            elapsed < instant_timeout,
            "three faulty nodes hold the reader for {elapsed:?}"
        );
    }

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
