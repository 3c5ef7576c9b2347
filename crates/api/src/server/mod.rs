//! Accepts connections, and routes their calls.

pub(crate) mod connection;
pub(crate) mod listener;
pub(crate) mod offer_listener;
pub(crate) mod service;
