//! How many file descriptors the clients may use.

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Connections that have not presented a valid credential. The address with the most loses one first.
pub(crate) const MAX_HANDSHAKES: usize = 4_096;
const HANDSHAKE_SHARE_DIVISOR: usize = 12;
/// A failed `open` in storage stops the node, so clients never get the descriptors that its files,
/// the operator port and the two planes of each peer may need.
const RESERVED_DESCRIPTORS: usize = 1_024;
const RESERVED_DESCRIPTORS_PER_PEER: usize = 8;
/// The smallest limit on open files with which a node starts, before two connections per peer.
const MIN_DESCRIPTORS: usize = 192;

/// How many sockets the API may have open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SocketBudget {
    pub(crate) handshake_count: usize,
    pub(crate) connection_count: usize,
}

impl SocketBudget {
    /// Raises the process's limit on open files as far as it may, and takes the API's share of it.
    /// A node calls this before it opens its stores.
    pub fn reserve_descriptors(max_api_connections: usize, peer_count: usize) -> Result<Self> {
        let limits = getrlimit(Resource::Nofile);
        // If raising the soft limit fails, it stays in force.
        _ = setrlimit(
            Resource::Nofile,
            Rlimit {
                current: limits.maximum,
                ..limits
            },
        );
        let limit = getrlimit(Resource::Nofile)
            .current
            .and_then(|limit| usize::try_from(limit).ok());
        let budget =
            Self::divide_limit(limit.unwrap_or(usize::MAX), max_api_connections, peer_count)?;
        if budget.connection_count < max_api_connections {
            tracing::warn!(
                limit,
                connection_count = budget.connection_count,
                "the limit on open files allows fewer client connections than max_api_connections"
            );
        }
        Ok(budget)
    }

    fn divide_limit(limit: usize, max_api_connections: usize, peer_count: usize) -> Result<Self> {
        let minimum = MIN_DESCRIPTORS + 2 * peer_count;
        ensure!(
            limit >= minimum,
            "the limit on open files is {limit}, expected at least {minimum}"
        );
        let reserved_count = RESERVED_DESCRIPTORS + RESERVED_DESCRIPTORS_PER_PEER * peer_count;
        let socket_count = limit.saturating_sub(reserved_count).max(limit / 8);
        let handshake_count = (socket_count / HANDSHAKE_SHARE_DIVISOR).min(MAX_HANDSHAKES);
        Ok(Self {
            handshake_count,
            connection_count: (socket_count - handshake_count).min(max_api_connections),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_never_get_the_reserved_descriptors() {
        let count_sockets = |limit| {
            let budget = SocketBudget::divide_limit(limit, 50_000, 64)?;
            anyhow::Ok((budget.handshake_count, budget.connection_count))
        };
        assert_eq!(count_sockets(usize::MAX).unwrap(), (4_096, 50_000));
        assert_eq!(count_sockets(4_096).unwrap(), (213, 2_347));
        assert_eq!(count_sockets(1_024).unwrap(), (10, 118));
        let error = count_sockets(256).unwrap_err().to_string();
        assert!(error.contains("expected at least 320"), "{error}");
    }
}
