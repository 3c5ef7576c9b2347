//! The queues, limits and caches that the threads of the API share. [`ApiState`] holds them all.

pub(crate) mod admission;
pub(crate) mod connection;
pub(crate) mod disk_shortage;
pub(crate) mod ingress_queue;
pub(crate) mod log_permits;
pub(crate) mod own_batches;
pub(crate) mod read_pool;
pub(crate) mod recent_blocks;
pub(crate) mod session;
mod shared;

pub(crate) use shared::ApiState;
