//! The client library against mock validators that fail, stall and lie.

mod failover;
mod lagging_feeds;
mod lookups;
mod mock;
mod payment_ids;
mod proofs;
mod reads;
mod slow_link;
mod submissions;
