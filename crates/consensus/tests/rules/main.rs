//! One validator against scripted peers: each test pins one clause of `docs/protocol.md`.

mod early_start;
mod election;
mod encoding;
mod epochs;
mod lock_timing;
mod monitoring;
mod read_index;
mod recovery;
mod short_stalls;
mod stalls;
mod subject;
mod view_change;
mod voter_sets;
mod voting;
