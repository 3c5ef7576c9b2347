//! Runs the clients' rules against the real ledger in memory.
//!
//! A client keeps no state, and sends one transaction per payment. So concurrent runs are permutations of
//! transactions, and a crash drops a transaction or its answer.

mod agent;
mod cases;
mod comparisons;
mod files;
mod instant;
mod legacy;
mod network;
mod row;
mod search;
mod vectors;
mod world;
