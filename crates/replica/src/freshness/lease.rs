//! The lease: which states a node may answer from, by the proofs that it has obtained.

use std::{collections::VecDeque, time::Duration};

use vatrena_types::Height;

/// A proof permits answers from every state at or above its height, for `duration` after the creation of its
/// nonce. So no answer lacks a block that was committed more than `duration` earlier.
#[derive(Debug, Clone)]
pub struct Lease {
    duration: Duration,
    /// The creation time of the nonce and the height of each proof, both ascending.
    proofs: VecDeque<(Duration, Height)>,
}

impl Lease {
    pub fn new(duration: Duration) -> Self {
        Self {
            duration,
            proofs: VecDeque::new(),
        }
    }

    pub fn get_duration(&self) -> Duration {
        self.duration
    }

    /// A longer `duration` applies only to later proofs, since an earlier revocation has waited for the old one.
    pub fn set_duration(&mut self, duration: Duration) {
        let extension = duration.saturating_sub(std::mem::replace(&mut self.duration, duration));
        self.proofs
            .retain(|&(started_at, _)| started_at >= extension);
        for (started_at, _) in &mut self.proofs {
            *started_at -= extension;
        }
    }

    /// Records that no block above `height` was committed at `started_at`, which must not decrease.
    pub fn record_proof(&mut self, started_at: Duration, height: Height) {
        // A lock that a view change has abandoned may have raised the height of an earlier proof.
        while self.proofs.pop_back_if(|last| last.1 >= height).is_some() {}
        self.proofs.push_back((started_at, height));
        let is_expired = |first: &mut (Duration, Height)| first.0 + self.duration < started_at;
        while self.proofs.pop_front_if(is_expired).is_some() {}
    }

    /// Returns whether the node may answer from the state after the block at `height`.
    pub fn covers_height(&self, now: Duration, height: Height) -> bool {
        let proof_count = self.proofs.partition_point(|proof| proof.1 <= height);
        proof_count
            .checked_sub(1)
            .is_some_and(|index| now <= self.proofs[index].0 + self.duration)
    }
}
