//! What the calls of one client connection share.

use std::sync::Arc;

use tokio::sync::SetOnce;

use crate::{
    access::principal::Principal,
    fair_pool::{Holder, Lease},
    transport::buffers::ConnectionBuffers,
};

/// An authenticated connection.
pub(crate) struct Connection {
    pub shard_index: usize,
    pub principal: Arc<Principal>,
    pub holder: Holder,
    pub lease: Lease,
    pub buffers: Arc<ConnectionBuffers>,
    /// Set to close the connection, with the cause.
    pub closure: SetOnce<&'static str>,
}
