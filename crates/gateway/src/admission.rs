//! The limits on the rate and on the memory of requests. A request beyond one is refused at once, but an
//! admitted transaction waits for the memory of its original.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_payment_file::{MAX_MESSAGE_TRANSACTIONS, MessageType};
use vatrena_types::{FeedCursor, Height, MAX_TRANSACTION_BYTES};

use crate::GatewayConfig;
use crate::error::HttpError;
use crate::feed_lag::FeedLag;

/// What a transaction in progress holds besides its text: its future, its receipts and its stream.
const TRANSACTION_OVERHEAD_BYTES: usize = 8 << 10;
/// The copies of a transaction's text: its attributes, its document, and those in its receipt.
const TEXT_COPY_COUNT: usize = 4;
/// Each instance rejects an unreadable instant payment, and all but one of those answers fail. Another bank chooses
/// their number, so they must stay far below the credential's quota of failures. The other payments time out.
const AUTOMATIC_REJECTION_LIMIT: RateLimit = RateLimit::per_second(2, 32);
/// What the automatic rejections in progress may hold.
const AUTOMATIC_REJECTION_BYTES: usize = 32 * TRANSACTION_OVERHEAD_BYTES;
/// The feed is behind once its lag exceeds this fraction of the timeout of instant payments.
const FEED_LAG_DIVISOR: u32 = 10;
/// The instant payments that are admitted meanwhile. A node or another bank can delay the feed, and must not stop them.
const LAGGING_INSTANT_LIMIT: RateLimit =
    RateLimit::per_second(500, MAX_MESSAGE_TRANSACTIONS as u64);
/// The longest wait for the memory of an original. It exceeds the timeouts of the lookup and the submission of a holder.
const ORIGINAL_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Admission {
    /// The bytes of the bodies that are not parsed yet.
    bodies: Semaphore,
    payments: Class,
    /// Payments wait for other banks' answers, so they must not crowd out this bank's own.
    other_messages: Class,
    /// Another bank can prompt returns that wait for the quota, so they must not crowd out the answers either.
    /// An answer that does not fit takes the bytes of `other_messages`.
    answers: Class,
    automatic_rejections: Class,
    /// The payments that returns, recalls and refusals carry. A message does not show their sizes.
    originals: Semaphore,
    feed_lag: Mutex<FeedLag>,
    lagging_instant_rate: Mutex<RateLimiter>,
    created_at: Instant,
}

struct Class {
    bytes: Semaphore,
    rate: Mutex<RateLimiter>,
}

/// Accounts for the copies of one original.
pub struct OriginalPermit<'a>(SemaphorePermit<'a>);

impl OriginalPermit<'_> {
    /// Releases what an original of `size_bytes` does not need.
    pub fn shrink_to_size(&mut self, size_bytes: usize) {
        let excess_bytes = (self.0.num_permits()).saturating_sub(TEXT_COPY_COUNT * size_bytes);
        drop(self.0.split(excess_bytes));
    }
}

impl Admission {
    pub fn new(config: &GatewayConfig) -> Self {
        let buffer_bytes = config.buffer_mib << 20;
        let limit = RateLimit::with_burst_duration(
            config.max_transactions_per_s as u64,
            Duration::from_secs(1),
        );
        let create_class = |size_bytes| Class {
            bytes: Semaphore::new(size_bytes),
            rate: RateLimiter::new(limit).into(),
        };
        Self {
            bodies: Semaphore::new(buffer_bytes / 8),
            originals: Semaphore::new(buffer_bytes / 8),
            payments: create_class(buffer_bytes / 2),
            other_messages: create_class(buffer_bytes / 16 * 3),
            answers: create_class(buffer_bytes / 16),
            automatic_rejections: Class {
                bytes: Semaphore::new(AUTOMATIC_REJECTION_BYTES),
                rate: RateLimiter::new(AUTOMATIC_REJECTION_LIMIT).into(),
            },
            feed_lag: Mutex::default(),
            lagging_instant_rate: RateLimiter::new(LAGGING_INSTANT_LIMIT).into(),
            created_at: Instant::now(),
        }
    }

