//! `GetFeed`: one page of a feed, with the signatures that show it to be complete.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::future::join_all;
use tonic::Status;
use vatrena_client::{
    Scope,
    proto::{FeedRange, GetFeedRequest, GetFeedResponse, Settlement},
};
use vatrena_ledger::SettledBlock;
use vatrena_types::{
    Assertion, FeedCursor, FeedSubject, Height, MAX_FEED_PAGE_ENTRIES, MAX_FEED_PAGE_RANGES,
    MAX_FEED_RANGE_RESULTS, Predicate, ResultHeader, ValidatorIndex, encode,
};

use crate::{
    ApiState,
    absence::{AssertionPermit, AssertionPermits, collect_signatures},
    access::Principal,
    reads::{Read, to_unavailable},
};

/// How long a call waits for an entry, and how long it reads entries.
const PAGE_TIMEOUT: Duration = Duration::from_millis(500);
/// A page takes one of its member's permits per this many entries, and may have as many KiB. That keeps
/// it within `MAX_FEED_PAGE_BYTES`.
const PERMIT_ENTRY_COUNT: usize = 256;
/// A page ends with the entry that reaches the bytes of this time at the current rate of reads. Clients
/// abandon a page after a few seconds, and that rate starts far below the link's.
const PAGE_TRANSFER_DURATION: Duration = Duration::from_secs(1);
/// One turn in the read pool ends with the batch that reaches this size.
const TURN_BATCH_BYTES: usize = 2 << 20;

/// For a reader at the head of a member's feed, the node requests the signatures of at least this many
/// future blocks, and half as many at a time.
const PREPARED_BLOCK_COUNT: u64 = 8;

/// The entries of a page while they are read.
struct PageBuilder {
    positions: Vec<FeedCursor>,
    /// Those of the blocks of `entries`.
    results: Vec<ResultHeader>,
    /// Those of the first positions.
    entries: Vec<Settlement>,
    remaining_bytes: usize,
    /// The block of the last entry.
    block: Option<Arc<SettledBlock>>,
}

impl PageBuilder {
    fn is_full(&self) -> bool {
        self.entries.len() == self.positions.len() || self.remaining_bytes == 0
    }

    fn read_entries(&mut self, api: &ApiState) -> Result<(), Status> {
        let (mut batch_bytes, initial_bytes) = (0, self.remaining_bytes);
        while !self.is_full() && batch_bytes < TURN_BATCH_BYTES {
            let positions = self.positions[self.entries.len()..]
                .chunk_by(|left, right| {
                    (left.height, left.batch_index) == (right.height, right.batch_index)
                })
                .next()
                .expect("a position has no entry yet");
            let proven = (api.settlements.prove_entries(positions, self.block.clone()))
                .map_err(to_unavailable)?;
            batch_bytes += proven.read_bytes;
            let previous_block = self.block.replace(proven.block.clone());
            let mut certificate = previous_block
                .is_none_or(|block| block.get_height() != proven.block.get_height())
                .then(|| encode(proven.block.get_certificate()));
            if certificate.is_some() {
                self.results.push(proven.block.get_certificate().statement);
            }
            for (transaction, proof) in proven.entries {
                let entry = Settlement {
                    holders: Vec::new(),
                    proof: encode(&proof).into(),
                    certificate: certificate.take().unwrap_or_default().into(),
                    // A slice would keep the whole batch in memory.
                    transaction: Bytes::copy_from_slice(transaction.get_bytes()),
                };
                let entry_bytes =
                    entry.proof.len() + entry.certificate.len() + entry.transaction.len();
                self.remaining_bytes = self.remaining_bytes.saturating_sub(entry_bytes);
                self.entries.push(entry);
                if self.remaining_bytes == 0 {
                    break;
                }
            }
        }
        (api.read_pool).charge_response(initial_bytes - self.remaining_bytes);
        Ok(())
    }
}

/// What the index has for one page.
struct Listing {
    /// The page's entries before `end`, and one more if they do not all fit.
    positions: Vec<FeedCursor>,
    end: FeedCursor,
    /// That of the node's newest block.
    timestamp_ms: u64,
}

