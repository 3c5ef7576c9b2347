//! The client API of real validators, through the client library and through plain gRPC calls.

mod access;
mod cluster;
mod denial_timing;
mod evicted_feeds;
mod feeds;
mod freshness;
#[path = "../harness/mod.rs"]
mod harness;
mod isolation;
mod limits;
mod link_budget;
mod payment_ids;
mod quotas;
mod reads;
mod retention;
mod revocation;
mod standard_services;
mod submissions;