    pub fn admit_body(&self, size_bytes: usize) -> Result<SemaphorePermit<'_>, HttpError> {
        reserve_bytes(&self.bodies, size_bytes)
    }

    pub fn admit_message(
        &self,
        message_type: MessageType,
        transaction_count: usize,
        size_bytes: usize,
    ) -> Result<SemaphorePermit<'_>, HttpError> {
        let (class, fallback) = match message_type {
            MessageType::CreditTransfer => (&self.payments, None),
            MessageType::StatusReport => (&self.answers, Some(&self.other_messages.bytes)),
            _ => (&self.other_messages, None),
        };
        self.admit_transactions(class, fallback, transaction_count, size_bytes)
    }

    /// Slows down instant payments while `feed_end` is behind `settled_height`, the highest of the gateway's receipts.
    /// More of them would lengthen the backlog of the feed until all of them reach their `timeout`.
    pub fn admit_instant_payments(
        &self,
        payment_count: usize,
        timeout: Duration,
        (settled_height, feed_end): (Height, FeedCursor),
    ) -> Result<(), HttpError> {
        let (now, max_lag) = (self.created_at.elapsed(), timeout / FEED_LAG_DIVISOR);
        let is_behind = (self.feed_lag.lock()).check_lag(now, max_lag, settled_height, feed_end);
        match !is_behind
            || (self.lagging_instant_rate.lock()).try_consume_tokens(now, payment_count as u64)
        {
            true => Ok(()),
            false => Err(HttpError::create_overloaded(format_args!(
                "the bank's feed is over {max_lag:?} behind, so instant payments are limited"
            ))),
        }
    }

    /// Waits until an original of the largest size fits, for up to [`ORIGINAL_TIMEOUT`]. An immediate refusal would
    /// meet every resending of a message whose originals exceed the whole share.
    pub async fn reserve_original(&self) -> Result<OriginalPermit<'_>, HttpError> {
        let size_bytes = (TEXT_COPY_COUNT * MAX_TRANSACTION_BYTES) as u32;
        let permit = timeout(ORIGINAL_TIMEOUT, self.originals.acquire_many(size_bytes)).await;
        let permit = permit.map_err(|_| {
            HttpError::create_overloaded(format_args!(
                "the originals in progress have filled their share of buffer_mib for {ORIGINAL_TIMEOUT:?}"
            ))
        })?;
        Ok(OriginalPermit(
            permit.expect("the semaphore is never closed"),
        ))
    }

    /// Returns `None` if the payment must be left to time out.
    pub fn admit_automatic_rejection(&self) -> Option<SemaphorePermit<'_>> {
        self.admit_transactions(&self.automatic_rejections, None, 1, 0)
            .ok()
    }

    fn admit_transactions<'a>(
        &self,
        class: &'a Class,
        fallback: Option<&'a Semaphore>,
        transaction_count: usize,
        size_bytes: usize,
    ) -> Result<SemaphorePermit<'a>, HttpError> {
        let total_bytes =
            TEXT_COPY_COUNT * size_bytes + TRANSACTION_OVERHEAD_BYTES * transaction_count;
        let permit = reserve_bytes(&class.bytes, total_bytes)
            .or_else(|error| reserve_bytes(fallback.ok_or(error)?, total_bytes))?;
        let mut rate = class.rate.lock();
        match rate.try_consume_tokens(self.created_at.elapsed(), transaction_count as u64) {
            true => Ok(permit),
            false => Err(HttpError::create_overloaded(
                "the rate exceeds max_transactions_per_s",
            )),
        }
    }
}