/// Lists a page from `start` up to, at most, the block at `height`.
fn list_positions(
    api: &ApiState,
    principal: &Principal,
    subject: FeedSubject,
    (start, height): (FeedCursor, Height),
) -> Result<Listing, Status> {
    let is_permitted = match subject {
        FeedSubject::Member(member) => {
            principal.has_scope(Scope::ReadAll)
                || (principal.has_scope(Scope::ReadOwn) && member == principal.member.index)
        }
        FeedSubject::Account(name) => {
            (api.settlements).read_ledger(|ledger| principal.can_read_own(ledger, &name))
        }
    };
    if !is_permitted {
        return Err(principal.deny_read(subject));
    }
    let end = (api.settlements).find_page_end(start..FeedCursor::from_height(height + 1));
    let positions = (api.settlements)
        .list_feed_positions(subject, start..end, MAX_FEED_PAGE_ENTRIES + 1)
        .map_err(to_unavailable)?;
    let block = api.settlements.get_block(height).map_err(to_unavailable)?;
    let timestamp_ms = block.map_or(0, |block| block.get_certificate().statement.timestamp_ms);
    api.freshness.check_height(height)?;
    Ok(Listing {
        positions,
        end,
        timestamp_ms,
    })
}

/// Returns the permits of a page with the entries at `positions`. A page that has to wait is cut to the
/// entries of one permit and one more, since the positions of a full one take 128 KiB.
fn reserve_page<'a>(
    permits: &'a AssertionPermits,
    credential_id: u64,
    positions: &mut Vec<FeedCursor>,
) -> impl Future<Output = AssertionPermit> + use<'a> {
    let entry_count = positions.len().clamp(1, MAX_FEED_PAGE_ENTRIES);
    let permit = permits.try_acquire_permits(entry_count.div_ceil(PERMIT_ENTRY_COUNT) as u32);
    if permit.is_none() {
        *positions = positions[..positions.len().min(PERMIT_ENTRY_COUNT + 1)].to_vec();
    }
    async move {
        match permit {
            Some(permit) => permit,
            None => permits.acquire_permit(credential_id).await,
        }
    }
}

/// Returns the principal's member, if the request follows that member's feed from the start of a block shortly
/// before `height`. No permit covers the signatures of future blocks, so other members' feeds get none.
fn find_followed_member(
    principal: &Principal,
    request: &GetFeedRequest,
    subject: FeedSubject,
    start: FeedCursor,
    height: Height,
) -> Option<ValidatorIndex> {
    let is_at_head = request.waits
        && start == FeedCursor::from_height(start.height.max(Height(1)))
        && height - start.height < MAX_FEED_PAGE_RANGES as u64;
    match subject {
        FeedSubject::Member(member) if is_at_head && member == principal.member.index => {
            Some(member)
        }
        _ => None,
    }
}

/// Returns one range for each block at `heights`, or `None` after a timeout.
async fn certify_blocks(
    api: &ApiState,
    principal: &Principal,
    member: ValidatorIndex,
    heights: std::ops::RangeInclusive<Height>,
) -> Option<Vec<FeedRange>> {
    let ranges = Height::iter_range(heights).map(|height| async move {
        let certificate = api
            .settlements
            .certify_block(principal.member.index, member, height)
            .await?;
        let signatures = encode(&certificate.signatures).into();
        Some(FeedRange {
            end: Some(FeedCursor::from_height(height + 1).into()),
            height: height.0,
            timestamp_ms: certificate.statement.timestamp_ms,
            signatures,
        })
    });
    join_all(ranges).await.into_iter().collect()
}

