//! Verification tools for the Vatrena protocol.

pub mod model;