fn reserve_bytes(pool: &Semaphore, size_bytes: usize) -> Result<SemaphorePermit<'_>, HttpError> {
    let permit = pool.try_acquire_many(size_bytes.try_into().unwrap_or(u32::MAX));
    permit.map_err(|_| HttpError::create_overloaded("the requests in progress fill buffer_mib"))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn originals_in_progress_are_bounded_by_their_sizes_and_their_wait_by_a_timeout() {
        let admission = Admission::new(&GatewayConfig {
            buffer_mib: 128,
            ..GatewayConfig::default()
        });
        // The share is 16 MiB, and the last reservation needs 256 KiB of it.
        for (size_bytes, expected_count) in [(MAX_TRANSACTION_BYTES, 64), (1 << 10, 4_033)] {
            let permits = Vec::from_iter(std::iter::from_fn(|| {
                let mut permit = unconstrained(admission.reserve_original())
                    .now_or_never()?
                    .ok()?;
                permit.shrink_to_size(size_bytes);
                Some(permit)
            }));
            assert_eq!(permits.len(), expected_count);
            let result = timeout(2 * ORIGINAL_TIMEOUT, admission.reserve_original()).await;
            assert!(matches!(result, Ok(Err(error)) if error.is_transient()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn instant_payments_are_limited_only_while_the_feed_is_behind() {
        let admission = Admission::new(&GatewayConfig::default());
        let count_admitted = |feed_height| {
            let heights = (Height(5), FeedCursor::from_height(Height(feed_height)));
            let admit_payment =
                || admission.admit_instant_payments(1, Duration::from_secs(7), heights);
            (0..5_000).filter(|_| admit_payment().is_ok()).count()
        };
        for expected_count in [5_000, 1_000, 500] {
            assert_eq!(count_admitted(5), expected_count);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(count_admitted(6), 5_000);
    }

    #[test]
    fn automatic_rejections_have_a_small_limit_of_their_own() {
        let admission = Admission::new(&GatewayConfig {
            max_transactions_per_s: 1_000,
            ..GatewayConfig::default()
        });
        let count = (0..10_000)
            .filter_map(|_| admission.admit_automatic_rejection())
            .count();
        let refill_count = 2 * (admission.created_at.elapsed().as_secs() as usize + 1);
        assert!((32..=32 + refill_count).contains(&count), "{count}");
        assert!(
            admission
                .admit_message(MessageType::StatusReport, 1_000, 0)
                .is_ok()
        );
    }

    #[tokio::test(start_paused = true)]
    async fn returns_that_exhaust_a_limit_do_not_block_answers() {
        for max_transactions_per_s in [1_000, 1_000_000] {
            let admission = Admission::new(&GatewayConfig {
                max_transactions_per_s,
                buffer_mib: 128,
                ..GatewayConfig::default()
            });
            let admit_message = |message_type| admission.admit_message(message_type, 1, 500).ok();
            let _permits =
                Vec::from_iter(std::iter::from_fn(|| admit_message(MessageType::Return)));
            assert!(admit_message(MessageType::StatusReport).is_some());
        }
    }

    #[test]
    fn the_largest_message_of_each_type_fits_into_the_smallest_buffer() {
        for message_type in [
            MessageType::CreditTransfer,
            MessageType::StatusReport,
            MessageType::Return,
        ] {
            let admission = Admission::new(&GatewayConfig {
                buffer_mib: 128,
                ..GatewayConfig::default()
            });
            let result = admission.admit_message(message_type, MAX_MESSAGE_TRANSACTIONS, 4 << 20);
            assert!(result.is_ok(), "{message_type:?}");
        }
    }

    #[test]
    fn payments_that_exhaust_a_limit_do_not_block_answers() {
        for (max_transactions_per_s, buffer_mib, cause) in [
            (1_000, 1_024, "max_transactions_per_s"),
            (1_000_000, 128, "buffer_mib"),
        ] {
            let admission = Admission::new(&GatewayConfig {
                max_transactions_per_s,
                buffer_mib,
                ..GatewayConfig::default()
            });
            let admit_message =
                |message_type| admission.admit_message(message_type, 1_000, 1 << 20);
            let permits = Vec::from_iter(std::iter::from_fn(|| {
                admit_message(MessageType::CreditTransfer).ok()
            }));
            assert!((1..=5).contains(&permits.len()));
            assert!(
                admit_message(MessageType::CreditTransfer)
                    .unwrap_err()
                    .message
                    .contains(cause)
            );
            assert!(admit_message(MessageType::StatusReport).is_ok());
        }
    }
}