pub(crate) async fn read_page(
    api: &ApiState,
    principal: &Arc<Principal>,
    request: &GetFeedRequest,
) -> Result<GetFeedResponse, Status> {
    let read = Read::admit_call(api, principal)?;
    let subject = request.parse_subject().map_err(Status::invalid_argument)?;
    let start = FeedCursor::from(request.start.unwrap_or_default());
    let wait_deadline = Instant::now() + PAGE_TIMEOUT;
    let (mut minimum_height, mut scan_start) = (request.get_minimum_height(), start);
    let (height, listing) = loop {
        let heights = api.settlements.subscribe_height();
        let height = (read.wait_for_height(heights, minimum_height, "settled")).await?;
        let listing = api.read_pool.run_read(principal, move |api, principal| {
            list_positions(api, principal, subject, (scan_start, height))
        });
        let listing = listing.await?;
        if let Some(member) = find_followed_member(principal, request, subject, start, height) {
            let last_height =
                (height.0 + PREPARED_BLOCK_COUNT).next_multiple_of(PREPARED_BLOCK_COUNT / 2);
            for height in Height::iter_range(scan_start.height..=Height(last_height)) {
                api.settlements
                    .prepare_block(principal.member.index, member, height);
            }
        }
        let is_idle = listing.positions.is_empty() && listing.end.height > height;
        if !request.waits || !is_idle || Instant::now() >= wait_deadline {
            break (height, listing);
        }
        minimum_height = height + 1;
        scan_start = FeedCursor::from_height(minimum_height);
    };

    let Listing {
        mut positions,
        end,
        timestamp_ms,
    } = listing;
    let permit = reserve_page(&principal.member.feed_permits, principal.id, &mut positions).await;
    let max_entry_count = permit.get_count() * PERMIT_ENTRY_COUNT;
    let first_height = api
        .context
        .membership
        .get_value()
        .committee
        .get_first_height();
    let entry_count = (FeedCursor::iter_ended_blocks(&positions, first_height))
        .nth(MAX_FEED_RANGE_RESULTS)
        .map_or(positions.len(), |(index, _)| index);
    let transfer_bytes =
        api.context.link_budget.get_read_rate() * PAGE_TRANSFER_DURATION.as_secs_f64();
    let max_bytes = match request.max_bytes {
        0 => transfer_bytes as usize,
        max_bytes => (max_bytes as usize).min(transfer_bytes as usize),
    };
    let mut page = PageBuilder {
        positions: positions[..entry_count.min(max_entry_count)].to_vec(),
        results: Vec::new(),
        entries: Vec::new(),
        remaining_bytes: max_bytes.clamp(1, max_entry_count << 10),
        block: None,
    };
    let read_deadline = Instant::now() + PAGE_TIMEOUT;
    while !page.is_full() && (page.entries.is_empty() || Instant::now() < read_deadline) {
        let read_entries = move |api: &ApiState, _: &Principal| {
            page.read_entries(api)?;
            Ok(page)
        };
        page = api.read_pool.run_read(principal, read_entries).await?;
    }

    let (included, excluded) = positions.split_at(page.entries.len());
    let block_ranges = match find_followed_member(principal, request, subject, start, height) {
        Some(member)
            if excluded.is_empty() && end.height > height && start.height >= first_height =>
        {
            certify_blocks(api, principal, member, start.height..=height).await
        }
        _ => None,
    };
    let ranges = if let Some(ranges) = block_ranges {
        ranges
    } else {
        let end = match (included.last(), excluded) {
            (Some(last), [_, ..]) => last.get_successor(),
            _ => end,
        };
        page.results.retain(|header| header.height < first_height);
        let predicate = Predicate::FeedRange {
            subject,
            start,
            end,
            positions_digest: FeedCursor::hash_entries(included, &page.results),
        };
        let assertion = Assertion {
            height,
            timestamp_ms,
            predicate,
        };
        let signatures = collect_signatures(api, principal, permit, assertion).await?;
        vec![FeedRange {
            end: Some(end.into()),
            height: height.0,
            timestamp_ms,
            signatures,
        }]
    };
    // The call may have outlasted its credential.
    api.check_access(principal)?;
    Ok(GetFeedResponse {
        entries: page.entries,
        ranges,
    })
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_page_that_waits_for_its_permit_keeps_only_the_positions_of_that_permit() {
        let permits = AssertionPermits::default();
        let mut held_permits = Vec::new();
        loop {
            let mut positions = vec![FeedCursor::default(); MAX_FEED_PAGE_ENTRIES + 1];
            let mut reservation = Box::pin(reserve_page(&permits, 0, &mut positions));
            let Some(permit) = (&mut reservation).now_or_never() else {
                assert_eq!(positions.capacity(), PERMIT_ENTRY_COUNT + 1);
                drop(held_permits.pop());
                assert_eq!(reservation.now_or_never().unwrap().get_count(), 1);
                return;
            };
            assert_eq!(positions.len(), permit.get_count() * PERMIT_ENTRY_COUNT + 1);
            held_permits.push(permit);
        }
    }
}
