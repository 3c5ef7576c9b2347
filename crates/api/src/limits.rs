//! The limits on the size of a request.

use vatrena_types::MAX_TRANSACTION_BYTES;

/// Above the transaction limit, so that a slightly oversized one is refused and its stream survives.
pub(crate) const MAX_SUBMIT_REQUEST_BYTES: usize = 2 * MAX_TRANSACTION_BYTES;
/// Unfinished requests are buffered, so the many streams for reads get a small limit.
pub(crate) const MAX_READ_REQUEST_BYTES: usize = 1 << 10;
